package store

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"courier/internal/base/store/basis"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A pinned basis becomes spare in one of two ways: a delivered version contains its bytes, or it is abandoned
// and the base delivers a copy, under the ID of its last increment, to the versions directory. Later deltas
// can use the basis in both cases, so abandoning one too early loses nothing.

// abandonTimeout is the time without a delta after which a growing file is abandoned.
const abandonTimeout = 7 * 24 * time.Hour

var errNotAbandoned = errors.New("the basis needs no delivery")

// recordVersion notes in each pinned basis of the path of file, which is verified, whether file starts with its
// content. An uplink may remove the file before that could be compared again.
func (t *chainTable) recordVersion(file *stagedFile) {
	for _, c := range t.listByPath(file.getPathKey()) {
		if !t.getView(c.id).isPinned {
			continue
		}
		_ = t.useChain(c.id, func(c *chain) error { // After an error the basis stays pinned.
			state := c.basis.GetState()
			if !t.hasUndeliveredBytes(state) || state.IsShared || state.VersionID == file.getFileID() || !t.isPrefix(c, file.getDeliverable().Path) {
				return nil
			}
			state.VersionID = file.getFileID()
			return c.basis.SetState(state)
		})
	}
}

// isPrefix reports whether the file at path starts with the basis of c, which is locked.
func (t *chainTable) isPrefix(c *chain, path string) (isPrefix bool) {
	err := t.store.tree.ReadRegularFile(c.basis.Path, func(prefix basis.Reader) error {
		return t.store.tree.ReadRegularFile(path, func(content basis.Reader) error {
			isPrefix = basis.HaveEqualBytes(prefix, content, manifest.Extent{End: c.basis.GetState().Entry.SizeBytes})
			return nil
		})
	})
	return err == nil && isPrefix
}

// noteDelivery updates the chains of the path of entry, and returns their abandoned files that entry may contain.
func (t *chainTable) noteDelivery(entry *history.Entry, hasGrowingTree bool) (prefixes []*history.Entry) {
	chains := t.listByPath(entry.PathKey())
	if len(chains) == 0 && !hasGrowingTree {
		return nil
	}
	for _, c := range chains {
		if view := t.getView(c.id); !view.isPinned && view.entry.ID != entry.ID {
			continue
		}
		c = t.lockChain(c.id)
		state := c.basis.GetState()
		t.unlockChain(c)
		if state.VersionID != entry.ID && state.IncrementID != entry.ID {
			continue
		}
		if prefix, _ := t.store.history.GetEntry(state.PrefixID); prefix != nil && t.store.deliveries.HasFile(prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	t.updateLink(entry) // An operator may have removed the basis and left its link.
	return prefixes
}

// startAbandonedFiles starts the delivery of the abandoned basis files. A superseded one waits until isIdle,
// because the same contact may bring its version under a new name.
func (t *chainTable) startAbandonedFiles(isIdle bool) {
	s, now := t.store, t.store.options.Now().UTC()
	availableBytes, _ := s.getAvailableSpace()
	isDue := func(view *chainView) bool {
		return view.isBlocking || now.Sub(view.entry.SettledAt.UTC()).Abs() >= abandonTimeout
	}
	for _, c := range t.listChains(func(view *chainView) bool { return view.isPinned && (view.isSuperseded && isIdle || isDue(view)) }) {
		view := t.getView(c.id)
		if !view.isPinned || !isDue(&view) && s.dependencies.hasStagedDelta(c.id) || !view.isBlocking && view.entry.SizeBytes > availableBytes {
			continue
		}
		availableBytes -= view.entry.SizeBytes
		s.mutex.Lock()
		if repeated := s.files[view.incrementID]; repeated != nil && !repeated.isAbandoned() && s.isEvictable(repeated) {
			s.setState(repeated, stateReceiving)
			_ = s.evictFile(repeated, repeated.ID) // The increment has arrived again. The next start removes what is left of it.
		}
		if entry := &view.entry; s.files[view.incrementID] == nil {
			file := s.addFile(
				manifest.Header{ID: view.incrementID, SizeBytes: entry.SizeBytes, AcceptedAt: entry.AcceptedAt, Priority: entry.Priority, K: 1, BlockBytes: manifest.DefaultBlockBytes},
				manifest.Secret{Path: entry.Path, Version: entry.Version, ModTime: entry.ModTime, IsUnfinished: true})
			file.abandonedBasis = c.id
			file.stationName = entry.StationName
			s.startAssemblyIfReady(file)
		}
		s.mutex.Unlock()
	}
}

func (f *stagedFile) isAbandoned() bool { return f.abandonedBasis != manifest.FileID{} }

// assembleAbandonedFile is assembleFile for a file of startAbandonedFiles. It returns errNotAbandoned if the
// basis has changed since, is damaged, or has only bytes that the base keeps elsewhere.
func (t *chainTable) assembleAbandonedFile(file *stagedFile) error {
	s := t.store
	return t.useChain(file.abandonedBasis, func(c *chain) error {
		state := c.basis.GetState()
		if !t.hasUndeliveredBytes(state) || state.IncrementID != file.ID || state.Entry.SizeBytes != file.SizeBytes {
			return errNotAbandoned
		}
		digest, err := c.basis.Verify(s.lifetime)
		if errors.Is(err, basis.ErrDamaged) {
			return cmp.Or(t.setAside(c), errNotAbandoned)
		} else if err != nil {
			return err
		}
		s.mutex.Lock()
		file.secret.SHA256 = digest
		s.mutex.Unlock()
		if !state.IsShared && t.isKeptElsewhere(c, file) {
			state.IncrementID = manifest.FileID{}
			return cmp.Or(c.basis.SetState(state), errNotAbandoned)
		}
		if err := t.stageBasis(c, file); err != nil {
			return err
		}
		s.options.Logger.Info("growing file abandoned, delivering it to the versions directory", "path", file.secret.Path, "size_bytes", file.SizeBytes)
		return s.finishDeliverable(file)
	})
}

// isKeptElsewhere reports whether the newest version of the path, or its growing file, contains the basis of c.
func (t *chainTable) isKeptElsewhere(c *chain, file *stagedFile) bool {
	if newest, view := t.findNewestChain(file.getPathKey()); newest != c && view.isPinned && t.isPrefix(c, newest.basis.Path) {
		return true
	}
	latest, _ := t.store.history.GetLatest(file.getPathKey()) // After an error the bytes are delivered.
	return latest != nil && (latest.SHA256 == file.secret.SHA256 || t.isPrefix(c, t.store.deliveries.LocateFile(latest)))
}

// stageBasis copies the basis of c to the deliverable of file, or shares it if it blocks a replacement.
func (t *chainTable) stageBasis(c *chain, file *stagedFile) error {
	s := t.store
	if c.basis.GetState().IsShared || t.getView(c.id).isBlocking {
		return shareBasis(c, file)
	}
	return s.tree.ReadRegularFile(c.basis.Path, func(content basis.Reader) error {
		return file.Data.Write(func(data vfs.File) error {
			err := manifest.CopyExtent(io.NewOffsetWriter(data, 0), content, manifest.Extent{End: file.SizeBytes})
			if err != nil {
				return errors.Join(err, data.Truncate(0))
			}
			return nil
		})
	})
}

// shareBasis makes the basis of c, which is locked, the deliverable of file. It is removed after that delivery.
func shareBasis(c *chain, file *stagedFile) error {
	deliverable := file.getDeliverable()
	if err := deliverable.Sync(); err != nil { // It closes the file that is being replaced.
		return err
	}
	deliverable.MarkExisting()
	return c.basis.Share(deliverable.Path, file.getFileID())
}

// setAside leaves a damaged basis to the operator, because most of its bytes may be intact.
func (t *chainTable) setAside(c *chain) error {
	path, err := c.basis.SetAside()
	if path != "" {
		t.store.options.Logger.Error("an abandoned growing file is damaged, and is not delivered", "path", c.entry.Path, "location", path)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.damagedPaths = append(t.damagedPaths, path)
	}
	return err
}

// listDamagedPaths returns the files of setAside that the operator has not removed.
func (t *chainTable) listDamagedPaths() []string {
	t.mutex.Lock()
	paths := slices.Clone(t.damagedPaths)
	t.mutex.Unlock()
	return slices.DeleteFunc(paths, func(path string) bool {
		exists, err := tree.ExistsAny(t.store.fs, path)
		return !exists && err == nil
	})
}
