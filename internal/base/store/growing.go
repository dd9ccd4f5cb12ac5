package store

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// The growing tree has a hard link to the basis of each path whose newest bytes are in no delivered version.

// GrowingFile describes the readable start of a file whose newest bytes are in no delivered version.
type GrowingFile struct {
	// Entry.SizeBytes are readable. The source had them at Entry.AcceptedAt, and they arrived at Entry.SettledAt.
	history.Entry
	// Location is the path of those bytes at the base.
	Location string
}

// ListGrowing returns one value for each growing path that matches filter, the least recently changed first.
func (s *Store) ListGrowing(filter history.Filter) (files []GrowingFile) {
	for _, c := range s.chains.listChains(func(view *chainView) bool { return view.location != "" }) {
		if view := s.chains.getView(c.id); view.location != "" && filter.Matches(view.entry.ID, view.entry.AcceptedAt, view.entry.Path) {
			files = append(files, GrowingFile{view.entry, view.location})
		}
	}
	return files
}

// findNewestChain returns nil if the path has no chain.
func (t *chainTable) findNewestChain(key history.PathKey) (newest *chain, newestView chainView) {
	for _, c := range t.listByPath(key) {
		if view := t.getView(c.id); newest == nil || t.store.deliveries.IsNewer(&view.entry, &newestView.entry) {
			newest, newestView = c, view
		}
	}
	return newest, newestView
}

// updateLink makes the growing tree show the newest bytes of the path of entry, unless those were delivered.
func (t *chainTable) updateLink(entry *history.Entry) {
	if entry.StationName == "" || manifest.ValidatePath(entry.Path) != nil {
		return
	}
	t.treeMutex.Lock()
	defer t.treeMutex.Unlock()
	newest, view := t.findNewestChain(entry.PathKey())
	if view.isPinned {
		if latest, _ := t.store.history.GetLatest(entry.PathKey()); latest != nil && t.isOvertaken(&view.entry, latest) {
			newest = nil
		}
	}
	link, location := t.store.layout.GetGrowingPath(entry), ""
	switch {
	case newest == nil || !view.isPinned:
		t.removeLink(link)
	case view.isHidden:
		_ = t.store.fs.Remove(link.String()) // It may not exist.
		location = view.location
	default:
		location = t.createLink(newest.basis.Path, link)
	}
	for _, c := range t.listByPath(entry.PathKey()) {
		t.changeView(c, func(view *chainView) {
			view.isSuperseded = c != newest
			view.location = ""
			if c == newest {
				view.location = location
			}
		})
	}
}

// isOvertaken reports whether latest is newer than increment, or was accepted again since, as after a revert.
func (t *chainTable) isOvertaken(increment, latest *history.Entry) bool {
	copies, _ := t.store.history.ListCopies(latest.ContentKey()) // After an error the file stays growing.
	return !t.store.deliveries.IsNewer(increment, latest) || slices.ContainsFunc(copies, func(entry *history.Entry) bool {
		return entry.Outcome == history.Duplicate && !entry.IsResend() && t.store.deliveries.IsNewer(entry, increment)
	})
}

// hideChain removes the link of c, which is locked, until unlockChain.
func (t *chainTable) hideChain(c *chain) {
	t.changeView(c, func(view *chainView) { view.isHidden = true })
	t.updateLink(&c.entry)
}

// createLink returns link, or basisPath if the file system refuses the link.
func (t *chainTable) createLink(basisPath string, link tree.Path) (location string) {
	s := t.store
	target, err := s.fs.Lstat(basisPath)
	occupant, linkErr := s.fs.Lstat(link.String())
	if errors.Is(linkErr, syscall.ENAMETOOLONG) { // Link would succeed, but removeLink would fail.
		return basisPath
	}
	if err == nil && linkErr == nil && vfs.GetStamp(occupant).Inode == vfs.GetStamp(target).Inode {
		return link.String()
	}
	err = tree.WalkDirectories(link.GetParent(), tree.DirectorySet{}, s.tree.CreateDirectory)
	if err == nil {
		err = cmp.Or(vfs.RemoveIfExists(s.fs, link.String()), s.fs.Confine(link.Root).Link(basisPath, link.String()))
	}
	if err != nil {
		s.options.Logger.Debug("cannot link a growing file", "path", link.String(), "error", err)
		return basisPath
	}
	return link.String()
}

// removeLink also removes the directories that become empty. The removal of the link is durable, because
// nothing would remove a link that outlasts its basis.
func (t *chainTable) removeLink(link tree.Path) {
	err := tree.WalkDirectories(link.GetParent(), tree.DirectorySet{}, t.store.tree.CheckDirectory)
	if err == nil && t.store.fs.Remove(link.String()) == nil {
		link = link.GetParent()
		err = t.store.fs.SyncDirectory(link.String())
	}
	for ; err == nil && link.Relative != tree.GrowingDirectoryName; link = link.GetParent() {
		err = vfs.RemoveIfExists(t.store.fs, link.String())
	}
}
