package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"courier/internal/base/group"
	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// An import has importerCount requests under way, each for a batch of files that share their fsyncs.
const (
	importerCount       = 4
	maxImportBatchBytes = 32 << 20
)

var errLacksChanges = errors.New("its change log does not reach back far enough")

// An importRun copies one export, and supplements it from others.
type importRun struct {
	*Mirror
	firstSource, from          group.MemberID
	exportID                   uint64
	isEverything, isSupplement bool
	// digests is nil while the files of the content areas are not checked.
	digests digestSet
	// supplied has the hashName of each name that the first source has in a content area.
	supplied  map[uint64]bool
	heldMutex sync.Mutex
	held      map[name]heldFile
	// listed has the names outside the content areas, if everything is copied.
	listed map[name]bool
	// wasImported has the keys of the files that an interrupted copy has placed. Another program may have taken them since.
	wasImported map[uint64]bool
	// changed has the directories to sync.
	changed               *step
	tempCount, totalBytes atomic.Int64
}

// importState replaces the state by that of a peer which has at least the command minIndex. It prefers a follower, which
// is less busy, and from whose tree no uplink takes files.
func (m *Mirror) importState(ctx context.Context, need copyNeed, minIndex uint64) error {
	m.mutex.Lock()
	if minIndex = max(minIndex, m.applied.index, m.durable.attemptedIndex, FirstIndex); len(m.queue) > 0 { // A crash may have cut any of them.
		minIndex = max(minIndex, m.queue[len(m.queue)-1].Index)
	}
	m.mutex.Unlock()
	peers := slices.DeleteFunc(m.options.Peers.ListPeers(), func(p Peer) bool { return !p.IsSource })
	if len(peers) == 0 {
		return errNoSource
	}
	slices.SortStableFunc(peers, func(a, b Peer) int { return compareBools(a.IsLeader, b.IsLeader) })
	if err := m.saveNeed(need, 0); err != nil {
		return err
	}
	// Only the changes say what has been removed, so a peer that has them is worth waiting for.
	var lacksChanges []Peer
	for _, peer := range peers {
		err := m.importFrom(ctx, peer.ID, minIndex, m.getCheckpoint().need == needsEverything)
		if errors.Is(err, errLacksChanges) {
			lacksChanges = append(lacksChanges, peer)
		} else if !errors.Is(err, errNoSource) {
			return err
		}
		m.options.Logger.Debug("a member has not supplied its files", "member", peer.ID, "error", err)
	}
	if len(lacksChanges) < len(peers) {
		return errNoSource
	}
	return m.saveNeed(needsEverything, 0)
}

// useExport makes from the source of copyEntries while use runs.
func (r *importRun) useExport(ctx context.Context, from group.MemberID, afterIndex, minIndex uint64, use func(entries *response, c checkpoint) error) error {
	request := wire.AppendBool(wire.AppendUvarint(wire.AppendUvarint([]byte{requestExport}, afterIndex), minIndex), r.isEverything)
	return r.useResponse(ctx, from, request, func(entries *response) error {
		d := wire.NewDecoder(entries.readRecord())
		exportID, c, hasChanges := d.ReadUint64(), readCheckpoint(d), d.ReadBool()
		if err := d.Finish(); err != nil {
			return err
		} else if !hasChanges && (afterIndex > 0 || !r.isEverything) {
			return errLacksChanges
		}
		r.from, r.exportID = from, exportID
		return use(entries, c)
	})
}

func (m *Mirror) importFrom(ctx context.Context, from group.MemberID, minIndex uint64, isEverything bool) error {
	var afterIndex uint64
	if !isEverything {
		afterIndex = m.getCheckpoint().index
	}
	run, startTime := &importRun{
		Mirror: m, firstSource: from, isEverything: isEverything, listed: map[name]bool{}, supplied: map[uint64]bool{}, held: map[name]heldFile{}, changed: newStep(),
	}, time.Now()
	defer run.removeHeld()
	var imported checkpoint
	var err error
	if run.wasImported, err = m.changes.readImported(); err != nil {
		return err
	}
	err = run.useExport(ctx, from, afterIndex, minIndex, func(entries *response, c checkpoint) error {
		imported = c
		m.options.Logger.Info("this member copies the files of another", "after_command", afterIndex, "command", imported.index, "is_everything", isEverything)
		m.mutex.Lock()
		m.copiedCount = 0
		m.mutex.Unlock()
		if err := m.saveNeed(needsChanges, imported.index); err != nil {
			return err
		}
		return run.copyEntries(ctx, entries, run.noteEntry)
	})
	if err == nil {
		err = run.supplementContent(ctx, afterIndex, imported.index)
	}
	if err != nil {
		return err
	}
	for _, area := range m.layout.Areas {
		if run.isEverything && !area.IsContent {
			err = cmp.Or(err, run.removeUnlisted(name(area.Name)))
		}
	}
	if err := cmp.Or(err, run.changed.syncAll(m.fs)); err != nil {
		return err
	}
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	imported.floorIndex, imported.isImported = imported.index, true
	if err := m.changes.compact(imported); err != nil {
		return err
	}
	m.setCheckpoint(imported)
	m.options.Logger.Info("this member has copied the files of another", "bytes", run.totalBytes.Load(), "duration_ms", time.Since(startTime).Milliseconds())
	return nil
}

// noteEntry selects every entry of the first source.
func (r *importRun) noteEntry(e *entry) bool {
	if r.layout.isContent(e.name) && e.kind != entryAbsent {
		r.supplied[hashName(e.name)] = true
	} else if r.isEverything {
		r.listed[e.name] = true
	}
	return true
}

func (r *importRun) copyEntries(ctx context.Context, entries *response, isSelected func(*entry) bool) error {
	importers, ctx := errgroup.WithContext(ctx)
	importers.SetLimit(importerCount)
	var batch, links []*entry
	var batchBytes int64
	var copies sync.WaitGroup
	needsDigests := r.isEverything && !r.isSupplement
	startBatch := func() {
		if started := batch; len(started) > 0 {
			copies.Add(1)
			importers.Go(func() error {
				defer copies.Done()
				return r.copyFiles(ctx, started)
			})
		}
		batch, batchBytes = nil, 0
	}
	var err error
	for record := entries.readRecord(); len(record) > 0 && err == nil && ctx.Err() == nil; record = entries.readRecord() {
		var e *entry
		if e, err = r.layout.decodeEntry(record); err != nil {
			break
		}
		if needsDigests && r.layout.isContent(e.name) {
			startBatch()
			copies.Wait()
			r.loadDigests()
			needsDigests = false
		}
		switch {
		case !isSelected(e):
		case e.kind != entryFile:
			err = r.copyOtherEntry(e)
		case e.linked != "":
			links = append(links, e)
		case r.isImported(e):
			r.countCopied(1)
		default:
			batch, batchBytes = append(batch, e), batchBytes+e.sizeBytes-max(e.offset, 0)
		}
		if len(batch) >= 2*vfs.MaxConcurrentSyncs || batchBytes >= maxImportBatchBytes {
			startBatch()
		}
	}
	if err == nil && entries.err == nil {
		startBatch()
	}
	if err := cmp.Or(importers.Wait(), err, entries.err); err != nil {
		return err
	}
	for _, e := range links {
		if err := r.copyLink(e); err != nil && !isRefusal(err) {
			return err
		}
	}
	return nil
}

func (e *entry) computeKey() uint64 {
	return xxhash.Sum64(wire.AppendUvarint(wire.AppendTime(wire.AppendSize([]byte(e.name), e.sizeBytes), e.modTime), e.index))
}

func (r *importRun) isImported(e *entry) bool {
	return r.layout.isContent(e.name) && r.wasImported[e.computeKey()] && (e.index > 0 || r.isTaken(e))
}

// isTaken lets a copy of everything, which knows no commands, still compare the bytes of the files that it has placed.
func (r *importRun) isTaken(e *entry) bool {
	info, err := r.statName(e.name)
	return info == nil && err == nil
}

func (r *importRun) countCopied(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.copiedCount += int64(count)
}

func (r *importRun) copyOtherEntry(e *entry) (err error) {
	r.placeMutex.Lock()
	defer r.placeMutex.Unlock()
	if e.kind == entryDirectory {
		err = r.createDirectories(r.changed, e.name, e.mode)
	} else {
		r.changed.addDirectories(filepath.Dir(r.layout.locate(e.name)))
		err = r.removeName(e.name)
	}
	if isRefusal(err) {
		return nil
	}
	return err
}

func (r *importRun) copyLink(e *entry) error {
	target, err := r.fs.Stat(r.layout.locate(e.linked))
	if err != nil {
		return err
	}
	if occupant, err := r.fs.Lstat(r.layout.locate(e.name)); err == nil && vfs.IsSameFile(target, occupant) {
		return nil
	}
	return r.linkFile(r.changed, r.layout.locate(e.linked), e.name, e.mode)
}

// planRequest asks for no more of e than this member may lack.
func (r *importRun) planRequest(ctx context.Context, e *entry) fileRequest {
	request := fileRequest{name: e.name}
	info, _ := r.statName(e.name)
	switch {
	case info == nil || !info.Mode().IsRegular():
	case e.offset > 0 && info.Size() >= e.offset && !r.layout.isContent(e.name):
		request.offset = e.offset
	// Among the changes, a file of another time is an earlier version, which may have a link in another area.
	case r.layout.isContent(e.name) && info.Size() == e.sizeBytes && (r.isEverything || info.ModTime().Equal(e.modTime)):
		request.digest, _ = hashPath(ctx, r.fs, r.layout.locate(e.name)) // An unreadable file is replaced.
	}
	return request
}

func (r *importRun) copyFiles(ctx context.Context, entries []*entry) error {
	requests := make([]fileRequest, len(entries))
	for index, e := range entries {
		requests[index] = r.planRequest(ctx, e)
	}
	encoded := wire.AppendList(wire.AppendUint64([]byte{requestExportedFiles}, r.exportID), requests, func(b []byte, request fileRequest) []byte {
		return wire.AppendBytes(wire.AppendSize(wire.AppendBytes(b, request.name), request.offset), request.digest)
	})
	files, temporaryPaths := make([]vfs.File, len(entries)), make([]string, len(entries))
	isRecorded := make([]bool, len(entries))
	err := r.useResponse(ctx, r.from, encoded, func(source *response) (err error) {
		for index := 0; index < len(entries) && err == nil; index++ {
			isChecked, digest, observer := r.digests != nil && r.layout.isContent(entries[index].name), sha256.New(), io.Discard
			if isChecked {
				observer = digest
			}
			files[index], temporaryPaths[index], err = r.receiveFile(source, observer, entries[index], requests[index].offset)
			isRecorded[index] = !isChecked || r.digests.contains(digest.Sum(nil))
		}
		if err == nil {
			source.readSize()
		}
		return err
	})
	err = cmp.Or(err, syncAndClose(files))
	var keys []uint64
	placed := newStep()
	for index, e := range entries {
		path, isPlaced := temporaryPaths[index], true
		if path != "" && err == nil {
			isPlaced, err = r.settleFile(placed, heldFile{e, path}, isRecorded[index])
		}
		if path != "" && err != nil {
			_ = r.fs.Remove(path) // The next start removes what is left.
		} else if err == nil && isPlaced && r.layout.isContent(e.name) {
			keys = append(keys, e.computeKey())
		}
	}
	return cmp.Or(err, r.savePlaced(placed, keys))
}

func (r *importRun) savePlaced(placed *step, keys []uint64) error {
	r.countCopied(len(keys))
	if err := placed.syncAll(r.fs); err != nil || len(keys) == 0 {
		return err
	}
	return r.changes.saveImported(keys)
}

// receiveFile returns an unsynced file unless e needs none, and its path unless it was changed in place.
// observer gets the bytes of a file with a path.
func (r *importRun) receiveFile(source *response, observer io.Writer, e *entry, offset int64) (file vfs.File, temporaryPath string, err error) {
	sizeBytes, path := source.readSize(), r.layout.locate(e.name)
	if sizeBytes == sizeUnchanged { // An abandoned step may have renamed it, and not synced that.
		r.changed.addDirectories(filepath.Dir(path))
		if info, _ := r.statName(e.name); info != nil && !info.ModTime().Equal(e.modTime) {
			err = r.fs.Chtimes(path, e.modTime)
		}
		if isRefusal(err) {
			err = nil
		}
	}
	if sizeBytes < 0 {
		return nil, "", cmp.Or(source.err, err)
	}
	r.totalBytes.Add(max(sizeBytes-offset, 0))
	if e.offset >= 0 && !r.layout.isContent(e.name) { // It keeps its other names.
		if file, err = r.fs.OpenFile(path, os.O_RDWR|os.O_CREATE, e.mode); err != nil {
			return nil, "", err
		}
		r.changed.addDirectories(filepath.Dir(path))
		return file, "", cmp.Or(r.syncAncestors(e.name), receiveBytes(file, offset, source, sizeBytes-offset), file.Truncate(sizeBytes))
	}
	if temporaryPath = r.layout.locateContent(serial{rand.Uint64(), uint64(r.tempCount.Add(1))}, exportSuffix); !r.layout.isContent(e.name) {
		temporaryPath = path + placingSuffix
		r.placeMutex.Lock()
		err = r.createDirectories(r.changed, e.name.getParent(), 0o700)
		r.placeMutex.Unlock()
	}
	if err == nil {
		file, err = r.writeFile(temporaryPath, io.TeeReader(source, observer), sizeBytes, e.mode, e.modTime)
	}
	if err != nil {
		return nil, "", fmt.Errorf("copy %s: %w", path, err)
	}
	return file, temporaryPath, nil
}

// placeImported replaces a file of a content area only if the group has put it there.
func (r *importRun) placeImported(placed *step, temporaryPath string, e *entry) error {
	err := r.placeFile(placed, temporaryPath, e.name, e.mode, e.offset != offsetCreated || !r.layout.isContent(e.name))
	if isRefusal(err) {
		_, err = r.setAside(placed, temporaryPath, e.name)
	}
	return err
}

// removeUnlisted keeps the directories, which may have local files.
func (r *importRun) removeUnlisted(n name) error {
	info, err := r.statName(n)
	if err != nil || info == nil {
		return err
	}
	if !r.listed[n] && r.layout.mayBeForeign(n) {
		return nil
	} else if !info.IsDir() && !r.listed[n] {
		r.changed.addDirectories(filepath.Dir(r.layout.locate(n)))
		return r.removeName(n)
	} else if !info.IsDir() {
		return nil
	}
	if _, err := r.fs.ReadDir(r.layout.locate(n)); err == nil { // An abandoned step may have removed a file, and not synced that.
		r.changed.addDirectories(r.layout.locate(n))
	}
	children, err := r.listChildren(n)
	for _, child := range children {
		err = cmp.Or(err, r.removeUnlisted(child))
	}
	return err
}
