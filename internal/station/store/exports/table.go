// Package exports offers the rows of a station's files to a restored base. An export is derived from the history and the
// pending files. Its spool files are a cache that the next start removes.
package exports

import (
	"context"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/station/store/lookup"
	"courier/internal/station/store/production"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
)

const (
	exportSuffix = ".export" + production.CacheSuffix
	// exportRowBytes estimates the size of a row without its path.
	exportRowBytes = 80
)

var errObsoleteExport = errors.New("the export is obsolete")

// Options configures [NewTable]. Every field is required.
type Options struct {
	Self          fleet.NodeID
	Epoch         fleet.Epoch
	Signer        manifest.Signer
	BaseKey       hpke.PublicKey
	MinPieceBytes int64
	Now           func() time.Time

	Files  *lookup.Finder
	Spools *spool.Directory
	// OfferPayload and WithdrawPayload must not call the table.
	OfferPayload    func(manifest.Header)
	WithdrawPayload func(manifest.FileID)
}

// A Table has the payloads of the exports of one run. It is safe for concurrent use.
type Table struct {
	options Options

	mutex       sync.Mutex
	chunks      map[manifest.FileID]*storedChunk
	issuedCount uint32
}

type storedChunk struct {
	manifest  *manifest.Manifest
	key       [manifest.KeyBytes]byte
	spoolName string
	isLost    atomic.Bool
}

// NewTable returns an empty table.
func NewTable(options Options) *Table {
	return &Table{options: options, chunks: map[manifest.FileID]*storedChunk{}}
}

// Request configures [Table.ExportRows].
type Request struct {
	export.Summary
	// Files selects the rows.
	Files custody.IDSet
	// MaxChunkBytes limits the rows of one payload before their compression.
	MaxChunkBytes int64
	// AcceptedAt and LossTolerance are those of each payload.
	AcceptedAt    fleet.Time
	LossTolerance uint8
	// IsUnchanged selects [export.Chunk.Unchanged].
	IsUnchanged func(*lookup.File) bool
	// IsObsolete ends the export without a result.
	IsObsolete func() bool
}

// ExportRows offers the rows of request.Files as urgent payloads, and returns their IDs. It keeps one payload in memory. If a file
// leaves the store without a row meanwhile, or has a damaged one, no export is offered and the result is empty.
func (t *Table) ExportRows(ctx context.Context, request Request) (ids []manifest.FileID, err error) {
	chunk := export.Chunk{Summary: request.Summary, Exported: request.Files}
	var (
		chunks     []*storedChunk
		visited    custody.IDSetBuilder
		unchanged  []manifest.FileID
		chunkBytes int64
	)
	flushChunk := func() error {
		if request.IsObsolete() {
			return errObsoleteExport
		}
		chunk.Unchanged, unchanged = custody.NewIDSet(unchanged...), unchanged[:0]
		stored, err := t.writeChunk(chunk.Encode(), request)
		if err == nil {
			chunks, chunk.Rows, chunkBytes = append(chunks, stored), chunk.Rows[:0], 0
		}
		return err
	}
	err = t.options.Files.VisitFiles(ctx, request.Files, func(file *lookup.File) error {
		row := file.Entry
		if row.Origin, row.Outcome = "", history.Expired; file.State == fleet.FileDelivered {
			row.Outcome = history.Delivered
		}
		visited.AddRange(row.ID, 1)
		if request.IsUnchanged(file) {
			unchanged = append(unchanged, row.ID)
		}
		chunk.Rows = append(chunk.Rows, row)
		if chunkBytes += int64(exportRowBytes + len(row.Path) + len(row.DataSet)); chunkBytes < request.MaxChunkBytes {
			return nil
		}
		return flushChunk()
	})
	if err == nil && (len(chunk.Rows) > 0 || len(chunks) == 0) {
		err = flushChunk()
	}
	isComplete := err == nil && visited.Build().ContainsAll(request.Files)
	t.mutex.Lock()
	for _, stored := range chunks {
		if ids = append(ids, stored.manifest.ID); isComplete {
			t.options.OfferPayload(stored.manifest.Header)
		}
	}
	t.mutex.Unlock()
	if errors.Is(err, errObsoleteExport) {
		err = nil
	}
	if !isComplete {
		return nil, errors.Join(err, t.RemoveExports(custody.NewIDSet(ids...).Contains))
	}
	return ids, nil
}

func (t *Table) writeChunk(payload []byte, request Request) (*storedChunk, error) {
	header := manifest.Header{
		SizeBytes: int64(len(payload)), AcceptedAt: request.AcceptedAt, BlockBytes: manifest.DefaultBlockBytes,
		Priority: manifest.PriorityUrgent, LossTolerance: request.LossTolerance, Cipher: piece.ChooseCipher(),
	}
	header.K = manifest.ChooseK(header.SizeBytes, t.options.MinPieceBytes)
	t.mutex.Lock()
	header.ID = manifest.FileID{Station: t.options.Self, Epoch: t.options.Epoch, Sequence: manifest.FirstExportSequence + t.issuedCount}
	t.issuedCount++
	t.mutex.Unlock()
	hasher := manifest.NewHasher(header)
	_, _ = hasher.Write(payload) // It cannot fail.
	secret := manifest.Secret{ModTime: t.options.Now(), IsExport: true}
	secret.SHA256, secret.Checkpoints = hasher.Sum()
	rand.Read(secret.Key[:])
	m, err := manifest.Seal(header, secret, t.options.BaseKey, t.options.Signer)
	if err != nil {
		return nil, err
	}
	name, writer, err := t.options.Spools.CreateFile(exportSuffix)
	if err != nil {
		return nil, err
	}
	writer.Append(payload)
	if err := writer.Commit(nil); err != nil {
		return nil, err
	}
	stored := &storedChunk{manifest: m, key: secret.Key, spoolName: name}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.chunks[m.ID] = stored
	return stored, nil
}

// HasExport reports whether the payload id is offered. One that cannot be read is not.
func (t *Table) HasExport(id manifest.FileID) bool {
	_, err := t.getChunk(id)
	return err == nil
}

// RemoveExports withdraws and deletes the selected payloads of [Table.ExportRows].
func (t *Table) RemoveExports(isSelected func(manifest.FileID) bool) (err error) {
	var names []string
	t.mutex.Lock()
	for _, id := range slices.SortedFunc(maps.Keys(t.chunks), manifest.FileID.Compare) {
		if isSelected(id) {
			names = append(names, t.chunks[id].spoolName)
			delete(t.chunks, id)
			t.options.WithdrawPayload(id)
		}
	}
	t.mutex.Unlock()
	for _, name := range names {
		err = errors.Join(err, t.options.Spools.RemoveFile(name))
	}
	return err
}
