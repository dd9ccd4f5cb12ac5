package mirror

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"courier/internal/base/group"
	"courier/internal/format/wire"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// The first byte of a request is its type.
const (
	requestContent byte = iota + 1
	requestExport
	requestExportedFiles
	requestVerification
)

const (
	chunkBytes        = 1 << 20
	streamBufferBytes = 64 << 10
	maxRecordBytes    = 8 << 20
)

// Serve answers a request that another member has made through [Peers.Request]. flush sends what output has buffered.
func (m *Mirror) Serve(ctx context.Context, request []byte, output io.Writer, flush func() error) error {
	d, w := wire.NewDecoder(request), &responseWriter{bufio.NewWriterSize(output, streamBufferBytes), flush}
	var err error
	switch requestType := d.ReadUint8(); requestType {
	case requestContent:
		err = m.serveContent(d, w)
	case requestExport:
		err = m.serveExport(ctx, d, w)
	case requestExportedFiles:
		err = m.serveExportedFiles(ctx, d, w)
	case requestVerification:
		err = m.verifyContent(ctx, d.ReadRest())
	default:
		err = fmt.Errorf("unknown request %d", requestType)
	}
	if err != nil {
		return err
	}
	return w.Flush()
}

type responseWriter struct {
	*bufio.Writer
	flushOutput func() error
}

func (w *responseWriter) writeSize(sizeBytes int64) error {
	_, err := w.Write(binary.AppendVarint(w.AvailableBuffer(), sizeBytes))
	return err
}

func (w *responseWriter) writeRecord(record []byte) error {
	_, err := w.Write(append(binary.AppendVarint(w.AvailableBuffer(), int64(len(record))), record...))
	return err
}

// writeFile writes the present size of file, and its bytes from offset on. Zeros stand for those that are truncated meanwhile.
func (w *responseWriter) writeFile(file vfs.File, offset int64) error {
	sizeBytes, err := file.Size()
	if err != nil {
		return err
	}
	if err := w.writeSize(sizeBytes); err != nil || offset >= sizeBytes {
		return err
	}
	chunk := buffer.Acquire(int(min(chunkBytes, sizeBytes-offset)))
	defer buffer.Release(chunk)
	for ; offset < sizeBytes; offset += chunkBytes {
		data := chunk[:min(chunkBytes, sizeBytes-offset)]
		readBytes, err := file.ReadAt(data, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(data[readBytes:])
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// A response remembers its first error, which tells a failure of the other member from one of this member's disk.
type response struct {
	reader *bufio.Reader
	err    error
}

func (r *response) Read(data []byte) (readBytes int, err error) {
	if r.err == nil {
		if readBytes, err = r.reader.Read(data); readBytes == 0 && err != nil {
			r.err = fmt.Errorf("read the response: %s", err.Error()) // Every response says its own length, so io.EOF is a failure too.
		}
	}
	return readBytes, r.err
}

// readSize returns -1 after an error.
func (r *response) readSize() (sizeBytes int64) {
	if r.err == nil {
		sizeBytes, r.err = binary.ReadVarint(r.reader)
	}
	if r.err != nil {
		return -1
	}
	return sizeBytes
}

// readRecord returns nothing after an error.
func (r *response) readRecord() []byte {
	sizeBytes := r.readSize()
	if r.err == nil && (sizeBytes < 0 || sizeBytes > maxRecordBytes) {
		r.err = fmt.Errorf("a record has %d bytes, expected at most %d", sizeBytes, maxRecordBytes)
	}
	if r.err != nil {
		return nil
	}
	record := make([]byte, sizeBytes)
	if _, err := io.ReadFull(r, record); err != nil {
		return nil
	}
	return record
}

// useResponse returns an error wrapping errNoSource if the network or the other member has failed.
func (m *Mirror) useResponse(ctx context.Context, to group.MemberID, request []byte, use func(*response) error) error {
	body, err := m.options.Peers.Request(ctx, to, request)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoSource, err)
	}
	defer body.Close()
	r := &response{reader: bufio.NewReaderSize(body, streamBufferBytes)}
	if err = use(r); r.err != nil {
		return fmt.Errorf("%w: %w", errNoSource, r.err)
	} else if err == nil && request[0] != requestExport {
		_, _ = r.reader.Peek(1) // Reaching the end lets the connection be reused.
	}
	return err
}

// receiveBytes writes the next sizeBytes of source to file.
func receiveBytes(file vfs.File, offset int64, source io.Reader, sizeBytes int64) error {
	if sizeBytes <= 0 {
		return nil
	}
	chunk := buffer.Acquire(int(min(chunkBytes, sizeBytes)))
	defer buffer.Release(chunk)
	if sizeBytes <= chunkBytes {
		_, err := io.ReadFull(source, chunk)
		if err == nil {
			_, err = file.WriteAt(chunk, offset)
		}
		return err
	}
	file.Preallocate(offset, sizeBytes)
	writer := vfs.NewBulkWriter(file, offset)
	copiedBytes, err := io.CopyBuffer(writer, io.LimitReader(source, sizeBytes), chunk)
	if err == nil && copiedBytes < sizeBytes {
		err = io.ErrUnexpectedEOF
	}
	return errors.Join(err, writer.Flush())
}
