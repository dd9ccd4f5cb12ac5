package exports

import (
	"errors"
	"fmt"
	"io/fs"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/vfs"
)

func (t *Table) getChunk(id manifest.FileID) (*storedChunk, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stored := t.chunks[id]; stored != nil && !stored.isLost.Load() {
		return stored, nil
	}
	return nil, fmt.Errorf("export %s: %w", id, piece.ErrNotFound)
}

// GetManifest returns an error wrapping [piece.ErrNotFound] unless [Table.HasExport] is true.
func (t *Table) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	stored, err := t.getChunk(id)
	if err != nil {
		return nil, err
	}
	return stored.manifest, nil
}

// Payload implements [production.Payload].
type Payload struct {
	Header manifest.Header
	Key    [manifest.KeyBytes]byte

	stored  *storedChunk
	content *spool.Reader
}

// OpenPayload is [Table.GetManifest] for the payload.
func (t *Table) OpenPayload(id manifest.FileID) (*Payload, error) {
	stored, err := t.getChunk(id)
	if err != nil {
		return nil, err
	}
	content, err := t.options.Spools.OpenFile(stored.spoolName)
	if err != nil {
		return nil, stored.handleReadError(err)
	}
	return &Payload{stored.manifest.Header, stored.key, stored, content}, nil
}

// handleReadError marks c as lost if err shows that its spool file is at fault.
func (c *storedChunk) handleReadError(err error) error {
	if errors.Is(err, spool.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		c.isLost.Store(true)
		err = fmt.Errorf("%w: %w", piece.ErrNotFound, err)
	}
	return fmt.Errorf("read export %s: %w", c.manifest.ID, err)
}

// ReadBytes implements [production.Payload].
func (p *Payload) ReadBytes(scratch []byte, offset int64, length int) ([]byte, error) {
	data, err := p.content.ReadContent(scratch, offset, length)
	if err != nil {
		return nil, p.stored.handleReadError(err)
	}
	return data, nil
}

// ChooseReadLength implements [production.Payload].
func (p *Payload) ChooseReadLength(offset int64, maxLength int) int {
	return spool.ChooseReadLength(offset, maxLength)
}

// Close implements [production.Payload].
func (p *Payload) Close() error { return p.content.Close() }
