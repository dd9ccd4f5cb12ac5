// Package blockdiff finds the blocks in which a content differs from an earlier one, of which it needs only the hashes.
package blockdiff

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/manifest"
)

// A block's size depends only on its offset, so the hashes of a file stay valid as it grows. Headers have
// small blocks, and a file has about 180 more hashes each time that it doubles.
const (
	headBytes       = 64 << 10
	HeadBlockBytes  = 512
	PageBytes       = 4 << 10
	blockSizeFactor = 256
)

// GetBlockBytes returns the size of the block that starts at offset.
func GetBlockBytes(offset int64) int64 {
	if offset < headBytes {
		return HeadBlockBytes
	}
	return max(offset/blockSizeFactor/PageBytes, 1) * PageBytes
}

// Hashes identifies each block of some content.
type Hashes struct {
	SizeBytes int64
	Blocks    []uint64
}

// A match is a range in which two contents are equal.
type match struct {
	manifest.Extent
	checksum uint32
}

// A Comparison receives content, hashes its blocks, and finds those that equal the blocks of old.
type Comparison struct {
	// Current has the hashes of the content that has been written.
	Current Hashes
	old     Hashes
	matches []match

	blockStart int64
	digest     *xxhash.Digest
	// candidate extends the last match, or starts the next, if the present block is equal.
	candidate match
}

// NewComparison returns a comparison with old, which may be empty.
func NewComparison(old Hashes) *Comparison { return &Comparison{old: old, digest: xxhash.New()} }

// Write never fails.
func (c *Comparison) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		blockEnd := c.blockStart + GetBlockBytes(c.blockStart)
		end, isCompared := blockEnd, c.Current.SizeBytes < c.old.SizeBytes
		if isCompared {
			end = min(end, c.old.SizeBytes)
		}
		run := rest[:min(int64(len(rest)), end-c.Current.SizeBytes)]
		rest = rest[len(run):]
		c.Current.SizeBytes += int64(len(run))
		_, _ = c.digest.Write(run) // It cannot fail.
		if isCompared {
			c.candidate.checksum = manifest.UpdateChecksum(c.candidate.checksum, run)
		}
		if isCompared && c.Current.SizeBytes == end {
			c.compareBlock()
		}
		if c.Current.SizeBytes == blockEnd {
			c.FinishBlock()
		}
	}
	return len(data), nil
}

func (c *Comparison) compareBlock() {
	c.candidate.End = c.Current.SizeBytes
	switch {
	case len(c.Current.Blocks) >= len(c.old.Blocks) || c.digest.Sum64() != c.old.Blocks[len(c.Current.Blocks)]:
		c.candidate = match{Extent: manifest.Extent{Start: c.Current.SizeBytes}}
	case c.candidate.Start == c.blockStart:
		c.matches = append(c.matches, c.candidate)
	default:
		c.matches[len(c.matches)-1] = c.candidate
	}
}

// FinishBlock is also called after the last Write.
func (c *Comparison) FinishBlock() {
	c.Current.Blocks = append(c.Current.Blocks, c.digest.Sum64())
	c.blockStart = c.Current.SizeBytes
	c.digest.Reset()
}

// An EditSize describes the changes among the old blocks that are not all zeros.
type EditSize struct {
	DataBytes, ChangedBytes int64
	// BurstBytes is the most by which the changed bytes of any range exceed an eighth of its kept bytes.
	// Equal unchanged blocks count once, because padding is no evidence of an edit.
	BurstBytes int64
}

// MeasureEdit is valid after the last [Comparison.FinishBlock].
func (c *Comparison) MeasureEdit() (edit EditSize) {
	var zeros []byte
	var zeroHash uint64
	var burstBytes int64
	matches, isKept := c.matches, map[uint64]bool{}
	for index, offset := 0, int64(0); offset < c.old.SizeBytes; index++ {
		blockBytes := min(GetBlockBytes(offset), c.old.SizeBytes-offset)
		if int64(len(zeros)) != blockBytes {
			zeros = slices.Grow(zeros[:0], int(blockBytes))[:blockBytes]
			zeroHash = xxhash.Sum64(zeros)
		}
		for len(matches) > 0 && matches[0].End <= offset {
			matches = matches[1:]
		}
		if index >= len(c.old.Blocks) || c.old.Blocks[index] != zeroHash {
			edit.DataBytes += blockBytes
			if len(matches) == 0 || matches[0].Start > offset {
				edit.ChangedBytes += blockBytes
				burstBytes += blockBytes
			} else if hash := c.old.Blocks[index]; !isKept[hash] {
				isKept[hash] = true
				burstBytes = max(burstBytes-blockBytes/8, 0)
			}
			edit.BurstBytes = max(edit.BurstBytes, burstBytes)
		}
		offset += blockBytes
	}
	return edit
}

// DescribeChanges sets the fields of delta that turn the old content into the current one. If there are
// too many patches, it gives up the shortest matches.
func (c *Comparison) DescribeChanges(delta *manifest.Delta) {
	matches := slices.Clone(c.matches)
	slices.SortStableFunc(matches, func(a, b match) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	matches = matches[:min(len(matches), manifest.MaxPatchCount-1)]
	slices.SortFunc(matches, func(a, b match) int { return cmp.Compare(a.Start, b.Start) })

	delta.KnownBytes = c.old.SizeBytes
	var patches []manifest.Extent
	var offset int64
	for _, m := range append(matches, match{Extent: manifest.Extent{Start: delta.KnownBytes, End: delta.KnownBytes}}) {
		if m.Start > offset {
			patches = append(patches, manifest.Extent{Start: offset, End: m.Start})
		}
		delta.Checksum = manifest.JoinChecksums(delta.Checksum, m.checksum, m.End-m.Start)
		offset = m.End
	}
	delta.Patches = manifest.EncodePatches(patches)
}

// SelectPrefix returns the hashes of the first sizeBytes. Those of the blocks in patches, and of a last block that was
// longer, match no content.
func (h Hashes) SelectPrefix(sizeBytes int64, patches []manifest.Extent) Hashes {
	prefix := Hashes{SizeBytes: sizeBytes}
	for offset := int64(0); offset < sizeBytes && len(prefix.Blocks) < len(h.Blocks); offset += GetBlockBytes(offset) {
		hash, end := h.Blocks[len(prefix.Blocks)], offset+GetBlockBytes(offset)
		if slices.ContainsFunc(patches, func(patch manifest.Extent) bool { return patch.Start < end && offset < patch.End }) {
			hash = 0
		}
		prefix.Blocks = append(prefix.Blocks, hash)
	}
	return prefix
}
