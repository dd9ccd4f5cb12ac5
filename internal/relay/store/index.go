package store

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/relay/pack"
	"courier/internal/storage/recordlog"
)

// maxFileExtentCount keeps a file's record within recordlog.MaxRecordBytes.
const maxFileExtentCount = 1 << 20

// An index maps pieces to extents. Every change is applied in memory and queued in the log, which
// the store syncs. It is not safe for concurrent use.
type index struct {
	log *recordlog.Log
	// files holds each fileEntry as its log record, which is smaller than the decoded form and
	// makes loading and compacting the log a copy.
	files           map[manifest.FileID][]byte
	fileRecordBytes int64
	prefixes        map[piece.ID]*prefixEntry
	// generation counts commits. Packs record it, which reveals an index that is older than they.
	generation uint64
	// rebuildPosition is nil unless the packs may have pieces that the index lacks, from that position on.
	rebuildPosition *pack.Position
	// retiredExtents are no longer referenced, and can be reused once the log is synced.
	retiredExtents []pack.Extent
}

func newIndex() *index {
	return &index{files: map[manifest.FileID][]byte{}, prefixes: map[piece.ID]*prefixEntry{}}
}

// applyRecord makes the change that a log record describes. Scratch is overwritten.
func (x *index) applyRecord(record []byte, scratch *fileEntry) error {
	d := wire.NewDecoder(record)
	switch kind := d.ReadUint8(); kind {
	case recordFile:
		err := scratch.decode(record)
		if err == nil {
			x.setFileRecord(scratch.header.ID, bytes.Clone(record))
		}
		return err
	case recordFileRemoval:
		x.setFileRecord(manifest.ReadFileID(d), nil)
	case recordPrefix:
		if prefix := readPrefixEntry(d); len(prefix.extents) > 0 {
			x.prefixes[prefix.ID] = prefix
		} else {
			delete(x.prefixes, prefix.ID)
		}
	case recordGeneration:
		x.generation = d.ReadUvarint()
	case recordRebuildPosition:
		x.rebuildPosition = readRebuildPosition(d)
	default:
		d.Failf("unknown record type %d", kind)
	}
	return d.Finish()
}

func (x *index) setFileRecord(id manifest.FileID, record []byte) {
	x.fileRecordBytes += int64(len(record) - len(x.files[id]))
	if record == nil {
		delete(x.files, id)
	} else {
		x.files[id] = record
	}
}

// logRecord applies a record that this package encoded, and queues it in the log.
func (x *index) logRecord(record []byte) {
	if err := x.applyRecord(record, &fileEntry{}); err != nil {
		panic(fmt.Sprintf("relay: encoded an invalid index record: %v", err))
	}
	x.appendRecord(record)
}

// appendRecord queues a record in the log without applying it. While a damaged index is salvaged there is no log.
func (x *index) appendRecord(record []byte) {
	if x.log == nil {
		return
	}
	if _, err := x.log.Append(record); err != nil {
		panic(fmt.Sprintf("relay: encoded an oversized index record: %v", err))
	}
}

// getFile returns the entry of id, which has no extents if the store has no piece of the file.
func (x *index) getFile(id manifest.FileID) *fileEntry {
	var entry fileEntry
	if record := x.files[id]; record != nil {
		_ = entry.decode(record) // checked by applyRecord
	}
	return &entry
}

// getExtents returns the extents of a complete piece, or nil.
func (x *index) getExtents(id piece.ID) []pack.Extent {
	return x.getFile(id.File).appendExtents(nil, piece.NewIndexSet(id.Index))
}

// iterateFiles yields every entry. An entry is valid only until the next one is yielded.
func (x *index) iterateFiles() iter.Seq[*fileEntry] {
	return func(yield func(*fileEntry) bool) {
		var entry fileEntry
		for _, record := range x.files {
			_ = entry.decode(record) // checked by applyRecord
			if !yield(&entry) {
				return
			}
		}
	}
}

// A fileUpdate collects additions, so that a file gets one record however many pieces it gains.
type fileUpdate struct {
	index   *index
	entries []*fileEntry
	byID    map[manifest.FileID]*fileEntry
}

func (x *index) beginUpdate() *fileUpdate {
	return &fileUpdate{index: x, byID: map[manifest.FileID]*fileEntry{}}
}

// addPiece returns false if the file already has that piece, or too many extents.
func (u *fileUpdate) addPiece(header manifest.Header, index uint8, extents []pack.Extent) bool {
	entry, isUpdated := u.byID[header.ID]
	if !isUpdated {
		entry = u.index.getFile(header.ID)
		entry.header = header
	}
	if entry.getIndexes().Contains(index) || len(entry.extents)+len(extents) > maxFileExtentCount {
		return false
	}
	for _, extent := range extents {
		entry.extents = append(entry.extents, pieceExtent{extent, index})
	}
	if !isUpdated {
		u.entries, u.byID[header.ID] = append(u.entries, entry), entry
	}
	return true
}

func (u *fileUpdate) logEntries() {
	for _, entry := range u.entries {
		u.index.logRecord(entry.encode())
	}
}

// removePieces forgets pieces of entry's file and returns their extents.
func (x *index) removePieces(entry *fileEntry, indexes piece.IndexSet) []pack.Extent {
	removed := entry.appendExtents(nil, indexes)
	entry.extents = slices.DeleteFunc(entry.extents, func(extent pieceExtent) bool { return indexes.Contains(extent.index) })
	if len(entry.extents) > 0 {
		x.logRecord(entry.encode())
	} else {
		x.logRecord(manifest.AppendFileID([]byte{recordFileRemoval}, entry.header.ID))
	}
	return removed
}

// encodePrefix returns the record of a prefix of the current generation.
func (x *index) encodePrefix(id piece.ID, stripeCount int, digest piece.Digest, extents []pack.Extent) []byte {
	prefix := prefixEntry{Prefix: piece.Prefix{ID: id, StripeCount: stripeCount}, digest: digest, generation: x.generation, extents: extents}
	return prefix.encode()
}

// restatePrefix logs the current prefix of id, or that there is none.
func (x *index) restatePrefix(id piece.ID) {
	if prefix := x.prefixes[id]; prefix != nil {
		x.appendRecord(prefix.encode())
	} else {
		x.removePrefix(id)
	}
}

// removePrefix forgets the prefix of id, but leaves its extents allocated.
func (x *index) removePrefix(id piece.ID) {
	x.logRecord((&prefixEntry{Prefix: piece.Prefix{ID: id}}).encode())
}

// retirePrefix drops the prefix of id, and reports whether there was one that no writer has open.
func (x *index) retirePrefix(id piece.ID) bool {
	prefix := x.prefixes[id]
	if prefix == nil || prefix.isOpen {
		return false
	}
	x.removePrefix(id)
	x.retiredExtents = append(x.retiredExtents, prefix.extents...)
	return true
}

// getSnapshotBytes returns the approximate size of the log after a rewrite.
func (x *index) getSnapshotBytes() int64 {
	snapshotBytes := x.fileRecordBytes + int64(len(x.files))*recordlog.FrameBytes
	for _, prefix := range x.prefixes {
		snapshotBytes += int64(len(prefix.encode()))
	}
	return snapshotBytes
}

// writeSnapshot appends the shortest sequence of records that reproduces the index.
func (x *index) writeSnapshot(appendRecord recordlog.AppendFunc) error {
	for _, record := range x.files {
		if _, err := appendRecord(record); err != nil {
			return err
		}
	}
	for _, prefix := range x.prefixes {
		if _, err := appendRecord(prefix.encode()); err != nil {
			return err
		}
	}
	if x.rebuildPosition != nil {
		if _, err := appendRecord(encodeRebuildPosition(x.rebuildPosition)); err != nil {
			return err
		}
	}
	_, err := appendRecord(encodeGeneration(x.generation))
	return err
}
