package store

import (
	"cmp"
	"crypto/sha256"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// finishDeliverable sets the attributes of the deliverable, syncs it and reads it back from the device. If that does not
// give the file's SHA-256, the error wraps [tree.ErrReadBack].
func (s *Store) finishDeliverable(file *stagedFile) error {
	deliverable := file.getDeliverable()
	if err := deliverable.Write(func(data vfs.File) error { return s.setSizeAndMode(file, data) }); err != nil {
		return err
	}
	// The payload stays open from here on, because opening it again would reset a read-only mode.
	return deliverable.Read(func(data vfs.File) error {
		if err := s.syncDeliverable(file); err != nil {
			return err
		}
		info, err := data.Stat()
		if err != nil {
			return err
		}
		file.verifiedStamp = vfs.GetStamp(info) // first, so that a write during the read-back also changes the stamp
		if file.isEncoded() {
			return s.readBackContent(file, data)
		}
		return s.readBackPayload(file, data)
	})
}

// syncDeliverable sets the modification time of the deliverable, makes it durable and evicts it from the page cache.
// It must follow a write.
func (s *Store) syncDeliverable(file *stagedFile) error {
	var timeErr error
	setTime := func() error { // Its failure loses no write.
		timeErr = s.fs.Chtimes(file.getDeliverable().Path, file.secret.ModTime)
		return nil
	}
	err := file.getDeliverable().SyncWith(func(data vfs.File) error {
		if file.isSmall() {
			return s.disk.SyncSmall(staging.SyncRequest{File: data, SizeBytes: file.getContentBytes(), SetTime: setTime})[0]
		}
		_ = setTime()
		return s.disk.SyncLarge(data, file.getContentBytes())
	})
	if err != nil && !file.isEncoded() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.discardUnsynced(file)
	}
	return cmp.Or(err, timeErr)
}

func (s *Store) readContent(file *stagedFile, r staging.ReadBack) error {
	pool := s.selectPool(file)
	if r.Memory = pool.memory; pool == s.smallPool {
		return r.ReadCached(s.lifetime)
	}
	return r.ReadInRuns(s.lifetime, s.disk)
}

// readBackPayload returns an error wrapping [tree.ErrReadBack] unless data is the payload of file.
func (s *Store) readBackPayload(file *stagedFile, data vfs.File) error {
	check, err := manifest.NewHashCheck(file.Header, &file.secret)
	if err != nil {
		return err
	}
	r := staging.ReadBack{File: data, SizeBytes: file.SizeBytes, AddContent: check.AddContent}
	if file.CheckpointBytes() > 0 {
		r.SegmentBytes = file.PlainPieceBytes()
	}
	err = s.readContent(file, r)
	return tree.ClassifyReadBackError(err, check.Matches())
}

// readBackContent is readBackPayload for file.content. Its SHA-256 has no checkpoints, so one core follows it.
func (s *Store) readBackContent(file *stagedFile, content vfs.File) (err error) {
	digest := sha256.New()
	if file.hasOnlyLiterals {
		splicer := manifest.NewSplicer(digest, file.known, file.secret.Delta)
		err = cmp.Or(manifest.CopyExtent(splicer, content, manifest.Extent{End: file.getContentBytes()}), splicer.Flush())
	} else {
		err = s.readContent(file, staging.ReadBack{File: content, SizeBytes: file.getContentBytes(), AddContent: func(data []byte, _ int64) { digest.Write(data) }})
	}
	return tree.ClassifyReadBackError(err, [sha256.Size]byte(digest.Sum(nil)) == file.secret.SHA256)
}
