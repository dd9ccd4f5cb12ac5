package pack

import (
	"sync"

	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const maxWindowBytes = 2 << 20

// A window is a range of a pack that is read ahead of its use. A nil window is empty.
type window struct {
	offset  int64
	reading sync.WaitGroup
	data    []byte // from package buffer; valid after reading
}

// startWindow reads from offset towards endOffset in the background. A read error shortens the window.
func startWindow(file vfs.File, offset, endOffset int64) *window {
	if offset >= endOffset {
		return nil
	}
	w := &window{offset: offset, data: buffer.Acquire(int(min(maxWindowBytes, endOffset-offset)))}
	w.reading.Go(func() {
		count, _ := file.ReadBulkAt(w.data, offset) // a read of the missing bytes reports the error
		w.data = w.data[:count]
	})
	return w
}

// getBytes returns up to length bytes from offset in the pack, or none if the window lacks the first.
func (w *window) getBytes(offset int64, length int) []byte {
	if w == nil || offset < w.offset {
		return nil
	}
	w.reading.Wait()
	data := w.data[min(offset-w.offset, int64(len(w.data))):]
	return data[:min(length, len(data))]
}

func (w *window) release() {
	if w != nil {
		w.reading.Wait()
		buffer.Release(w.data)
	}
}
