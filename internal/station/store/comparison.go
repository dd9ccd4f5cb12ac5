package store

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
	headBlockBytes  = 512
	pageBytes       = 4 << 10
	blockSizeFactor = 256
)

func getBlockBytes(offset int64) int64 {
	if offset < headBytes {
		return headBlockBytes
	}
	return max(offset/blockSizeFactor/pageBytes, 1) * pageBytes
}

// blockHashes identifies each block of some content.
type blockHashes struct {
	sizeBytes int64
	hashes    []uint64
}

// A match is a range in which two contents are equal.
type match struct {
	manifest.Extent
	checksum uint32
}

// A comparison receives content, hashes its blocks, and finds those that equal the blocks of old.
type comparison struct {
	old, current blockHashes
	matches      []match

	blockStart int64
	digest     *xxhash.Digest
	// candidate extends the last match, or starts the next, if the present block is equal.
	candidate match
}

func newComparison(old blockHashes) *comparison { return &comparison{old: old, digest: xxhash.New()} }

// Write never fails.
func (c *comparison) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		blockEnd := c.blockStart + getBlockBytes(c.blockStart)
		end, isCompared := blockEnd, c.current.sizeBytes < c.old.sizeBytes
		if isCompared {
			end = min(end, c.old.sizeBytes)
		}
		run := rest[:min(int64(len(rest)), end-c.current.sizeBytes)]
		rest = rest[len(run):]
		c.current.sizeBytes += int64(len(run))
		_, _ = c.digest.Write(run) // It cannot fail.
		if isCompared {
			c.candidate.checksum = manifest.UpdateChecksum(c.candidate.checksum, run)
		}
		if isCompared && c.current.sizeBytes == end {
			c.compareBlock()
		}
		if c.current.sizeBytes == blockEnd {
			c.finishBlock()
		}
	}
	return len(data), nil
}

func (c *comparison) compareBlock() {
	c.candidate.End = c.current.sizeBytes
	switch {
	case len(c.current.hashes) >= len(c.old.hashes) || c.digest.Sum64() != c.old.hashes[len(c.current.hashes)]:
		c.candidate = match{Extent: manifest.Extent{Start: c.current.sizeBytes}}
	case c.candidate.Start == c.blockStart:
		c.matches = append(c.matches, c.candidate)
	default:
		c.matches[len(c.matches)-1] = c.candidate
	}
}

// finishBlock is also called after the last Write.
func (c *comparison) finishBlock() {
	c.current.hashes = append(c.current.hashes, c.digest.Sum64())
	c.blockStart = c.current.sizeBytes
	c.digest.Reset()
}

// An editSize describes the changes among the old blocks that are not all zeros.
type editSize struct {
	dataBytes, changedBytes int64
	// burstBytes is the most by which the changed bytes of any range exceed an eighth of its kept bytes.
	// Equal unchanged blocks count once, because padding is no evidence of an edit.
	burstBytes int64
}

func (c *comparison) measureEdit() (edit editSize) {
	var zeros []byte
	var zeroHash uint64
	var burstBytes int64
	matches, isKept := c.matches, map[uint64]bool{}
	for index, offset := 0, int64(0); offset < c.old.sizeBytes; index++ {
		blockBytes := min(getBlockBytes(offset), c.old.sizeBytes-offset)
		if int64(len(zeros)) != blockBytes {
			zeros = slices.Grow(zeros[:0], int(blockBytes))[:blockBytes]
			zeroHash = xxhash.Sum64(zeros)
		}
		for len(matches) > 0 && matches[0].End <= offset {
			matches = matches[1:]
		}
		if index >= len(c.old.hashes) || c.old.hashes[index] != zeroHash {
			edit.dataBytes += blockBytes
			if len(matches) == 0 || matches[0].Start > offset {
				edit.changedBytes += blockBytes
				burstBytes += blockBytes
			} else if hash := c.old.hashes[index]; !isKept[hash] {
				isKept[hash] = true
				burstBytes = max(burstBytes-blockBytes/8, 0)
			}
			edit.burstBytes = max(edit.burstBytes, burstBytes)
		}
		offset += blockBytes
	}
	return edit
}

// describeChanges sets the fields of delta that turn the old content into the current one. If there are
// too many patches, it gives up the shortest matches.
func (c *comparison) describeChanges(delta *manifest.Delta) {
	matches := slices.Clone(c.matches)
	slices.SortStableFunc(matches, func(a, b match) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	matches = matches[:min(len(matches), manifest.MaxPatchCount-1)]
	slices.SortFunc(matches, func(a, b match) int { return cmp.Compare(a.Start, b.Start) })

	delta.KnownBytes = c.old.sizeBytes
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
