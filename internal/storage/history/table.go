package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync"

	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const (
	trailerFormat statefile.Format = "courier history table 3"

	// An item is a key and an offset of 48 bits each. A page is its items and a checksum.
	itemBytes     = 12
	pageItemCount = 170
	pageBytes     = 2048
)

var pagePool = sync.Pool{New: func() any { return new([pageBytes]byte) }}

type item struct {
	key    key
	offset int64
}

func getItem(page []byte, index int) item {
	b := page[index*itemBytes:][:itemBytes]
	return item{key(binary.BigEndian.Uint64(b) >> 16), int64(binary.BigEndian.Uint64(b[4:]) << 16 >> 16)}
}

func appendItem(b []byte, it item) []byte {
	return wire.AppendUint32(wire.AppendUint64(b, it.key<<16|key(it.offset>>32)), uint32(it.offset))
}

// computePageChecksum covers the page's number, so that a misdirected write is noticed.
func computePageChecksum(page []byte, pageNumber int) uint64 {
	return uint64(pageNumber)<<32 | uint64(piece.ComputeChecksum(page[:pageItemCount*itemBytes]))
}

// A table is an immutable file with the sorted keys of consecutive entries. It is a cache, which can be
// rebuilt from the log. It is safe for concurrent use.
type table struct {
	level int
	path  string
	file  vfs.File
	trailer
}

// A trailer follows the pages of a table.
type trailer struct {
	// previous is the record of the first replica that precedes the table's entries, or zero.
	previous anchor
	// anchors has, for each replica, the record up to which it holds exactly the entries of this and the
	// earlier tables. It has only that of the first replica where the others may differ in order.
	anchors []anchor
	// summary describes the entries of this and the earlier tables.
	summary   summary
	itemCount int64
	lastKeys  []key // of each page
}

func (t *trailer) encode() []byte {
	b := wire.AppendList(appendAnchor(nil, t.previous), t.anchors, appendAnchor)
	b = wire.AppendSize(appendSummary(b, &t.summary), t.itemCount)
	return wire.AppendList(b, t.lastKeys, wire.AppendUint64)
}

func decodeTrailer(encoded []byte) (trailer, error) {
	d := wire.NewDecoder(encoded)
	t := trailer{previous: readAnchor(d), anchors: wire.ReadList(d, readAnchor), summary: readSummary(d), itemCount: d.ReadSize()}
	t.lastKeys = make([]key, d.ReadCount())
	for i := range t.lastKeys {
		t.lastKeys[i] = key(d.ReadUint64())
	}
	if len(t.anchors) == 0 || int64(len(t.lastKeys)) != (t.itemCount+pageItemCount-1)/pageItemCount {
		d.Failf("%d anchors, and %d pages for %d items", len(t.anchors), len(t.lastKeys), t.itemCount)
	}
	return t, d.Finish()
}

// openFile opens t.path and reads its trailer, which the page count in the last 8 bytes locates.
func (t *table) openFile(fileSystem vfs.FS) (err error) {
	if t.file, err = fileSystem.OpenFile(t.path, os.O_RDONLY, 0); err != nil {
		return err
	}
	if t.trailer, err = readTrailer(t.file); err != nil {
		return errors.Join(fmt.Errorf("read the trailer of %s: %w", t.path, err), t.file.Close())
	}
	return nil
}

func readTrailer(file vfs.File) (trailer, error) {
	sizeBytes, err := file.Size()
	if err != nil {
		return trailer{}, err
	}
	var end [8]byte
	if _, err := file.ReadAt(end[:], max(sizeBytes-8, 0)); err != nil {
		return trailer{}, err
	}
	// The count is stored twice, because a wrong one could make this read the whole file into memory.
	pageCount, complement := binary.BigEndian.Uint32(end[:]), binary.BigEndian.Uint32(end[4:])
	offset := int64(pageCount) * pageBytes
	if pageCount != ^complement || offset > sizeBytes {
		return trailer{}, recordlog.ErrDamaged
	}
	encoded := make([]byte, sizeBytes-offset)
	if _, err := file.ReadAt(encoded, offset); err != nil {
		return trailer{}, err
	}
	body, isIntact := trailerFormat.Decode(encoded)
	if !isIntact {
		return trailer{}, recordlog.ErrDamaged
	}
	return decodeTrailer(body)
}

// readPages fills pages from the page firstNumber on. If they are damaged, the error wraps [recordlog.ErrDamaged].
func (t *table) readPages(pages []byte, firstNumber int) error {
	_, err := t.file.ReadAt(pages, int64(firstNumber)*pageBytes)
	if errors.Is(err, io.EOF) || vfs.IsUnreadable(err) {
		err = fmt.Errorf("%w: %w", recordlog.ErrDamaged, err)
	}
	for i := 0; err == nil && i < len(pages)/pageBytes; i++ {
		if page := pages[i*pageBytes:]; binary.BigEndian.Uint64(page[pageBytes-8:]) != computePageChecksum(page, firstNumber+i) {
			err = recordlog.ErrDamaged
		}
	}
	if err != nil {
		return fmt.Errorf("read %s from page %d: %w", t.path, firstNumber, err)
	}
	return nil
}

func (t *table) countPageItems(pageNumber int) int {
	return int(min(t.itemCount-int64(pageNumber)*pageItemCount, pageItemCount))
}

// appendOffsets appends the offsets that have k.
func (t *table) appendOffsets(offsets []int64, k key) ([]int64, error) {
	page := pagePool.Get().(*[pageBytes]byte)
	defer pagePool.Put(page)
	for number, _ := slices.BinarySearch(t.lastKeys, k); number < len(t.lastKeys); number++ {
		if err := t.readPages(page[:], number); err != nil {
			return nil, err
		}
		itemCount := t.countPageItems(number)
		for i := sort.Search(itemCount, func(i int) bool { return getItem(page[:], i).key >= k }); i < itemCount; i++ {
			it := getItem(page[:], i)
			if it.key != k {
				return offsets, nil
			}
			offsets = append(offsets, it.offset)
		}
	}
	return offsets, nil
}

// A tableWriter writes items, which it receives in order, and then a trailer.
type tableWriter struct {
	file    vfs.File
	trailer *trailer
	pending []byte // from the start of a page
	offset  int64
	lastKey key
}

func (w *tableWriter) addItem(it item) {
	w.pending = appendItem(w.pending, it)
	w.lastKey = it.key
	w.trailer.itemCount++
	if w.trailer.itemCount%pageItemCount == 0 {
		w.finishPage()
	}
}

func (w *tableWriter) finishPage() {
	start := len(w.pending) - len(w.pending)%pageBytes
	w.pending = append(w.pending, make([]byte, start+pageItemCount*itemBytes-len(w.pending))...)
	w.pending = wire.AppendUint64(w.pending, computePageChecksum(w.pending[start:], len(w.trailer.lastKeys)))
	w.trailer.lastKeys = append(w.trailer.lastKeys, w.lastKey)
}

// flushPages writes the complete pages.
func (w *tableWriter) flushPages() error {
	sizeBytes := len(w.pending) - len(w.pending)%pageBytes
	_, err := w.file.WriteAt(w.pending[:sizeBytes], w.offset)
	if err == nil {
		err = w.file.StartWriteback(w.offset, int64(sizeBytes))
	}
	w.offset += int64(sizeBytes)
	w.pending = append(w.pending[:0], w.pending[sizeBytes:]...)
	return err
}

func (w *tableWriter) writeTrailer() error {
	if len(w.pending)%pageBytes > 0 {
		w.finishPage()
	}
	pageCount := uint32(len(w.trailer.lastKeys))
	end := wire.AppendUint32(wire.AppendUint32(trailerFormat.Encode(w.trailer.encode()), pageCount), ^pageCount)
	_, err := w.file.WriteAt(append(w.pending, end...), w.offset)
	return err
}
