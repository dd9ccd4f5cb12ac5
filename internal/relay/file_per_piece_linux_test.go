package relay

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"courier/internal/manifest"
	"courier/internal/piece"
	"courier/internal/vfs"
)

// fileSink is the alternative to packs: the same bytes in one file per piece. A commit runs 16
// fsyncs at a time and renames the files; the directory serves as the index.
type fileSink struct {
	piece.Sink
	directory string
	mutex     sync.Mutex
	ended     []*fileWriter
}

type fileWriter struct {
	sink   *fileSink
	path   string
	file   vfs.File
	output *vfs.BulkWriter
	digest piece.Digest
	id     piece.ID
}

func (s *fileSink) CreatePiece(m *manifest.Manifest, r piece.Range) (piece.Writer, error) {
	id := piece.ID{File: m.ID, Index: r.Index}
	path := filepath.Join(s.directory, id.String())
	file, err := vfs.OS.OpenFile(path+vfs.TemporarySuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	w := &fileWriter{sink: s, path: path, file: file, output: vfs.NewBulkWriter(file, 0), id: id}
	_, err = w.output.Write(encodePreamble(m, r.Index))
	return w, err
}

func (w *fileWriter) writeSection(section []byte) error {
	_, _ = w.output.Write(section) // the error is permanent
	_, err := w.output.Write(encodeChecksum(section, 0))
	return err
}

func (w *fileWriter) WriteBlock(sealed []byte) error {
	w.digest.AddBlock(sealed)
	return w.writeSection(sealed)
}

func (w *fileWriter) Abort() { _ = w.file.Close() }

func (w *fileWriter) Finish(signature []byte) error {
	err := errors.Join(w.digest.Verify(w.id, signature, hashSigner{}), w.writeSection(signature), w.output.Flush())
	w.sink.mutex.Lock()
	defer w.sink.mutex.Unlock()
	w.sink.ended = append(w.sink.ended, w)
	return err
}

func (s *fileSink) Commit() error {
	s.mutex.Lock()
	writers := s.ended
	s.ended = nil
	s.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(16)
	for _, w := range writers {
		group.Go(func() error {
			return errors.Join(w.file.Sync(), w.file.Close(), os.Rename(w.path+vfs.TemporarySuffix, w.path))
		})
	}
	return errors.Join(group.Wait(), vfs.OS.SyncDirectory(s.directory))
}

func BenchmarkFilePerPiece(b *testing.B) {
	const totalBytes = 1 << 30
	for _, pieceKiB := range []int{16, 256, 4096} {
		b.Run(fmt.Sprintf("%dKiB/contacts=1", pieceKiB), func(b *testing.B) {
			generator, sink := newPieceGenerator(b, int64(pieceKiB)<<10), &fileSink{directory: b.TempDir()}
			initialBytes := readProcessCounter(b, "io", "write_bytes")
			reportThroughput(b, "write", totalBytes, func() { requireSuccess(b, generator.sendFiles(sink, 1, totalBytes/(pieceKiB<<10), 1)) })
			b.ReportMetric((readProcessCounter(b, "io", "write_bytes")-initialBytes)/totalBytes, "written/stored")
		})
	}
}
