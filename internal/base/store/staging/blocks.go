// Package staging stores the decrypted blocks of undelivered files, and decodes the missing ones. Its types have no
// locks for their metadata: the owner of a [File] guards its pieces.
package staging

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// File is the blocks that the base has of one manifest's payload.
type File struct {
	manifest.Header
	Data, Parity Payload
	Pieces       []*Piece // in the order of arrival
}

// ErrBlockDamaged is wrapped by errors that report a staged block that no longer has its bytes.
var ErrBlockDamaged = errors.New("staged block is damaged")

type BlockState uint8

// The states of a block, in the order in which it reaches them.
const (
	BlockMissing BlockState = iota
	BlockWritten
	BlockSyncing // written before the running fsync began
	BlockDurable
)

type Block struct {
	Checksum uint32
	State    BlockState
}

// A Piece tracks each block separately, so damage to one leaves the others usable.
type Piece struct {
	Blocks      []Block // by stripe
	WriterCount int
	Index       uint8
	Slot        uint8 // the position of a parity piece in the parity payload
}

// CountPrefixBlocks returns the number of leading blocks that have reached minState.
func (p *Piece) CountPrefixBlocks(minState BlockState) int {
	if stripe := slices.IndexFunc(p.Blocks, func(b Block) bool { return b.State < minState }); stripe >= 0 {
		return stripe
	}
	return len(p.Blocks)
}

// GetOrAddPiece gives a new parity piece the first free slot.
func (f *File) GetOrAddPiece(index uint8) *Piece {
	var usedSlots piece.IndexSet
	for _, p := range f.Pieces {
		if p.Index == index {
			return p
		}
		if p.Index >= f.K {
			usedSlots.Add(p.Slot)
		}
	}
	p := &Piece{Index: index, Blocks: make([]Block, f.StripeCount())}
	for usedSlots.Contains(p.Slot) {
		p.Slot++
	}
	f.Pieces = append(f.Pieces, p)
	return p
}

// FindCompletePieces returns the pieces whose blocks have all reached minState.
func (f *File) FindCompletePieces(minState BlockState) piece.IndexSet {
	var complete piece.IndexSet
	for _, p := range f.Pieces {
		if p.CountPrefixBlocks(minState) == len(p.Blocks) {
			complete.Add(p.Index)
		}
	}
	return complete
}

// HasEnoughBlocks reports whether every stripe has k blocks.
func (f *File) HasEnoughBlocks() bool {
	for stripe := f.StripeCount() - 1; stripe >= 0; stripe-- {
		blockCount := 0
		for _, p := range f.Pieces {
			if p.Blocks[stripe].State != BlockMissing {
				blockCount++
			}
		}
		if blockCount < int(f.K) {
			return false
		}
	}
	return true
}

// FindDataEnd returns the offset of the first byte from offset on that no data block has, or the size of the payload.
func (f *File) FindDataEnd(offset int64) int64 {
	for offset < f.SizeBytes {
		index := uint8(offset / f.PlainPieceBytes())
		position := slices.IndexFunc(f.Pieces, func(p *Piece) bool { return p.Index == index })
		if position < 0 {
			return offset
		}
		for stripe := int(offset % f.PlainPieceBytes() / int64(f.BlockBytes)); stripe < f.StripeCount(); stripe++ {
			if f.Pieces[position].Blocks[stripe].State == BlockMissing {
				return min(max(offset, f.BlockOffset(index, stripe)), f.SizeBytes)
			}
		}
		offset = int64(index+1) * f.PlainPieceBytes()
	}
	return f.SizeBytes
}

// LocateBlock returns where a block is stored.
func (f *File) LocateBlock(p *Piece, stripe int) (target *Payload, offset int64, sizeBytes int) {
	if p.Index >= f.K {
		return &f.Parity, int64(p.Slot)*f.PlainPieceBytes() + f.PlainOffset(stripe), f.BlockSize(stripe)
	}
	offset, sizeBytes = f.LocateData(p.Index, stripe)
	return &f.Data, offset, sizeBytes
}

// LocateData returns the range of the file in a data block, which excludes padding.
func (f *File) LocateData(index uint8, stripe int) (offset int64, sizeBytes int) {
	offset = min(f.BlockOffset(index, stripe), f.SizeBytes)
	return offset, int(min(int64(f.BlockSize(stripe)), f.SizeBytes-offset))
}

func (f *File) writeDecoded(index uint8, stripe int, content []byte) error {
	offset, sizeBytes := f.LocateData(index, stripe)
	return f.Data.Write(func(file vfs.File) error {
		_, err := file.WriteAt(content[:sizeBytes], offset)
		return err
	})
}

// ReadBlock fills content with a block and its padding.
func (f *File) ReadBlock(p *Piece, stripe int, checksum uint32, content []byte) error {
	source, offset, sizeBytes := f.LocateBlock(p, stripe)
	clear(content[sizeBytes:])
	if sizeBytes == 0 {
		return nil
	}
	err := source.Read(func(file vfs.File) error {
		_, err := file.ReadAt(content[:sizeBytes], offset)
		return err
	})
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err):
		return fmt.Errorf("%w: %w", ErrBlockDamaged, err)
	case err == nil && piece.ComputeChecksum(content[:sizeBytes]) != checksum:
		return fmt.Errorf("%w: checksum mismatch at offset %d of %s", ErrBlockDamaged, offset, source.Path)
	}
	return err
}

// CountStagedBytes returns the size of the blocks that are not missing.
func (f *File) CountStagedBytes() (stagedBytes int64) {
	for _, p := range f.Pieces {
		for stripe, b := range p.Blocks {
			if b.State != BlockMissing {
				_, _, sizeBytes := f.LocateBlock(p, stripe)
				stagedBytes += int64(sizeBytes)
			}
		}
	}
	return stagedBytes
}

// IsEmpty reports whether a file has neither a block nor a writer.
func (f *File) IsEmpty() bool {
	return !f.HasWriter() && !slices.ContainsFunc(f.Pieces, func(p *Piece) bool {
		return slices.ContainsFunc(p.Blocks, func(b Block) bool { return b.State != BlockMissing })
	})
}

// HasWriter reports whether a piece is being received.
func (f *File) HasWriter() bool {
	return slices.ContainsFunc(f.Pieces, func(p *Piece) bool { return p.WriterCount > 0 })
}
