package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

// maxExportDelay is how long an export waits for the commands that its receiver knows of.
const maxExportDelay = 2 * time.Second

// An export shows the names of the directories as they were at one checkpoint, while later commands are applied. Only
// writes to a file show through, and the receiver repeats those.
type export struct {
	*Mirror
	id uint64
	// changes has the names that have changed since the receiver's checkpoint, as far as they are known. need says which others are exported.
	changes map[name]mergedChange
	need    copyNeed
	abort   context.CancelFunc

	preservedMutex sync.RWMutex // held for reading while a name is looked up
	preserved      map[name]map[string]*preservedName
	linkCount      uint64
}

// A mergedChange has the last command of a name and its lowest offset, or offsetCreated if that was its first change.
type mergedChange struct {
	command   serial
	offset    int64
	isRemoved bool
}

// A preservedName is what a name referred to before its first change. A file has a link, or is open if it is on another disk.
type preservedName struct {
	info     fs.FileInfo // nil if it was absent
	linkPath string
	file     vfs.File
}

type entryKind uint8

const (
	// entryRemoved is a name that a command has removed, and entryTaken one that another program has.
	entryRemoved entryKind = iota
	entryTaken
	entryDirectory
	entryFile
)

// An entry describes one name of an export.
type entry struct {
	kind              entryKind
	name              name
	offset, sizeBytes int64
	mode              fs.FileMode
	modTime           time.Time
	// linked, unless empty, is a name outside the content areas that refers to the same file.
	linked name
	// command is the last that has changed the name, or zero if that is unknown.
	command serial
}

func (e *entry) encode() []byte {
	b := wire.AppendSize(wire.AppendVarint(wire.AppendBytes([]byte{byte(e.kind)}, e.name), e.offset), e.sizeBytes)
	return appendSerial(wire.AppendBytes(wire.AppendTime(wire.AppendUvarint(b, e.mode), e.modTime), e.linked), e.command)
}

func (l *Layout) decodeEntry(record []byte) (*entry, error) {
	d := wire.NewDecoder(record)
	e := &entry{
		entryKind(d.ReadBounded(uint64(entryFile))), l.readName(d), d.ReadVarint(), d.ReadSize(), fs.FileMode(d.ReadBounded(uint64(fs.ModePerm))), d.ReadTime(),
		name(d.ReadString()), readSerial(d),
	}
	if e.linked != "" && l.findArea(e.linked) == nil {
		d.Failf("%q is in no replicated directory", e.linked)
	}
	return e, d.Finish()
}

// serveExport writes the export's ID and checkpoint, and then the records of its change log and its entries, each followed by an
// empty record. The export lasts until ctx ends.
func (m *Mirror) serveExport(ctx context.Context, d *wire.Decoder, w *responseWriter) error {
	afterIndex, minIndex, need := d.ReadUvarint(), d.ReadUvarint(), copyNeed(d.ReadBounded(uint64(needsEverything)))
	if err := d.Finish(); err != nil {
		return err
	}
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	e := &export{Mirror: m, id: rand.Uint64(), need: need, abort: abort, preserved: map[name]map[string]*preservedName{}}
	for end := time.Now().Add(maxExportDelay); m.getAppliedIndex() < minIndex && time.Now().Before(end) && ctx.Err() == nil; {
		time.Sleep(checkpointInterval / 10)
	}
	c, err := e.start(minIndex)
	if err != nil {
		return err
	}
	defer e.finish()
	records, err := e.readChanges(afterIndex, &c)
	if err != nil {
		return err
	}
	for _, record := range slices.Concat([][]byte{appendCheckpoint(wire.AppendUint64(nil, e.id), c)}, records, [][]byte{nil}) {
		if err := w.writeRecord(record); err != nil {
			return err
		}
	}
	err = e.listEntries(ctx, func(next *entry) error { return cmp.Or(ctx.Err(), w.writeRecord(next.encode())) })
	if err != nil {
		return err
	}
	if err := cmp.Or(ctx.Err(), w.writeRecord(nil), w.Flush(), w.flushOutput()); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func (e *export) start(minIndex uint64) (checkpoint, error) {
	e.applyMutex.Lock()
	defer e.applyMutex.Unlock()
	if err := e.finishStep(); err != nil {
		return checkpoint{}, err
	}
	c := e.getCheckpoint()
	if progress := e.GetProgress(); c.index < minIndex || progress.IsCopying || progress.Err != nil {
		return c, fmt.Errorf("this member has command %d, expected an intact state with command %d", progress.CompleteIndex, minIndex)
	}
	e.exports[e.id] = e
	return c, nil
}

func (e *export) finish() {
	e.applyMutex.Lock()
	delete(e.exports, e.id)
	e.applyMutex.Unlock()
	e.preservedMutex.Lock()
	defer e.preservedMutex.Unlock()
	for _, children := range e.preserved {
		for _, p := range children {
			if p.file != nil {
				_ = p.file.Close()
			} else if p.linkPath != "" {
				_ = e.fs.Remove(p.linkPath) // The next start removes what is left.
			}
		}
	}
	e.preserved = nil
}

// abortExports precedes a change that no export can hide. It requires applyMutex.
func (m *Mirror) abortExports() {
	for _, e := range m.exports {
		e.abort()
	}
	clear(m.exports)
}

// readChanges returns the records of the changes after afterIndex up to c, whose floor it updates. With 0 the receiver
// may have any later file, so no name counts as changed.
func (e *export) readChanges(afterIndex uint64, c *checkpoint) (records [][]byte, err error) {
	e.changes = map[name]mergedChange{}
	err = e.Mirror.changes.scanChanges(max(afterIndex, c.floorIndex), func(_ []byte, changes []change) error {
		if changes = slices.DeleteFunc(changes, func(next change) bool { return next.index <= afterIndex || next.index > c.index }); len(changes) > 0 {
			records = append(records, encodeChanges(changes))
		}
		for _, next := range changes {
			merged := mergedChange{next.command, max(next.offset, offsetReplaced), next.offset == offsetRemoved}
			if earlier, isKnown := e.changes[next.name]; isKnown {
				merged.offset = min(earlier.offset, merged.offset)
			} else if next.offset == offsetCreated {
				merged.offset = offsetCreated
			}
			if afterIndex > 0 {
				e.changes[next.name] = merged
			}
		}
		return nil
	})
	e.applyMutex.Lock()
	defer e.applyMutex.Unlock()
	c.floorIndex = min(e.getCheckpoint().floorIndex, c.index) // The change log may have dropped some meanwhile.
	return records, err
}

func (e *export) findPreserved(n name) *preservedName {
	return e.preserved[n.getParent()][filepath.Base(string(n))]
}

// preserve precedes each change of n.
func (e *export) preserve(n name) {
	e.preservedMutex.Lock()
	defer e.preservedMutex.Unlock()
	if e.findPreserved(n) != nil {
		return
	}
	p := &preservedName{}
	info, err := e.statName(n)
	if p.info = info; info != nil && info.Mode().IsRegular() {
		e.linkCount++
		p.linkPath = e.layout.locateContent(serial{e.id, e.linkCount}, exportSuffix)
		if e.fs.Link(e.layout.locate(n), p.linkPath) != nil {
			p.file, err = e.fs.OpenFile(e.layout.locate(n), os.O_RDONLY, 0)
		}
	}
	if err != nil {
		e.abort()
	}
	if e.preserved[n.getParent()] == nil {
		e.preserved[n.getParent()] = map[string]*preservedName{}
	}
	e.preserved[n.getParent()][filepath.Base(string(n))] = p
}

// statName returns nil for an absent name. Only in a content area is a symbolic link not followed.
func (m *Mirror) statName(n name) (fs.FileInfo, error) {
	stat := m.fs.Stat
	if m.layout.isContent(n) && !n.isRoot() {
		stat = m.fs.Lstat
	}
	info, err := stat(m.layout.locate(n))
	if isRefusal(err) {
		return nil, m.checkMounted(n)
	}
	return info, err
}

func (e *export) lookUp(n name) (fs.FileInfo, error) {
	e.preservedMutex.RLock()
	defer e.preservedMutex.RUnlock()
	if p := e.findPreserved(n); p != nil {
		return p.info, nil
	}
	return e.statName(n)
}

// listChildren returns the replicated names in a directory, in order.
func (m *Mirror) listChildren(n name) ([]name, error) {
	path := m.layout.locate(n)
	entries, err := m.fs.ReadDir(path)
	var children []name
	for _, entry := range entries {
		if child := n + "/" + name(entry.Name()); m.layout.findName(path+"/"+entry.Name()) == child {
			children = append(children, child)
		}
	}
	if errors.Is(err, fs.ErrPermission) && (m.layout.mayBeForeign(n) || filepath.Base(path) == "lost+found") {
		return nil, nil
	}
	return children, ignoreAbsent(err)
}

func (e *export) walk(n name, visit func(name, fs.FileInfo) error) error {
	info, err := e.lookUp(n)
	if err != nil || info == nil {
		return err
	}
	if err := visit(n, info); err != nil || !info.IsDir() {
		return err
	}
	children, err := e.listChildren(n)
	e.preservedMutex.RLock()
	for base := range e.preserved[n] {
		children = append(children, n+"/"+name(base))
	}
	e.preservedMutex.RUnlock()
	slices.Sort(children)
	for _, child := range slices.Compact(children) {
		if err == nil {
			err = e.walk(child, visit)
		}
	}
	return err
}

// listEntries visits the absent names with the children first, and then the others by area with the parents first. The
// changed names that another program has taken meanwhile come last.
func (e *export) listEntries(ctx context.Context, visit func(*entry) error) error {
	type linkTarget struct {
		info fs.FileInfo
		name name
	}
	targetsByInode := map[uint64]linkTarget{}
	describe := func(n name, info fs.FileInfo) *entry {
		next := &entry{kind: entryFile, name: n, offset: offsetCreated, sizeBytes: info.Size(), mode: info.Mode().Perm(), modTime: info.ModTime()}
		c, isChanged := e.changes[n]
		if next.command = c.command; isChanged && e.need == needsState {
			next.offset = min(c.offset, 0)
		} else if isChanged && e.need == needsChanges {
			next.offset = c.offset
		}
		if target := targetsByInode[vfs.GetStamp(info).Inode]; info.IsDir() {
			next.kind = entryDirectory
		} else if target.info != nil && e.layout.findArea(n).HasStateLinks && vfs.IsSameFile(info, target.info) {
			next.linked = target.name
		}
		return next
	}
	isExported := func(info fs.FileInfo) bool { return info != nil && (info.IsDir() || info.Mode().IsRegular()) }
	changed := slices.Sorted(maps.Keys(e.changes))
	isVisited := make(map[name]bool, len(changed))
	visitAbsent := func() error {
		for _, n := range slices.Backward(changed) {
			if isVisited[n] {
				continue
			} else if info, err := e.lookUp(n); err != nil {
				return err
			} else if !isExported(info) {
				absent := &entry{kind: entryTaken, name: n, command: e.changes[n].command}
				if isVisited[n] = true; e.changes[n].isRemoved || !e.layout.isContent(n) {
					absent.kind = entryRemoved
				}
				if err := visit(absent); err != nil {
					return err
				}
			}
		}
		return nil
	}
	if err := visitAbsent(); err != nil {
		return err
	}
	for _, area := range e.layout.Areas {
		isWhole := e.need == needsEverything || e.need == needsState && !area.IsContent
		visitName := func(n name, info fs.FileInfo) error {
			if !area.IsContent && info.Mode().IsRegular() && vfs.MayHaveOtherNames(info) {
				targetsByInode[vfs.GetStamp(info).Inode] = linkTarget{info, n}
			}
			if _, isChanged := e.changes[n]; isExported(info) && (isChanged || isWhole) {
				if isChanged {
					isVisited[n] = true
				}
				return visit(describe(n, info))
			}
			return ctx.Err()
		}
		if isWhole || !area.IsContent {
			if err := e.walk(name(area.Name), visitName); err != nil {
				return err
			}
			continue
		}
		for _, n := range changed {
			if !isInside(area.Name, string(n)) {
				continue
			}
			info, err := e.lookUp(n)
			if err == nil && info != nil {
				err = visitName(n, info)
			}
			if err != nil {
				return err
			}
		}
	}
	return visitAbsent()
}

// The sizes that stand for a file in the answer to requestExportedFiles.
const (
	sizeAbsent    = -1
	sizeUnchanged = -2
)

// A fileRequest asks for the bytes of a name from offset on, unless it has the SHA-256 digest.
type fileRequest struct {
	name   name
	offset int64
	digest []byte
}

func (m *Mirror) serveExportedFiles(ctx context.Context, d *wire.Decoder, w *responseWriter) error {
	id := d.ReadUint64()
	requests := wire.ReadList(d, func(d *wire.Decoder) fileRequest {
		return fileRequest{m.layout.readName(d), d.ReadSize(), d.ReadBytes()}
	})
	findExport := func() (*export, error) {
		m.applyMutex.Lock()
		defer m.applyMutex.Unlock()
		if e := m.exports[id]; e != nil {
			return e, nil
		}
		return nil, errors.New("the export has ended")
	}
	e, err := findExport()
	if err := cmp.Or(d.Finish(), err); err != nil {
		return err
	}
	for _, request := range requests {
		if err := e.writeExportedFile(ctx, request, w); err != nil {
			return err
		}
	}
	if _, err := findExport(); err != nil {
		return err
	}
	return w.writeSize(0) // It confirms that all of them were of the export.
}

func (e *export) writeExportedFile(ctx context.Context, request fileRequest, w *responseWriter) error {
	file, isOwned, err := e.openName(request.name)
	if e.layout.mayBeForeign(request.name) && (isRefusal(err) || errors.Is(err, fs.ErrPermission)) {
		return w.writeSize(sizeAbsent)
	} else if err != nil {
		return err
	}
	if isOwned {
		defer file.Close()
	}
	if len(request.digest) > 0 {
		if digest, err := hashFile(ctx, file); err != nil {
			return err
		} else if bytes.Equal(digest, request.digest) {
			return w.writeSize(sizeUnchanged)
		}
	}
	return w.writeFile(file, request.offset)
}

func (e *export) openName(n name) (file vfs.File, isOwned bool, err error) {
	e.preservedMutex.RLock()
	defer e.preservedMutex.RUnlock()
	path := e.layout.locate(n)
	if p := e.findPreserved(n); p != nil && p.file != nil {
		return p.file, false, nil
	} else if p != nil {
		path = p.linkPath
	} else if info, err := e.statName(n); err == nil && (info == nil || !info.Mode().IsRegular()) {
		return nil, false, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	file, err = e.fs.OpenFile(path, os.O_RDONLY, 0)
	return file, true, err
}

func hashPath(ctx context.Context, fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return hashFile(ctx, file)
}

func hashFile(ctx context.Context, file vfs.File) ([]byte, error) {
	digest, chunk := sha256.New(), make([]byte, streamBufferBytes)
	for offset := int64(0); ctx.Err() == nil; offset += int64(len(chunk)) {
		readBytes, err := file.ReadAt(chunk, offset)
		if digest.Write(chunk[:readBytes]); errors.Is(err, io.EOF) {
			return digest.Sum(nil), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}
