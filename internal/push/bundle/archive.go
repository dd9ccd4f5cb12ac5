package bundle

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"courier/internal/format/manifest"
)

// Entry describes one file of a push.
type Entry struct {
	// Path is relative and slash-separated.
	Path         string
	SizeBytes    int64
	ModTime      time.Time
	IsExecutable bool
	// IsPrivate is set if only the owner may access the file.
	IsPrivate bool
}

// GetMode returns the permissions of the file in the archive and at the recipient.
func (e Entry) GetMode() fs.FileMode {
	mode := fs.FileMode(0o644)
	if e.IsExecutable {
		mode = 0o755
	}
	if e.IsPrivate {
		mode &= 0o700
	}
	return mode
}

// Writer builds the payload of a push.
type Writer struct {
	compressor *gzip.Writer
	archive    *tar.Writer
}

// NewWriter returns a writer of a payload to output.
func NewWriter(output io.Writer) *Writer {
	compressor := gzip.NewWriter(output)
	return &Writer{compressor, tar.NewWriter(compressor)}
}

// AddFile appends a file. It fails unless content has exactly entry.SizeBytes.
func (w *Writer) AddFile(entry Entry, content io.Reader) error {
	header := &tar.Header{Typeflag: tar.TypeReg, Name: entry.Path, Size: entry.SizeBytes, ModTime: entry.ModTime, Mode: int64(entry.GetMode()), Format: tar.FormatPAX}
	if err := w.archive.WriteHeader(header); err != nil {
		return err
	}
	copiedBytes, err := io.Copy(w.archive, content)
	if errors.Is(err, tar.ErrWriteTooLong) || err == nil && copiedBytes != entry.SizeBytes {
		return fmt.Errorf("%q changed while it was read", entry.Path)
	}
	return err
}

// Close completes the payload.
func (w *Writer) Close() error { return errors.Join(w.archive.Close(), w.compressor.Close()) }

// FileVisitor receives one file of a push.
type FileVisitor func(Entry, io.Reader) error

// ReadFiles calls visit for each file of the push. The contents are verified only once it has
// returned nil.
func (o *Opened) ReadFiles(readPieces PieceReader, visit FileVisitor) error {
	payload, output := io.Pipe()
	var decrypting sync.WaitGroup
	defer decrypting.Wait()
	defer payload.Close()
	decrypting.Go(func() { output.CloseWithError(o.copyPayload(output, readPieces)) })
	if err := readArchive(payload, visit); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, payload) // The result of the hash check follows the last byte.
	return err
}

// readArchive calls visit for each file of a payload, and then verifies its checksum.
func readArchive(payload io.Reader, visit FileVisitor) error {
	decompressor, err := gzip.NewReader(payload)
	if err != nil {
		return err
	}
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			_, err := io.Copy(io.Discard, decompressor)
			return err
		} else if err != nil {
			return err
		}
		if header.Typeflag != tar.TypeReg || manifest.ValidatePath(header.Name) != nil {
			return fmt.Errorf("%w: %q is not a regular file with a valid path", ErrInvalid, header.Name)
		}
		if err := visit(Entry{header.Name, header.Size, header.ModTime, header.Mode&0o100 != 0, header.Mode&0o004 == 0}, archive); err != nil {
			return err
		}
	}
}
