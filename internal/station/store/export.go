package store

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/production"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
	"courier/internal/storage/recordlog"
)

// An export is derived from the history and the pending files. Its spool files are a cache that the next start removes.
const (
	exportSuffix = ".export" + production.CacheSuffix
	// exportRowBytes estimates the size of a row without its path.
	exportRowBytes = 80
)

var errObsoleteExport = errors.New("the export is obsolete")

// exportTable is guarded by Station.mutex.
type exportTable struct {
	chunks      map[manifest.FileID]*source
	issuedCount uint32
}

// ExportOptions configures [Station.ExportRows].
type ExportOptions struct {
	export.Summary
	// Files selects the rows.
	Files custody.IDSet
	// MaxChunkBytes limits the rows of one payload before their compression.
	MaxChunkBytes int64
	// AcceptedAt and LossTolerance are those of each payload.
	AcceptedAt    fleet.Time
	LossTolerance uint8
	// IsUnchanged selects [export.Chunk.Unchanged].
	IsUnchanged func(*File) bool
	// IsObsolete ends the export without a result.
	IsObsolete func() bool
}

// ListKnownIDs returns the IDs of all versions in the store. It does no I/O.
func (s *Station) ListKnownIDs() custody.IDSet {
	return s.StartListing(history.Filter{}).listed.Union(s.history.CollectIDs())
}

// ExportRows offers the rows of options.Files as urgent payloads, and returns their IDs. It keeps one payload in memory. If a file
// leaves the store without a row meanwhile, or has a damaged one, no export is offered and the result is empty.
func (s *Station) ExportRows(ctx context.Context, options ExportOptions) (ids []manifest.FileID, err error) {
	chunk := export.Chunk{Summary: options.Summary, Exported: options.Files}
	var (
		chunks     []*source
		visited    custody.IDSetBuilder
		unchanged  []manifest.FileID
		chunkBytes int64
	)
	flushChunk := func() error {
		if options.IsObsolete() {
			return errObsoleteExport
		}
		chunk.Unchanged, unchanged = custody.NewIDSet(unchanged...), unchanged[:0]
		src, err := s.writeExportChunk(chunk.Encode(), options)
		if err == nil {
			chunks, chunk.Rows, chunkBytes = append(chunks, src), chunk.Rows[:0], 0
		}
		return err
	}
	err = s.visitFiles(ctx, options.Files, func(file *File) error {
		row := file.Entry
		if row.Origin, row.Outcome = "", history.Expired; file.State == fleet.FileDelivered {
			row.Outcome = history.Delivered
		}
		visited.AddRange(row.ID, 1)
		if options.IsUnchanged(file) {
			unchanged = append(unchanged, row.ID)
		}
		chunk.Rows = append(chunk.Rows, row)
		if chunkBytes += int64(exportRowBytes + len(row.Path) + len(row.DataSet)); chunkBytes < options.MaxChunkBytes {
			return nil
		}
		return flushChunk()
	})
	if err == nil && (len(chunk.Rows) > 0 || len(chunks) == 0) {
		err = flushChunk()
	}
	isComplete := err == nil && visited.Build().ContainsAll(options.Files)
	s.mutex.Lock()
	for _, src := range chunks {
		if ids = append(ids, src.ID); isComplete {
			s.options.Observer.AddSource(src.Header)
			s.producer.AddPayload(src.Header)
		}
	}
	s.mutex.Unlock()
	if errors.Is(err, errObsoleteExport) {
		err = nil
	}
	if !isComplete {
		return nil, errors.Join(err, s.RemoveExports(custody.NewIDSet(ids...).Contains))
	}
	return ids, nil
}

// visitFiles visits the files among ids. It looks up a few, and otherwise reads the whole store.
func (s *Station) visitFiles(ctx context.Context, ids custody.IDSet, visit func(*File) error) error {
	const maxLookupCount = 4096
	if ids.Len() <= maxLookupCount {
		var files []*File
		for id := range ids.All() {
			if file, err := s.GetFile(id); file != nil {
				files = append(files, file)
			} else if err != nil && !errors.Is(err, recordlog.ErrDamaged) {
				return err
			}
		}
		slices.SortStableFunc(files, compareAcceptance)
		for _, file := range files {
			if err := visit(file); err != nil {
				return err
			}
		}
		return nil
	}
	visitSelected := func(file *File) error {
		if !ids.Contains(file.ID) {
			return nil
		}
		return visit(file)
	}
	listing := s.StartListing(history.Filter{SkipsVersionLookup: true})
	listing.members = listing.members.Intersect(ids)
	if err := listing.VisitSettled(ctx, visitSelected); err != nil {
		return err
	}
	return listing.VisitPending(ctx, visitSelected)
}

func (s *Station) writeExportChunk(payload []byte, options ExportOptions) (*source, error) {
	header := manifest.Header{
		SizeBytes: int64(len(payload)), AcceptedAt: options.AcceptedAt, BlockBytes: manifest.DefaultBlockBytes,
		Priority: manifest.PriorityUrgent, LossTolerance: options.LossTolerance, Cipher: piece.ChooseCipher(),
	}
	header.K = manifest.ChooseK(header.SizeBytes, s.options.MinPieceBytes)
	s.mutex.Lock()
	header.ID = manifest.FileID{Station: s.options.Self, Epoch: s.epoch, Sequence: manifest.FirstExportSequence + s.exports.issuedCount}
	s.exports.issuedCount++
	s.mutex.Unlock()
	hasher := manifest.NewHasher(header)
	_, _ = hasher.Write(payload) // It cannot fail.
	secret := manifest.Secret{ModTime: s.options.Now(), IsExport: true}
	secret.SHA256, secret.Checkpoints = hasher.Sum()
	rand.Read(secret.Key[:])
	m, err := manifest.Seal(header, secret, s.options.BaseKey, s.options.Signer)
	if err != nil {
		return nil, err
	}
	name, writer, err := s.spoolDirectory.CreateFile(exportSuffix)
	if err != nil {
		return nil, err
	}
	writer.Append(payload)
	if err := writer.Commit(nil); err != nil {
		return nil, err
	}
	src := newSource(m, secret, "")
	src.spool = &spoolFile{name: name}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.exports.chunks == nil {
		s.exports.chunks = map[manifest.FileID]*source{}
	}
	s.exports.chunks[src.ID] = src
	return src, nil
}

// HasExport reports whether the payload id is offered. One that cannot be read is not.
func (s *Station) HasExport(id manifest.FileID) bool {
	_, err := s.getSource(id)
	return err == nil
}

// RemoveExports withdraws and deletes the selected payloads of [Station.ExportRows].
func (s *Station) RemoveExports(isSelected func(manifest.FileID) bool) (err error) {
	var ids []manifest.FileID
	var names []string
	s.mutex.Lock()
	for _, id := range slices.SortedFunc(maps.Keys(s.exports.chunks), manifest.FileID.Compare) {
		if isSelected(id) {
			ids, names = append(ids, id), append(names, s.exports.chunks[id].spool.name)
			delete(s.exports.chunks, id)
			s.options.Observer.RemoveSource(id)
		}
	}
	s.mutex.Unlock()
	s.producer.RemovePayloads(ids)
	for _, name := range names {
		err = errors.Join(err, s.spoolDirectory.RemoveFile(name))
	}
	return err
}
