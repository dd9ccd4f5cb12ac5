package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	"courier/internal/storage/vfs"
)

// verifyStagedFiles reads the staged files that an earlier run has left for the segment id, because the member may have been off
// for long. It returns an error wrapping errReleased if one is damaged, so that the member copies the file from another.
func (m *Mirror) verifyStagedFiles(ctx context.Context, id serial, operations []*operation) error {
	m.mutex.Lock()
	s := m.contents.segments[id]
	m.mutex.Unlock()
	if s == nil || !s.wasStagedEarlier.Load() {
		return nil
	}
	sources := m.getSources(id)
	for _, o := range operations {
		if !m.layout.isDelivery(o) {
			continue
		}
		path := m.layout.locateStaged(o, sources)
		switch digest, err := hashPath(ctx, m.fs, path); {
		case isAbsent(err): // It has been delivered.
		case vfs.IsUnreadable(err) || err == nil && !bytes.Equal(digest, o.computeDigest()):
			return fmt.Errorf("%w: the staged file %s is damaged", errReleased, path)
		case err != nil:
			return err
		}
	}
	return nil
}

// computeDigest returns the SHA-256 of the file that o puts.
func (o *operation) computeDigest() []byte {
	if o.hasBlob() {
		return o.digest
	}
	digest := sha256.Sum256(o.data)
	return digest[:]
}
