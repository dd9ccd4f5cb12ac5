package mirror

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// An import places each file of a content area once, although other programs take files and a crash repeats the import. It
// records a placement before the rename of a temporary file, whose absence then says that the rename has happened.

// A receivedFile is synced, and has yet to get its name.
type receivedFile struct {
	*entry
	// number is a part of temporaryPath in a content area.
	number        uint64
	temporaryPath string
	// isRecorded reports that the history has its digest, or that it was not checked.
	isRecorded bool
}

// loadPlaced fills wasImported, and removes the temporary files of earlier imports.
func (r *importRun) loadPlaced() error {
	keys, err := r.changes.readPlacements()
	if err != nil {
		return err
	}
	paths, err := listContents(r.fs, r.layout)
	var cancelled []placement
	var remaining []receivedFile
	for _, fileName := range slices.Sorted(maps.Keys(paths)) {
		var number uint64
		if _, err := fmt.Sscanf(fileName, "0-%d", &number); err == nil && strings.HasSuffix(fileName, importSuffix) {
			if remaining = append(remaining, receivedFile{temporaryPath: paths[fileName]}); keys[number] != 0 {
				cancelled, keys[number] = append(cancelled, placement{number: number}), 0
			}
		}
	}
	if err := cmp.Or(err, r.changes.savePlacements(cancelled)); err != nil {
		return err
	}
	r.removeTemporary(remaining...)
	r.wasImported = map[uint64]bool{}
	for _, key := range keys {
		r.wasImported[key] = true
	}
	r.listDelivered()
	return nil
}

// listDelivered adds to wasImported the files that commands after the checkpoint have delivered.
func (r *importRun) listDelivered() {
	for _, s := range r.listUndurableSegments() {
		if !s.isStaged.Load() {
			continue
		}
		encoded, _ := r.readSegment(s.id) // The files of a damaged one are placed again.
		operations, _ := r.layout.decodeOperations(encoded)
		for _, o := range operations {
			if _, err := r.fs.Lstat(r.layout.locateStaged(o, r.getSources(s.id))); r.layout.isDelivery(o) && isAbsent(err) {
				r.wasImported[(&entry{name: o.name, command: s.id}).computeKey()] = true
				r.changed.addDirectories(filepath.Dir(r.layout.locate(o.name)))
			}
		}
	}
}

// reviewOwnNames fills isOwnName from the records of an export's changes. isResumed reports an earlier attempt at a copy of
// everything, which knew no commands. What that has placed, and the group has removed since, is in no entry of the export,
// so it returns those names, the children first.
func (r *importRun) reviewOwnNames(changeRecords [][]byte, isResumed bool) (removed []name, err error) {
	isRemoved := map[name]bool{}
	for _, record := range changeRecords {
		changes, err := decodeChanges(record)
		if err != nil {
			return nil, err
		}
		for _, c := range changes {
			area := r.layout.findArea(c.name)
			if area == nil || !area.IsContent {
				continue
			}
			if r.wasImported[(&entry{name: c.name, command: c.command}).computeKey()] || isResumed && r.hasImportedOccupant(c.name) {
				r.isOwnName[c.name] = true
			}
			if isResumed && (r.isOwnName[c.name] || area.HasStateLinks) {
				isRemoved[c.name] = c.offset == offsetRemoved
			}
		}
	}
	for _, n := range slices.Backward(slices.Sorted(maps.Keys(isRemoved))) {
		if isRemoved[n] {
			removed = append(removed, n)
		}
	}
	return removed, nil
}

// hasImportedOccupant reports whether n has a file that an import has placed without knowing its command.
func (r *importRun) hasImportedOccupant(n name) bool {
	info, _ := r.statName(n)
	return info != nil && r.wasImported[(&entry{name: n, sizeBytes: info.Size(), modTime: info.ModTime()}).computeKey()]
}

func (e *entry) computeKey() uint64 {
	if e.command != (serial{}) {
		return xxhash.Sum64(appendSerial([]byte(e.name), e.command))
	}
	return xxhash.Sum64(wire.AppendTime(wire.AppendSize([]byte(e.name), e.sizeBytes), e.modTime))
}

func (r *importRun) isImported(e *entry) bool {
	return r.layout.isContent(e.name) && r.wasImported[e.computeKey()] && (e.command != serial{} || r.isTaken(e))
}

// isTaken lets a copy of everything, which knows no commands, still compare the bytes of the files that it has placed.
func (r *importRun) isTaken(e *entry) bool {
	info, err := r.statName(e.name)
	return info == nil && err == nil
}

func (r *importRun) removeTemporary(files ...receivedFile) {
	for _, file := range files {
		_ = r.fs.Remove(file.temporaryPath) // The next import or start removes what is left.
	}
}

// placeReceived leaves the sync of the directories to the end of the import.
func (r *importRun) placeReceived(files []receivedFile) error {
	var placements []placement
	var names []name
	var shards []string
	for _, file := range files {
		if names = append(names, file.name); r.layout.isContent(file.name) {
			placements, shards = append(placements, placement{file.number, file.computeKey()}), append(shards, filepath.Dir(file.temporaryPath))
		}
	}
	if err := cmp.Or(syncDirectories(r.fs, shards), r.syncAncestors(names...)); err != nil {
		r.removeTemporary(files...)
		return err
	} else if err := r.changes.savePlacements(placements); err != nil {
		return err
	}
	for len(files) > 0 {
		var err error
		area := r.layout.findArea(files[0].name)
		vfs.ShareParents(r.getTree(files[0].name), func(tree vfs.Tree) {
			for ; err == nil && len(files) > 0 && r.layout.findArea(files[0].name) == area; files = files[1:] {
				err = r.placeImported(tree, files[0])
			}
		})
		if err != nil {
			return err
		}
	}
	r.countCopied(len(placements))
	return nil
}

// placeImported replaces a file of a content area only if the group has put it there.
func (r *importRun) placeImported(tree vfs.Tree, file receivedFile) error {
	path, mayReplace := r.layout.locate(file.name), file.offset != offsetCreated || r.isOwnName[file.name] || !r.layout.isContent(file.name)
	r.changed.addDirectories(filepath.Dir(path))
	r.placeMutex.RLock()
	err := renameInTree(tree, file.temporaryPath, path, mayReplace)
	if r.placeMutex.RUnlock(); isRefusal(err) {
		err = r.placeFile(r.changed, file.temporaryPath, file.name, file.mode, mayReplace)
	}
	if isRefusal(err) {
		_, err = r.setAside(r.changed, file.temporaryPath, file.name)
	}
	return err
}
