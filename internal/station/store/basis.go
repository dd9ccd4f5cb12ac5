package store

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	basisDirectoryName = "basis"
	// refillMarkerName is an empty file whose modification time is basisTable.refilledAt.
	refillMarkerName = "refilled"

	// A basis without dependents is kept for this long if its file may still grow,
	openBasisLifetime = 3 * 24 * time.Hour
	// and for this long if another file has taken the path, since it may turn up under a new name.
	replacedBasisLifetime = time.Hour
)

// A basis is the station's copy of the bytes that deltas refer to, from which it sends them if the base
// lacks them. Station.mutex guards it. The acceptance that has set isBusy may also read it without the
// mutex, and is the only one to use its chain.
type basis struct {
	id manifest.FileID
	// pathKey and inode find the basis of a file. Only a comparison of the bytes proves that it is one.
	pathKey    string // empty for the basis of an inquiry, which has no file
	boundKey   string // the key of the newest path, if the file was renamed
	inode      uint64
	sizeBytes  int64
	dependents []*source // the unsettled files and parts, oldest first
	expiresAt  time.Time
	// nextRefillAt lets the withdrawal of a request catch up with the ack of its refill.
	nextRefillAt time.Time
	isRefilled   bool
	isBusy       bool
	chain
}

// chain is what the next delta of a basis has to know of the earlier ones.
type chain struct {
	tip manifest.FileID // the newest file or part, which ends where the basis ends
	// headBytes is the longest header that an increment has patched.
	headBytes int64
	partBytes int64 // for [manifest.Delta.PartBytes]
	length    int
	hasher    manifest.ReferenceHasher
	// isCompared reports that this run has found all of the basis in the source.
	isCompared bool
	// isDiverged reports that the source has changed in a way that an increment cannot describe.
	isDiverged bool
}

// basisTable is guarded by Station.mutex.
type basisTable struct {
	byID    map[manifest.FileID]*basis
	byPath  map[string]*basis
	byInode map[uint64]*basis
	idle    map[*basis]bool // those without dependents
	// pendingContent has an unsettled file for each SHA-256 that has one, by the start of the hash.
	pendingContent map[[8]byte]*source
	createdCount   uint32
	sizeBytes      int64
	partCount      int
	// refilledAt is when the base last lacked a basis.
	refilledAt time.Time
}

func computePathKey(path string) string {
	digest := sha256.Sum256([]byte(path))
	return hex.EncodeToString(digest[:8])
}

func (s *Station) joinBasisPath(name string) string {
	return filepath.Join(s.options.Directory, basisDirectoryName, name)
}

func (s *Station) getBasisPath(b *basis) string {
	return s.joinBasisPath(b.id.String() + "." + b.pathKey)
}

// loadBases precedes the sources, which addSource attaches to their bases.
func (s *Station) loadBases() error {
	s.bases = basisTable{
		byID: map[manifest.FileID]*basis{}, byPath: map[string]*basis{}, byInode: map[uint64]*basis{},
		idle: map[*basis]bool{}, pendingContent: map[[8]byte]*source{},
	}
	entries, err := s.options.FS.ReadDir(s.joinBasisPath(""))
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			continue // a refill then reads the source
		}
		idText, pathKey, _ := strings.Cut(entry.Name(), ".")
		if entry.Name() == refillMarkerName {
			s.bases.refilledAt = info.ModTime()
		} else if id, err := manifest.ParseFileID(idText); err == nil {
			b := &basis{id: id, pathKey: pathKey, sizeBytes: info.Size(), expiresAt: info.ModTime().Add(openBasisLifetime)}
			b.partBytes = b.sizeBytes
			s.bases.byID[id], s.bases.idle[b] = b, true
			s.bases.sizeBytes += b.sizeBytes
			if other := s.bases.byPath[pathKey]; other == nil || other.expiresAt.Before(b.expiresAt) {
				s.bases.byPath[pathKey] = b
			}
		}
	}
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return nil
	}
	return err
}

func (t *basisTable) addSource(src *source) {
	delta, contentKey := src.secret.Delta, [8]byte(src.secret.SHA256[:])
	if !src.ID.IsFile() {
		t.partCount++
	} else if t.pendingContent[contentKey] == nil && src.secret.GetContentBytes(src.Header) >= minDeltaBytes {
		t.pendingContent[contentKey] = src
	}
	if delta == nil {
		return
	}
	b := t.byID[delta.Basis]
	if b == nil {
		b = &basis{id: delta.Basis}
		t.byID[b.id] = b
	}
	b.dependents = append(b.dependents, src)
	delete(t.idle, b)
}

func (t *basisTable) removeSource(src *source) {
	if contentKey := [8]byte(src.secret.SHA256[:]); !src.ID.IsFile() {
		t.partCount--
	} else if t.pendingContent[contentKey] == src {
		delete(t.pendingContent, contentKey)
	}
	if src.secret.Delta == nil {
		return
	}
	b := t.byID[src.secret.Delta.Basis]
	b.dependents = slices.DeleteFunc(b.dependents, func(other *source) bool { return other == src })
	if len(b.dependents) == 0 {
		t.idle[b] = true
	}
}

// claimBasis returns the basis that the input may continue, or nil. The caller ends the claim with releaseBasis.
func (s *Station) claimBasis(a *acceptance) *basis {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := s.bases.byPath[computePathKey(a.Path)]
	if renamed := s.bases.byInode[vfs.GetStamp(a.info).Inode]; renamed != nil && !a.isIncrement && (b == nil || b.expiresAt.IsZero()) {
		b = renamed
	}
	if b == nil || b.isBusy || slices.ContainsFunc(b.dependents, func(src *source) bool { return !a.mayRelyOn(src) }) {
		return nil
	}
	b.isBusy = true
	if b.length == 0 { // after a restart
		for _, src := range b.dependents {
			b.recordDelta(src)
		}
		b.partBytes = min(b.partBytes, b.sizeBytes)
	}
	return b
}

// mayRelyOn reports whether an unsettled file or part arrives as soon and as surely as the input must.
// The caller holds Station.mutex.
func (a *acceptance) mayRelyOn(src *source) bool {
	return (src.loss == nil || !src.ID.IsFile()) && src.LossTolerance >= a.LossTolerance &&
		slices.Index(prioritiesByRank, src.Priority) <= slices.Index(prioritiesByRank, a.Priority)
}

func (c *chain) recordDelta(src *source) {
	switch delta := src.secret.Delta; delta.Kind {
	case manifest.DeltaRefill:
		return
	case manifest.DeltaIncrement:
		c.headBytes = delta.KnownBytes - delta.CountReferencedBytes()
		c.partBytes += src.SizeBytes
	default:
		c.partBytes = 0
	}
	c.tip = src.ID
	c.length++
}

// issueBasisID requires s.mutex.
func (s *Station) issueBasisID() manifest.FileID {
	s.bases.createdCount++
	return manifest.FileID{Station: s.options.Self, Epoch: s.epoch, Sequence: manifest.FirstBasisSequence + s.bases.createdCount}
}

// createBasis returns an empty, claimed basis.
func (s *Station) createBasis(a *acceptance) *basis {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := &basis{id: s.issueBasisID(), pathKey: computePathKey(a.Path), isBusy: true}
	s.bases.byID[b.id], s.bases.idle[b] = b, true
	return b
}

// releaseBasis ends a claim. stored is the delta that it has produced, or nil.
func (s *Station) releaseBasis(b *basis, a *acceptance, stored *source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b.isBusy = false
	if stored == nil {
		return
	}
	b.recordDelta(stored)
	s.bases.unbindBasis(b)
	s.retireBasis(a.Path)
	s.bases.byPath[computePathKey(a.Path)] = b
	b.boundKey, b.inode = computePathKey(a.Path), vfs.GetStamp(a.info).Inode
	if b.inode != 0 {
		s.bases.byInode[b.inode] = b
	}
	b.expiresAt = time.Time{}
	if a.isIncrement || a.IsUnfinished {
		b.expiresAt = s.options.Now().Add(openBasisLifetime)
	}
}

// retireBasis notes that path no longer continues its basis. The caller holds s.mutex.
func (s *Station) retireBasis(path string) {
	if len(s.bases.byPath) == 0 {
		return
	}
	pathKey, expiresAt := computePathKey(path), s.options.Now().Add(replacedBasisLifetime)
	if b := s.bases.byPath[pathKey]; b != nil && b.expiresAt.After(expiresAt) {
		b.expiresAt = expiresAt
	}
	delete(s.bases.byPath, pathKey)
}

// unbindBasis keeps every later file from referring to b.
func (t *basisTable) unbindBasis(b *basis) {
	for _, pathKey := range []string{b.pathKey, b.boundKey} {
		if t.byPath[pathKey] == b {
			delete(t.byPath, pathKey)
		}
	}
	if t.byInode[b.inode] == b {
		delete(t.byInode, b.inode)
	}
}

// removeIdleBases deletes the bases that nothing depends on, once they have expired or if space is short.
func (s *Station) removeIdleBases(isSpaceShort bool) (freedBytes int64) {
	var paths []string
	now := s.options.Now()
	s.mutex.Lock()
	for b := range s.bases.idle {
		remainingTime := b.expiresAt.Sub(now)
		if b.isBusy || !isSpaceShort && remainingTime > 0 && remainingTime <= 2*openBasisLifetime {
			continue
		}
		s.bases.unbindBasis(b)
		delete(s.bases.idle, b)
		delete(s.bases.byID, b.id)
		freedBytes += b.sizeBytes
		if b.pathKey != "" {
			paths = append(paths, s.getBasisPath(b))
		}
	}
	s.bases.sizeBytes -= freedBytes
	s.mutex.Unlock()
	for _, path := range paths {
		if err := vfs.RemoveIfExists(s.options.FS, path); err != nil {
			s.options.Logger.Warn("an unused basis stays until the next start", "error", err)
		}
	}
	return freedBytes
}
