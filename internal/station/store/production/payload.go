package production

import (
	"courier/internal/format/manifest"
	"courier/internal/station/spool"
	"courier/internal/storage/buffer"
)

// maxRunBytes limits one read of a payload. A hard disk needs four times as long for it as for a seek.
const maxRunBytes = spool.SegmentDataBytes

// ScratchSlackBytes is how much longer than the requested bytes the scratch of [Payload.ReadBytes] is.
const ScratchSlackBytes = spool.ReadSlackBytes

// A Payload is the verified bytes that travel for a file or a bundle. Its reads are safe for concurrent use, and never
// extend past the header's SizeBytes.
type Payload interface {
	// ReadBytes returns length bytes from offset as a part of scratch that starts within its first page. scratch is
	// aligned for direct I/O, and has a capacity of at least length + [ScratchSlackBytes].
	ReadBytes(scratch []byte, offset int64, length int) ([]byte, error)
	// ChooseReadLength returns the length, from 1 to maxLength, at which a read from offset should end. For spool content
	// that is [spool.ChooseReadLength]. Any result is correct, but a poor one costs seeks.
	ChooseReadLength(offset int64, maxLength int) int
	Close() error
}

// sourceReader reads the blocks of one payload. It is safe for concurrent use.
type sourceReader struct {
	manifest.Header
	payload  Payload
	producer *Producer
}

// acquireScratch returns length bytes, with the extra capacity that [Payload.ReadBytes] needs.
func acquireScratch(length int) []byte { return buffer.Acquire(length + ScratchSlackBytes)[:length] }

// readPadded returns length bytes from offset, with zeros past the end of the payload. The result is
// part of scratch, which comes from acquireScratch(length).
func (r *sourceReader) readPadded(scratch []byte, offset int64, length int) ([]byte, error) {
	offset = min(offset, r.SizeBytes)
	data, err := r.payload.ReadBytes(scratch, offset, int(min(int64(length), r.SizeBytes-offset)))
	if err != nil {
		return nil, err
	}
	clear(data[len(data):length])
	return data[:length], nil
}

// chooseRunBytes returns the length, from minBytes to maxBytes, of the cheapest read from offset in the padded payload.
func (r *sourceReader) chooseRunBytes(offset int64, minBytes, maxBytes int) (runBytes int) {
	for runBytes < minBytes {
		remainingBytes := r.SizeBytes - offset - int64(runBytes)
		if remainingBytes <= 0 {
			break
		}
		runBytes += r.payload.ChooseReadLength(offset+int64(runBytes), int(min(int64(maxBytes-runBytes), remainingBytes)))
	}
	if offset+int64(runBytes) >= r.SizeBytes { // the padding costs nothing
		return maxBytes
	}
	return runBytes
}

// A runReader reads a range of the padded payload in long runs, and hands it out in blocks.
type runReader struct {
	source            *sourceReader
	offset, endOffset int64 // of the bytes that are not read yet
	unused, memory    []byte
}

// copyBytes fills destination, which must not extend past the range.
func (r *runReader) copyBytes(destination []byte) (err error) {
	for len(destination) > 0 {
		if len(r.unused) == 0 {
			maxBytes := int(min(r.endOffset-r.offset, maxRunBytes))
			if r.memory == nil {
				r.memory = acquireScratch(maxBytes)
			}
			if r.unused, err = r.source.readPadded(r.memory, r.offset, r.source.chooseRunBytes(r.offset, 1, maxBytes)); err != nil {
				return err
			}
			r.offset += int64(len(r.unused))
		}
		copiedBytes := copy(destination, r.unused)
		destination, r.unused = destination[copiedBytes:], r.unused[copiedBytes:]
	}
	if r.offset == r.endOffset && len(r.unused) == 0 {
		r.releaseMemory()
	}
	return nil
}

func (r *runReader) releaseMemory() {
	buffer.Release(r.memory)
	r.memory = nil
}
