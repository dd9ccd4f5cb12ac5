package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/base/group"
	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// An import has importerCount requests under way, each for a batch of files that share their fsyncs.
const (
	importerCount       = 8
	maxImportBatchBytes = 32 << 20
)

var maxImportBatchCount = min(vfs.GetDescriptorShare(4*importerCount), 1024)

var errLacksChanges = errors.New("its change log does not reach back far enough")

// An importRun copies one export, and supplements it from others.
type importRun struct {
	*Mirror
	firstSource, from group.MemberID
	exportID          uint64
	need              copyNeed
	isSupplement      bool
	// digests is nil while the files of the content areas are not checked.
	digests digestSet
	// supplied has the hashName of each name in a content area that the first source has, or another has sent.
	supplied  map[uint64]bool
	heldMutex sync.Mutex // also guards takenEntries, and supplied during a supplement
	held      map[name]receivedFile
	// takenEntries has the files of the content areas that the first source has listed, and lacked at their request.
	takenEntries []*entry
	// unverified has the changed names that the first source lacks in a copy of everything. Their occupants may be current.
	unverified map[name]bool
	// listed has the names outside the content areas, if all of them are copied.
	listed map[name]bool
	// wasImported has the keys of the files that an interrupted copy or step has placed. Another program may have taken them since.
	wasImported map[uint64]bool
	// isOwnName has the names of those files, whose occupants are therefore the group's.
	isOwnName map[name]bool
	// changed has the directories to sync.
	changed    *step
	batchCount atomic.Uint64
	totalBytes atomic.Int64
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
	for _, peer := range peers { // A member that has lost its log may have applied anything that they have.
		minIndex = max(minIndex, peer.CompleteIndex)
	}
	slices.SortStableFunc(peers, func(a, b Peer) int { return compareBools(a.IsLeader, b.IsLeader) })
	if err := m.saveNeed(need, 0); err != nil {
		return err
	}
	// Only the changes say what has been removed, so a peer that has them is worth waiting for.
	var lacksChanges []Peer
	for _, peer := range peers {
		err := m.importFrom(ctx, peer.ID, minIndex)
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

// An exportHeader precedes the entries of an export.
type exportHeader struct {
	checkpoint
	// changeRecords are those of the change log after the requested index or floorIndex, whichever is higher.
	changeRecords [][]byte
}

// useExport makes from the source of copyEntries while use runs.
func (r *importRun) useExport(ctx context.Context, from group.MemberID, afterIndex, minIndex uint64, use func(entries *response, header exportHeader) error) error {
	request := append(wire.AppendUvarint(wire.AppendUvarint([]byte{requestExport}, afterIndex), minIndex), byte(r.need))
	return r.useResponse(ctx, from, request, func(entries *response) error {
		d := wire.NewDecoder(entries.readRecord())
		exportID, header := d.ReadUint64(), exportHeader{checkpoint: readCheckpoint(d)}
		if err := d.Finish(); err != nil {
			return err
		} else if afterIndex < header.floorIndex && (r.need < needsEverything || r.isSupplement) {
			return errLacksChanges
		}
		for record := entries.readRecord(); len(record) > 0; record = entries.readRecord() {
			header.changeRecords = append(header.changeRecords, record)
		}
		if r.from, r.exportID = from, exportID; entries.err != nil {
			return entries.err
		}
		return use(entries, header)
	})
}

func (m *Mirror) importFrom(ctx context.Context, from group.MemberID, minIndex uint64) error {
	own := m.getCheckpoint()
	afterIndex := own.index
	run, startTime := &importRun{
		Mirror: m, firstSource: from, need: own.need, listed: map[name]bool{}, isOwnName: map[name]bool{}, supplied: map[uint64]bool{}, held: map[name]receivedFile{}, changed: newStep(),
		unverified: map[name]bool{},
	}, time.Now()
	defer func() { run.removeTemporary(slices.Collect(maps.Values(run.held))...) }() // after a failure
	var imported exportHeader
	if err := run.loadPlaced(); err != nil {
		return err
	}
	err := run.useExport(ctx, from, afterIndex, minIndex, func(entries *response, header exportHeader) error {
		if imported = header; m.options.OnApply != nil {
			m.options.OnApply(imported.index, true)
		}
		m.options.Logger.Info("this member copies the files of another", "after_command", afterIndex, "command", imported.index, "is_everything", run.need == needsEverything)
		m.mutex.Lock()
		m.copiedCount = 0
		m.mutex.Unlock()
		if err := m.saveNeed(needsChanges, imported.index); err != nil {
			return err
		}
		removed, err := run.reviewOwnNames(header.changeRecords, own.need == needsEverything && own.attemptedIndex > 0)
		if err == nil {
			err = run.copyEntries(ctx, entries, run.noteEntry)
		}
		for _, e := range run.takenEntries { // Each has the same effect as if it had been taken before the export.
			if delete(run.supplied, hashName(e.name)); err == nil && e.command != (serial{}) {
				err = run.clearTakenName(e)
			}
		}
		for _, n := range removed {
			if err == nil && !run.supplied[hashName(n)] {
				err = run.copyOtherEntry(&entry{kind: entryRemoved, name: n})
			}
		}
		return err
	})
	if err == nil {
		err = run.supplementContent(ctx, afterIndex, imported.checkpoint)
	}
	if err != nil {
		return err
	}
	for _, area := range m.layout.Areas {
		if run.need >= needsState && !area.IsContent {
			err = cmp.Or(err, run.removeUnlisted(name(area.Name)))
		}
	}
	if err := cmp.Or(err, ctx.Err(), run.changed.syncAll(m.fs)); err != nil {
		return err
	}
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if imported.isImported = true; imported.floorIndex <= afterIndex { // The two change logs join.
		imported.floorIndex = own.floorIndex
	}
	if err := m.changes.compact(imported.checkpoint, imported.changeRecords...); err != nil {
		return err
	}
	if err := m.removeSources(imported.last); err != nil {
		m.options.Logger.Warn("cannot remove the files that this member has staged", "error", err)
	}
	m.setCheckpoint(imported.checkpoint)
	m.expireBlobsUpTo(imported.last)
	m.options.Logger.Info("this member has copied the files of another", "bytes", run.totalBytes.Load(), "duration_ms", time.Since(startTime).Milliseconds())
	return nil
}

// noteEntry selects every entry of the first source.
func (r *importRun) noteEntry(e *entry) bool {
	if r.layout.isContent(e.name) && e.kind != entryTaken {
		r.supplied[hashName(e.name)] = true
	} else if r.need >= needsState && e.kind >= entryDirectory {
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
	needsDigests := r.need == needsEverything && !r.isSupplement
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
		// The files of a batch share a sync, and an area outside the content may have other disks mounted in it.
		if len(batch) > 0 && batch[0].name.getParent() != e.name.getParent() && (!r.layout.isContent(batch[0].name) || !r.layout.isContent(e.name)) {
			startBatch()
		}
		if needsDigests && r.layout.isContent(e.name) {
			startBatch()
			copies.Wait()
			r.loadDigests()
			needsDigests = false
		}
		switch {
		case !isSelected(e):
		case e.kind == entryTaken:
			err = r.clearTakenName(e)
		case e.kind != entryFile:
			err = r.copyOtherEntry(e)
		case e.linked != "":
			links = append(links, e)
		case r.isImported(e):
			r.changed.addDirectories(filepath.Dir(r.layout.locate(e.name))) // A killed process may not have synced it.
			r.countCopied(1)
		default:
			batch, batchBytes = append(batch, e), batchBytes+e.sizeBytes-max(e.offset, 0)
		}
		if len(batch) >= maxImportBatchCount || batchBytes >= maxImportBatchBytes {
			startBatch()
		}
	}
	if err = cmp.Or(err, ctx.Err()); err == nil && entries.err == nil {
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

// clearTakenName is for a changed name whose file the first source lacks. It removes an older version, so that a supplement fills the name.
// A copied tree may already have the newest version, so a copy of everything lets the supplements compare the occupant first.
func (r *importRun) clearTakenName(e *entry) error {
	switch {
	case r.wasImported[e.computeKey()] || r.layout.findArea(e.name).HasUniqueNames: // It may have the only copy of that version.
		return nil
	case r.need == needsEverything:
		r.unverified[e.name] = true
		return nil
	}
	return r.copyOtherEntry(&entry{kind: entryRemoved, name: e.name})
}

// setOccupantAside is for a file that is probably an older version, which a later link or leader would take for the newest.
func (r *importRun) setOccupantAside(n name) error {
	r.placeMutex.Lock()
	defer r.placeMutex.Unlock()
	info, err := r.statName(n)
	if info != nil && info.Mode().IsRegular() {
		_, err = r.setAside(r.changed, r.layout.locate(n), n)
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
	case r.need == needsState && e.command == serial{} && info.Size() == e.sizeBytes: // It keeps its links in the content areas.
		request.digest, _ = hashPath(ctx, r.fs, r.layout.locate(e.name))
	// A file of another time is an earlier version, which may have a link in another area, unless it is a foreign copy without times.
	case r.layout.isContent(e.name) && info.Size() == e.sizeBytes && (info.ModTime().Equal(e.modTime) || r.need == needsEverything && !vfs.MayHaveOtherNames(info)):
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
	firstNumber := rand.Uint64()>>1/shardCycleLength*shardCycleLength + r.batchCount.Add(1)%shardCount*shardRunLength // Each batch has a shard of its own.
	files, received := make([]vfs.File, len(entries)), make([]receivedFile, len(entries))
	err := r.useResponse(ctx, r.from, encoded, func(source *response) (err error) {
		for index := 0; index < len(entries) && err == nil; index++ {
			isChecked, digest, observer := r.digests != nil && r.layout.isContent(entries[index].name), sha256.New(), io.Discard
			if isChecked {
				observer = digest
			}
			received[index] = receivedFile{entry: entries[index], number: firstNumber + uint64(index)*shardCycleLength}
			files[index], err = r.receiveFile(source, observer, &received[index], requests[index].offset)
			received[index].isRecorded = !isChecked || r.digests.contains(digest.Sum(nil))
		}
		if err == nil {
			source.readSize()
		}
		return err
	})
	received = slices.DeleteFunc(received, func(file receivedFile) bool { return file.temporaryPath == "" })
	if err = cmp.Or(err, syncAndClose(files)); err != nil {
		r.removeTemporary(received...)
		return err
	}
	return r.placeReceived(r.holdUnrecorded(received))
}

// receiveFile returns an unsynced file unless e needs none, and sets its temporaryPath unless it was changed in place.
// observer gets the bytes of a file with that path.
func (r *importRun) receiveFile(source *response, observer io.Writer, e *receivedFile, offset int64) (file vfs.File, err error) {
	sizeBytes, path := source.readSize(), r.layout.locate(e.name)
	if sizeBytes == sizeUnchanged { // An abandoned step may have renamed it, and not synced that.
		r.changed.addDirectories(filepath.Dir(path))
		if info, _ := r.statName(e.name); info != nil && !info.ModTime().Equal(e.modTime) {
			err = r.fs.Chtimes(path, e.modTime)
		}
		if isRefusal(err) {
			err = nil
		}
		if err == nil && !r.layout.isContent(e.name) {
			file, err = r.fs.OpenFile(path, os.O_RDONLY, 0)
		}
	}
	if sizeBytes == sizeUnchanged && source.err == nil && r.isSupplement && r.unverified[e.name] {
		r.heldMutex.Lock()
		r.supplied[hashName(e.name)] = true
		r.heldMutex.Unlock()
	}
	if sizeBytes == sizeAbsent && source.err == nil && !r.isSupplement && r.layout.isContent(e.name) {
		r.heldMutex.Lock()
		r.takenEntries = append(r.takenEntries, e.entry)
		r.heldMutex.Unlock()
	}
	if sizeBytes < 0 {
		return file, cmp.Or(source.err, err)
	}
	r.totalBytes.Add(max(sizeBytes-offset, 0))
	if e.offset >= 0 && !r.layout.isContent(e.name) { // It keeps its other names.
		if file, err = r.fs.OpenFile(path, os.O_RDWR|os.O_CREATE, e.mode); err != nil {
			return nil, err
		}
		r.changed.addDirectories(filepath.Dir(path))
		return file, cmp.Or(r.syncAncestors(e.name), receiveBytes(file, offset, source, sizeBytes-offset), file.Truncate(sizeBytes))
	}
	temporaryPath := r.layout.locateContent(serial{number: e.number}, importSuffix)
	if !r.layout.isContent(e.name) {
		temporaryPath = path + placingSuffix
		r.placeMutex.Lock()
		err = r.createDirectories(r.changed, e.name.getParent(), 0o700)
		r.placeMutex.Unlock()
	}
	if err == nil {
		file, err = r.writeFile(temporaryPath, io.TeeReader(source, observer), sizeBytes, e.mode, e.modTime)
	}
	if err != nil {
		return nil, fmt.Errorf("copy %s: %w", path, err)
	}
	e.temporaryPath = temporaryPath
	return file, nil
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
