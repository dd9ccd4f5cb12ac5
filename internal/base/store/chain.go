package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"courier/internal/base/store/basis"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A chain is the deltas that share one basis.
type chain struct {
	id manifest.FileID

	mutex sync.Mutex // guards basis; taken before all other locks, except by TryLock
	basis *basis.File

	chainView // guarded by chainTable.mutex; its fields up to isPinned change only under chain.mutex too
}

// A chainView is what other goroutines know of a chain.
type chainView struct {
	entry       history.Entry // [basis.State.Entry]
	incrementID manifest.FileID
	// isPinned reports that the basis has acked bytes that no delivered version contains. Nothing deletes it then.
	isPinned bool

	isHidden bool // the content is being rewritten, or is shared with a delivery
	// isSuperseded reports that the path has a newer chain or version.
	isSuperseded bool
	// isBlocking or isDamaged reports that the basis takes the space that the replacement of an unusable version needs.
	isBlocking, isDamaged bool
	location              string // where a reader finds the content, if the chain is the growing file of its path
}

// chainTable owns the basis files and the growing tree.
type chainTable struct {
	store     *Store
	directory basis.Directory

	treeMutex   sync.Mutex // guards the growing tree; taken before mutex
	reportMutex sync.Mutex // orders the calls of Options.ReportBasisFiles; taken before mutex
	shortage    shortage

	mutex                      sync.Mutex // taken after every other lock
	byID                       map[manifest.FileID]*chain
	byPath                     map[history.PathKey][]*chain
	dependents                 fileIndex[manifest.FileID] // by basis, the deltas whose assembly is running or will be retried
	pinnedBytes, unpinnedBytes int64
	budgetBytes, offeredBytes  int64
	byAcceptance               []*chain
	contents                   custody.IDSet // the ID of each chain's entry
	damagedPaths               []string
}

// getBasisID keeps a station from naming the basis of another. A file without a delta has its own basis.
func (f *stagedFile) getBasisID() manifest.FileID {
	if f.secret.Delta == nil {
		return f.getFileID()
	}
	id := f.secret.Delta.Basis
	id.Station = f.ID.Station
	return id
}

// findChainID returns the chain to which file is applied. That is the fork with the content of its predecessor
// if another delta has overtaken it; see [deltaAssembly.forkBasis].
func (t *chainTable) findChainID(file *stagedFile) manifest.FileID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id, delta := file.getBasisID(), file.secret.Delta
	if own := t.byID[id]; own == nil || own.entry.SizeBytes == 0 || !delta.HasReference() || !delta.IsChained ||
		own.entry.ID == delta.Previous || own.entry.ID == file.ID {
		return id
	}
	for _, fork := range t.byPath[file.getPathKey()] {
		if fork.entry.ID == delta.Previous {
			return fork.id
		}
	}
	return id
}

func newChainTable(s *Store) *chainTable {
	return &chainTable{
		store: s, directory: basis.Directory{FS: s.fs, Path: s.layout.GetBasisDirectory(), FileMode: s.options.FileMode&0o444 | staging.Mode},
		byID: map[manifest.FileID]*chain{}, byPath: map[history.PathKey][]*chain{}, dependents: fileIndex[manifest.FileID]{},
	}
}

// loadChains follows the history. A basis that cannot be loaded does not keep the base from starting.
func (t *chainTable) loadChains() error {
	ids, damagedPaths, err := t.directory.ListFiles()
	if err != nil && !vfs.IsUnreadable(err) {
		return err
	}
	t.damagedPaths = damagedPaths
	for _, id := range ids {
		if err := t.useChain(id, t.adoptBasis); err != nil {
			t.store.options.Logger.Warn("cannot load a basis", "basis", id, "error", err)
		}
	}
	return nil
}

// adoptBasis removes the remains of an empty basis. Release 0.2.0 did not record which version was built from a
// basis, but extended the basis to that version's size and removed its link.
func (t *chainTable) adoptBasis(c *chain) error {
	const maxAssemblyTime = time.Minute // from the last write to a basis until the delivery of its version
	s, state := t.store, c.basis.GetState()
	if state.Entry.SizeBytes == 0 {
		return c.basis.Remove()
	}
	if state.Entry.SHA256 != (history.Entry{}).SHA256 || !t.hasUndeliveredBytes(state) {
		return nil
	}
	latest, err := s.history.GetLatest(state.Entry.PathKey())
	hasLink, linkErr := tree.ExistsAny(s.fs, s.layout.GetGrowingPath(&state.Entry).String())
	if latest == nil || hasLink || linkErr != nil || latest.SizeBytes != state.Entry.SizeBytes || latest.Version < state.Entry.Version ||
		(latest.SettledAt.UTC().Sub(state.Entry.ModTime)).Abs() > maxAssemblyTime {
		return errors.Join(err, linkErr)
	}
	state.VersionID = latest.ID
	return c.basis.SetState(state)
}

func (t *chainTable) hasUndeliveredBytes(state basis.State) bool {
	return state.IncrementID != (manifest.FileID{}) && !t.store.history.Contains(state.IncrementID) && !t.store.history.Contains(state.VersionID)
}

// useChain calls use with a locked chain whose basis is loaded, and may not exist.
func (t *chainTable) useChain(id manifest.FileID, use func(*chain) error) error {
	c := t.lockChain(id)
	defer t.unlockChain(c)
	if err := c.basis.Load(); err != nil {
		return err
	}
	return use(c)
}

func (t *chainTable) lockChain(id manifest.FileID) *chain {
	for {
		t.mutex.Lock()
		c := t.byID[id]
		if c == nil {
			c = &chain{id: id, basis: t.directory.GetFile(id)}
			t.byID[id] = c
		}
		t.mutex.Unlock()
		c.mutex.Lock()
		if t.isListed(c) {
			return c
		}
		c.mutex.Unlock()
	}
}

func (t *chainTable) isListed(c *chain) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[c.id] == c
}

// unlockChain derives the view of c and the growing tree from the basis and the history.
func (t *chainTable) unlockChain(c *chain) {
	defer c.mutex.Unlock()
	loadErr := c.basis.Load()
	if state := c.basis.GetState(); state.IsShared && t.store.history.Contains(state.VersionID) {
		loadErr = c.basis.Remove()
	}
	previous := c.entry
	t.updateView(c, loadErr == nil)
	if previous.ID != c.entry.ID {
		t.reportBasisFiles(c.id.Station)
	}
	if previous.Path != c.entry.Path {
		t.updateLink(&previous)
	}
	t.updateLink(&c.entry)
}

func (t *chainTable) updateView(c *chain, isLoaded bool) {
	state := c.basis.GetState()
	isPinned := t.hasUndeliveredBytes(state)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*t.selectByteCount(c) -= c.entry.SizeBytes
	key := c.entry.PathKey()
	t.byPath[key] = slices.DeleteFunc(t.byPath[key], func(other *chain) bool { return other == c })
	if len(t.byPath[key]) == 0 {
		delete(t.byPath, key)
	}
	if c.entry.SizeBytes > 0 && !slices.ContainsFunc(t.byPath[key], func(other *chain) bool { return other.entry.ID == c.entry.ID }) {
		t.contents = t.contents.Subtract(custody.NewIDSet(c.entry.ID))
	}
	if index, isListed := t.searchByAcceptance(c); isListed {
		t.byAcceptance = slices.Delete(t.byAcceptance, index, index+1)
	}
	c.isDamaged = c.isDamaged && c.entry.ID == state.Entry.ID
	c.entry = state.Entry
	c.entry.ID.Station = c.id.Station
	if c.entry.PathKey() != key { // Its file was renamed, and updateLink has yet to move the link.
		c.location = ""
	}
	c.incrementID = state.IncrementID
	c.isPinned = isPinned
	c.isBlocking = c.isBlocking && isPinned
	c.isHidden = state.IsShared || !isLoaded
	if c.entry.SizeBytes == 0 {
		delete(t.byID, c.id)
		return
	}
	*t.selectByteCount(c) += c.entry.SizeBytes
	index, _ := t.searchByAcceptance(c)
	t.byAcceptance = slices.Insert(t.byAcceptance, index, c)
	t.contents = t.contents.Union(custody.NewIDSet(c.entry.ID))
	t.byPath[c.entry.PathKey()] = append(t.byPath[c.entry.PathKey()], c)
}

func (t *chainTable) selectByteCount(c *chain) *int64 {
	if c.isPinned {
		return &t.pinnedBytes
	}
	return &t.unpinnedBytes
}

func (t *chainTable) getPinnedBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pinnedBytes
}

// updateDependents follows a change of the state of file. It requires Store.mutex.
func (t *chainTable) updateDependents(file *stagedFile) {
	if !file.secret.Delta.HasReference() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dependents.setListed(file.getBasisID(), file, file.state == stateAssembling || file.state == statePostponed)
}

func (t *chainTable) hasDependents(c *chain) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.dependents[c.id]) > 0
}

func (t *chainTable) hasContent(id manifest.FileID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.contents.Contains(id)
}

// getView returns the zero value for a chain without a basis.
func (t *chainTable) getView(id manifest.FileID) chainView {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.byID[id]; c != nil {
		return c.chainView
	}
	return chainView{}
}

func (t *chainTable) changeView(c *chain, change func(*chainView)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change(&c.chainView)
}

func (t *chainTable) listByPath(key history.PathKey) []*chain {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.byPath[key])
}

// listChains returns the selected chains, the least recently changed first. isSelected must take no lock.
func (t *chainTable) listChains(isSelected func(*chainView) bool) []*chain {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chains := slices.DeleteFunc(slices.Collect(maps.Values(t.byID)), func(c *chain) bool { return !isSelected(&c.chainView) })
	slices.SortFunc(chains, func(a, b *chain) int {
		return cmp.Or(cmp.Compare(a.entry.SettledAt, b.entry.SettledAt), a.id.Compare(b.id))
	})
	return chains
}

// removeUnpinnedFiles removes each unpinned basis that is not in use and for which isUnneeded is true, the least
// recently changed first.
func (t *chainTable) removeUnpinnedFiles(isUnneeded func(*chain) bool) (err error) {
	for _, c := range t.listChains(func(view *chainView) bool { return !view.isPinned }) {
		if !c.mutex.TryLock() {
			continue
		}
		if !t.isListed(c) || !isUnneeded(c) {
			c.mutex.Unlock()
			continue
		}
		if c.basis.Load() == nil && !t.hasUndeliveredBytes(c.basis.GetState()) {
			err = cmp.Or(err, c.basis.Remove())
		}
		t.unlockChain(c)
	}
	return err
}

// ReleaseBasisFiles removes the basis files whose bytes were all delivered, unless isNeeded reports that a
// delta may still refer to the content of an entry.
func (s *Store) ReleaseBasisFiles(isNeeded func(*history.Entry) bool) error {
	return s.chains.removeUnpinnedFiles(func(c *chain) bool {
		return !isNeeded(&c.entry) && !s.dependencies.hasStagedDelta(c.id)
	})
}
