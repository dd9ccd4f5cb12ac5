// Package tips remembers the newest content of each chain of deltas, against which the next delta is computed.
package tips

import (
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/station/store/blockdiff"
)

// A Tip describes the newest content of a chain, which the next delta is computed against. Its file is a
// cache: without it, the next version or increment travels whole.
type Tip struct {
	blockdiff.Hashes
	ID, Basis         manifest.FileID
	Version           uint64
	StoredAt, ModTime time.Time
	// Inode is that of a source that is still being written, or else zero.
	Inode uint64
	// ChainBytes is the payload of the chain, and IncrementBytes that of its increments since the last version.
	ChainBytes, IncrementBytes int64
	// RestartCount counts the chains that have failed since the path's last version that was no rewrite.
	RestartCount int
}

// IsContinuedBy reports whether a source that differs from the content of t as c has found may travel as delta. Patches
// overwrite the base's only copy of an increment, so they must be an edit in place, unless the base copies it first.
// A new recording changes a whole range, and an edit a few blocks at a time.
func (t *Tip) IsContinuedBy(inode uint64, c *blockdiff.Comparison, delta *manifest.Delta) bool {
	if 4*delta.CountReferencedBytes() < t.SizeBytes {
		return false
	}
	if t.ID.IsFile() || inode == t.Inode && delta.Kind == manifest.DeltaVersion && delta.IsRewrite() {
		return true
	}
	edit := c.MeasureEdit()
	if inode != t.Inode {
		return edit.ChangedBytes <= min(blockdiff.PageBytes, edit.DataBytes/8)
	}
	return edit.BurstBytes <= blockdiff.PageBytes+2*blockdiff.GetBlockBytes(t.SizeBytes) && edit.ChangedBytes <= max(edit.DataBytes/8, blockdiff.HeadBlockBytes)
}

// InheritRestarts keeps the delay between restarts if t is an unfinished version of a source that is still being
// rewritten. old is the previous tip of the path, or nil.
func (t *Tip) InheritRestarts(old *Tip, delta *manifest.Delta) {
	if t.ID.IsFile() && old != nil && t.Inode != 0 && t.Inode == old.Inode && (delta.IsRewrite() || !delta.HasReference()) {
		t.RestartCount = min(old.RestartCount, 1)
	}
}

// IsRewound reports whether t was moved back to an increment that the base has. Every other tip of an increment counts that payload.
func (t *Tip) IsRewound() bool { return !t.ID.IsFile() && t.IncrementBytes == 0 }

func appendTip(b []byte, t *Tip) []byte {
	b = manifest.AppendFileID(manifest.AppendFileID(b, t.ID), t.Basis)
	b = wire.AppendUvarint(wire.AppendTime(wire.AppendTime(wire.AppendUvarint(b, t.Version), t.StoredAt), t.ModTime), t.Inode)
	b = wire.AppendUvarint(wire.AppendSize(wire.AppendSize(b, t.ChainBytes), t.IncrementBytes), t.RestartCount)
	return wire.AppendList(wire.AppendSize(b, t.SizeBytes), t.Blocks, wire.AppendUint64)
}

func decodeTip(body []byte) (*Tip, error) {
	d := wire.NewDecoder(body)
	t := &Tip{
		ID: manifest.ReadFileID(d), Basis: manifest.ReadFileID(d), Version: d.ReadUvarint(), StoredAt: d.ReadTime(), ModTime: d.ReadTime(),
		Inode: d.ReadUvarint(), ChainBytes: d.ReadSize(), IncrementBytes: d.ReadSize(), RestartCount: d.ReadInt(),
		Hashes: blockdiff.Hashes{SizeBytes: d.ReadSize(), Blocks: wire.ReadList(d, (*wire.Decoder).ReadUint64)},
	}
	return t, d.Finish()
}
