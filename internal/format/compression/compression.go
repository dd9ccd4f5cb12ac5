// Package compression turns a file's content into the payload that its pieces carry, and back.
//
// Content is cut into independent chunks. Each is encoded by the method that suits it:
//
//	section  zstd, after a byte shuffle and delta filter if that helps      section.go, filter.go
//	array    integers or floats, by linear prediction                       array.go, package series
//	steim    the Steim frames of miniSEED records, by the same prediction   steim.go, miniseed.go
//	jpeg     the scans of JPEG images, by one of two models                 recode.go, package jpeg
//	stored   the bytes as they are
//
// The choice rests on the bytes alone, never on a file's name. If every chunk is stored, the payload is
// the content. docs/formats/compression.md describes the format, and journal/compression.md the alternatives.
package compression

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"courier/internal/format/compression/jpeg"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// ChunkBytes is the size of every chunk of content but the last.
const ChunkBytes = 1 << 20

// ErrMalformed is wrapped by errors that report a payload that [Codec.Encode] cannot have written.
var ErrMalformed = errors.New("malformed compressed payload")

// Result describes the payload that [Codec.Encode] wrote.
type Result struct {
	// Encoding is zero if the payload is the content. Otherwise the payload is shorter.
	Encoding     manifest.Encoding
	PayloadBytes int64
	// CompressibleBytes is the content of the chunks that were compressed. After [Codec.Store] it is that of the chunks that
	// may shrink.
	CompressibleBytes int64
	// HasUnrecodedScans reports a chunk that consists mostly of JPEG scans, and that the policy kept from being recoded.
	HasUnrecodedScans bool
	// RoundTripErr is not nil if a chunk was stored because its encoding did not decode to it. The
	// payload is correct all the same.
	RoundTripErr error
}

// Encode reads exactly contentBytes from content, writes them to digest, and writes their encoding to
// payload. It decodes every compressed chunk and compares the result before it writes that chunk. Equal
// content has an equal payload, for one build on one kind of processor, if policy allows the first
// [manifest.Encoding.RecodedChunkCount] chunks and no others, and the model is the same.
func (codec *Codec) Encode(ctx context.Context, payload, digest io.Writer, content io.Reader, contentBytes int64, policy RecodingPolicy) (Result, error) {
	e := encoder{payload: payload}
	reader := chunkReader{content: content, policy: policy}
	if err := codec.runPipeline(ctx, contentBytes, reader.readChunk, codec.compressContent, writeContentTo(digest), e.writeChunk); err != nil {
		return e.result, err
	}
	return e.finishPayload(&reader, contentBytes, codec.isLight)
}

// finishPayload writes the chunk table, if any chunk is compressed.
func (e *encoder) finishPayload(reader *chunkReader, contentBytes int64, isLight bool) (Result, error) {
	if e.result.HasUnrecodedScans = reader.hasUnrecodedScans; len(e.table) == 0 {
		return e.result, nil
	}
	err := e.writePayload(e.table)
	e.result.Encoding = manifest.Encoding{ContentBytes: contentBytes, TableBytes: uint32(len(e.table)), Checksum: e.checksum, RecodedChunkCount: e.recodedCount}
	e.result.Encoding.HasLightModel = isLight && e.recodedCount > 0
	return e.result, err
}

// Store is Encode without compression, at the speed of digest. Its result tells whether a later Encode may be worthwhile.
func (codec *Codec) Store(ctx context.Context, payload, digest io.Writer, content io.Reader, contentBytes int64) (Result, error) {
	result, reader := Result{PayloadBytes: contentBytes}, chunkReader{content: content}
	var sampler chunkCoder
	inspectChunk := func(c *chunk) error {
		if sampler.mayShrink(c.content) {
			result.CompressibleBytes += int64(c.contentBytes)
		}
		return nil
	}
	keepChunk := func(*chunk) error { return nil }
	err := codec.runPipeline(ctx, contentBytes, reader.readChunk, keepChunk, writeContentTo(digest), writeContentTo(payload), inspectChunk)
	result.HasUnrecodedScans = reader.hasUnrecodedScans
	return result, err
}

// A chunkReader reads chunks in order, and finds the scans that policy allows to be recoded.
type chunkReader struct {
	content           io.Reader
	policy            RecodingPolicy
	finder            jpeg.Finder
	hasUnrecodedScans bool
}

func (r *chunkReader) readChunk(c *chunk) error {
	c.content = acquireBytes(c.contentBytes)
	if _, err := io.ReadFull(r.content, c.content); err != nil || r.hasUnrecodedScans {
		return err
	}
	r.selectScans(c)
	return nil
}

func (r *chunkReader) selectScans(c *chunk) {
	switch scans := r.finder.FindScans(c.content); {
	case len(scans) == 0:
	case r.policy != nil && r.policy(c.index):
		c.scans = scans
	default:
		r.policy, r.hasUnrecodedScans = nil, jpeg.CountBytes(scans) > c.contentBytes/2
	}
}

// An encoder writes the bodies of chunks in order, and lists the compressed ones in a table.
type encoder struct {
	payload      io.Writer
	result       Result
	checksum     uint32
	table        []byte
	storedCount  int64 // since the last entry of table
	recodedCount int64 // the chunks up to the last recoded one
}

// samplers has zero values of [chunkCoder], which take about 100 KiB.
var samplers = sync.Pool{New: func() any { return new(chunkCoder) }}

// isIncompressible reports a long chunk on which a coder would try no method.
func isIncompressible(c *chunk) bool {
	if len(c.scans) > 0 || len(c.content) <= maxShortTextBytes {
		return false
	}
	sampler := samplers.Get().(*chunkCoder)
	defer samplers.Put(sampler)
	return !sampler.mayShrink(c.content)
}

// compressContent takes no coder for an incompressible chunk, so that the memory budget has more for the files that are being written.
func (codec *Codec) compressContent(c *chunk) error {
	if !codec.isBackground && isIncompressible(c) {
		return nil
	}
	return codec.useCoder(func(coder *chunkCoder) error {
		var body []byte
		if body, c.roundTripErr = coder.compressChunk(c.content, c.scans...); body != nil {
			c.body = append(acquireBytes(c.contentBytes)[:0], body...)
		}
		return nil
	})
}

func (e *encoder) writeChunk(c *chunk) error {
	e.result.RoundTripErr = cmp.Or(e.result.RoundTripErr, c.roundTripErr)
	if c.body == nil {
		e.storedCount++
		return e.writePayload(c.content)
	}
	e.table = wire.AppendUvarint(wire.AppendUvarint(e.table, e.storedCount), c.contentBytes-len(c.body))
	e.storedCount = 0
	e.result.CompressibleBytes += int64(c.contentBytes)
	if isRecoded(c.body) {
		e.recodedCount = c.index + 1
	}
	return e.writePayload(c.body)
}

func (e *encoder) writePayload(data []byte) error {
	e.result.PayloadBytes += int64(len(data))
	e.checksum = manifest.UpdateChecksum(e.checksum, data)
	_, err := e.payload.Write(data)
	return err
}

// Decode reverses [Codec.Encode] for an encoding that is not zero. It reads the table and then each chunk of
// payload once, in order. It writes to content one chunk at a time, from memory that suits direct I/O if the chunk is long, and
// never more than encoding.ContentBytes. The caller checks the hash of the result.
func (codec *Codec) Decode(ctx context.Context, content io.Writer, payload io.ReaderAt, payloadBytes int64, encoding manifest.Encoding) error {
	table, err := ReadTable(payload, payloadBytes, encoding)
	if err != nil {
		return err
	}
	return codec.DecodeRange(ctx, content, payload, table, 0, encoding.ContentBytes)
}

// DecodeRange is [Codec.Decode] for the content from startOffset to endOffset. Each is a multiple of [ChunkBytes], or the
// end of the content.
func (codec *Codec) DecodeRange(ctx context.Context, content io.Writer, payload io.ReaderAt, table *Table, startOffset, endOffset int64) error {
	readBody := func(c *chunk) error {
		c.index += startOffset / ChunkBytes
		return table.readBody(payload, c)
	}
	return codec.runPipeline(ctx, endOffset-startOffset, readBody, codec.decodeBody, writeContentTo(content))
}

func (codec *Codec) decodeBody(c *chunk) error {
	if c.body == nil {
		return nil
	}
	return codec.useCoder(func(coder *chunkCoder) error {
		start := time.Now()
		content, err := coder.decodeChunk(c.body, c.contentBytes)
		codec.meter.addChunk(c.body, c.contentBytes, time.Since(start))
		if err != nil {
			return fmt.Errorf("%w: chunk %d: %w", ErrMalformed, c.index, err)
		}
		c.content = append(acquireBytes(len(content))[:0], content...)
		return nil
	})
}

func writeContentTo(destination io.Writer) stage {
	return func(c *chunk) error {
		_, err := destination.Write(c.content)
		return err
	}
}
