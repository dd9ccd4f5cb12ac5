package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// renamerCount goroutines rename the deliveries of a command. The kernel renames one at a time, but looks up their paths in parallel.
const (
	renamerCount    = 2
	filesPerRenamer = 64
)

// errLostFile reports that a member lacks a file which only this package should have changed.
var errLostFile = errors.New("a replicated file is missing")

// isRefusal reports an error that depends on the names in a directory, and that no retry can cure.
func isRefusal(err error) bool {
	return slices.ContainsFunc([]error{
		fs.ErrNotExist, fs.ErrExist, syscall.ENOTEMPTY, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ,
		errors.ErrUnsupported,
	}, func(target error) bool { return errors.Is(err, target) })
}

// applyOperations returns the refusal of each operation, and fails on any other error. sources is that of a segment. It requires applyMutex.
func (m *Mirror) applyOperations(index uint64, id serial, operations []*operation, sources map[serial]string) (refusals []error, deliveryCount int64, err error) {
	if m.step.startedAt.IsZero() {
		m.step.startedAt = time.Now()
	}
	m.step.index, m.step.command, refusals = index, id, make([]error, len(operations))
	var deliveries []int
	var destinations []name
	for position, o := range operations {
		m.step.touched.add(m.layout, o)
		if m.layout.isDelivery(o) {
			deliveries, destinations = append(deliveries, position), append(destinations, o.name)
		} else if refusals[position] = m.applyOperation(o); refusals[position] != nil && !isRefusal(refusals[position]) {
			return nil, 0, refusals[position]
		}
	}
	if len(deliveries) == 0 {
		return refusals, 0, nil
	}
	// An absent staged file counts as delivered, which a missing disk must not suggest.
	_, err = m.fs.Stat(m.layout.getContentDirectory())
	if err := cmp.Or(err, m.syncAncestors(destinations...)); err != nil {
		return nil, 0, err
	}
	err = cmp.Or(concurrency.RunEach(renamerCount, slices.Collect(slices.Chunk(deliveries, filesPerRenamer)), func(run []int) (err error) {
		area := m.layout.findArea(operations[run[0]].name)
		vfs.ShareParents(m.fs.Confine(area.Path), func(shared vfs.Tree) {
			for _, position := range run {
				o, tree := operations[position], shared
				if m.layout.findArea(o.name) != area {
					tree = m.getTree(o.name)
				}
				if refusals[position] = m.applyDelivery(o, m.layout.locateStaged(o, sources), tree); !isRefusal(refusals[position]) {
					err = cmp.Or(err, refusals[position])
				}
			}
		})
		return err
	})...)
	return refusals, int64(len(deliveries)), err
}

func (m *Mirror) applyOperation(o *operation) error {
	path := m.layout.locate(o.name)
	switch o.kind {
	case kindWrite, kindTruncate, kindPunchHole:
		return m.changeBytes(o)
	case kindSetMode:
		return ignoreUnsupportedMode(m.fs.Chmod(path, o.mode))
	case kindSetTime:
		return m.fs.Chtimes(path, o.modTime)
	case kindMakeDirectory:
		if info, err := m.fs.Lstat(path); err == nil && info.IsDir() { // The leader has made its own.
			m.recordName(o.name, offsetCreated)
			return nil
		}
		m.prepareChange(o.name, offsetCreated)
		return m.createDirectories(m.step, o.name, o.mode)
	case kindPut:
		m.prepareChange(o.name, offsetReplaced)
		return m.putStateFile(o)
	case kindDiscard:
		if info, err := m.fs.Lstat(path); err == nil && (!info.Mode().IsRegular() || info.Size() != o.sizeBytes) {
			return nil
		}
		fallthrough
	case kindRemove:
		m.prepareChange(o.name, offsetRemoved)
		return m.removeName(o.name)
	default:
		return m.copyName(o)
	}
}

func ignoreUnsupportedMode(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (m *Mirror) recordName(n name, offset int64) {
	m.step.addChange(n, offset)
	m.step.addDirectories(filepath.Dir(m.layout.locate(n)))
}

// prepareChange precedes every change of what n refers to.
func (m *Mirror) prepareChange(n name, offset int64) {
	m.recordName(n, offset)
	for _, e := range m.exports {
		e.preserve(n)
	}
}

func (m *Mirror) changeBytes(o *operation) (err error) {
	file := m.step.files[o.name]
	if file == nil {
		if file, err = m.fs.OpenFile(m.layout.locate(o.name), os.O_RDWR, 0); isAbsent(err) && !m.layout.isContent(o.name) {
			return cmp.Or(m.checkMounted(o.name), fmt.Errorf("%w: %s", errLostFile, m.layout.locate(o.name)))
		} else if err != nil {
			return err
		}
		m.step.files[o.name] = file
	}
	m.step.addChange(o.name, o.offset)
	switch o.kind {
	case kindWrite:
		_, err = file.WriteAt(o.data, o.offset)
	case kindTruncate:
		err = file.Truncate(o.offset)
	default:
		err = file.PunchHole(o.offset, o.sizeBytes)
	}
	return err
}

// checkMounted returns an error that is no refusal if the area of n is required and absent.
func (m *Mirror) checkMounted(n name) error {
	if area := m.layout.findArea(n); area.IsRequired {
		if _, err := m.fs.Stat(area.Path); err != nil {
			return fmt.Errorf("directory %s is unavailable; is its disk mounted? %s", area.Path, err.Error())
		}
	}
	return nil
}

func (m *Mirror) putStateFile(o *operation) error {
	var source io.Reader = bytes.NewReader(o.data)
	if o.hasBlob() {
		file, err := m.fs.OpenFile(m.layout.locateContent(o.content, blobSuffix), os.O_RDONLY, 0)
		if err != nil {
			return fmt.Errorf("%w: %s", errLostFile, err.Error())
		}
		defer file.Close()
		source = io.NewSectionReader(file, 0, o.sizeBytes)
	}
	if err := cmp.Or(m.createDirectories(m.step, o.name.getParent(), 0o700), m.syncAncestors(o.name)); err != nil {
		return err
	}
	path := m.layout.locate(o.name)
	file, err := m.writeFile(path+placingSuffix, source, o.sizeBytes, o.mode, o.modTime)
	if err != nil {
		return err
	}
	if replaced := m.step.files[o.name]; replaced != nil {
		_ = replaced.Close()
	}
	m.step.files[o.name] = file
	return m.fs.Rename(path+placingSuffix, path)
}

// writeFile creates a file and returns it open and unsynced. It removes the file after an error.
func (m *Mirror) writeFile(path string, source io.Reader, sizeBytes int64, mode fs.FileMode, modTime time.Time) (vfs.File, error) {
	file, err := m.fs.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) && m.fs.Remove(path) == nil { // It may be a link to a delivered file.
		file, err = m.fs.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return nil, err
	}
	if err = receiveBytes(file, 0, source, sizeBytes); err == nil {
		err = m.setAttributes(path, mode, modTime)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), m.fs.Remove(path))
	}
	return file, nil
}

// setAttributes skips a zero modTime.
func (m *Mirror) setAttributes(path string, mode fs.FileMode, modTime time.Time) (err error) {
	if mode != 0o600 {
		err = ignoreUnsupportedMode(m.fs.Chmod(path, mode))
	}
	if err != nil || modTime.IsZero() {
		return err
	}
	return m.fs.Chtimes(path, modTime)
}

func (m *Mirror) getTree(n name) vfs.Tree {
	if area := m.layout.findArea(n); area.IsContent && !n.isRoot() {
		return m.fs.Confine(area.Path)
	}
	return m.fs
}

// removeName follows no symbolic link in a content area.
func (m *Mirror) removeName(n name) error {
	for parent := n.getParent(); m.layout.isContent(n) && !n.isRoot() && !parent.isRoot(); parent = parent.getParent() {
		if info, err := m.fs.Lstat(m.layout.locate(parent)); err == nil && !info.IsDir() {
			return &fs.PathError{Op: "remove", Path: m.layout.locate(n), Err: syscall.ENOTDIR}
		}
	}
	path := m.layout.locate(n)
	if info, err := m.fs.Lstat(path); err == nil && info.IsDir() { // A power loss must not return a file to a removed directory.
		if err := m.fs.SyncDirectory(path); err != nil {
			return err
		}
	}
	return m.fs.Remove(path)
}

// copyName applies a rename or a link. If its source is absent, it has been applied or another program has taken the file.
func (m *Mirror) copyName(o *operation) error {
	sourcePath, path := m.layout.locate(o.other), m.layout.locate(o.name)
	source, err := m.fs.Lstat(sourcePath)
	if err == nil && source.IsDir() {
		m.abortExports()
	}
	m.prepareChange(o.name, offsetReplaced)
	if o.kind == kindRename {
		m.prepareChange(o.other, offsetRemoved)
	}
	if err != nil {
		return err
	}
	// A member may still have the link to an older version that the leader's hook has taken, or a copy of it.
	occupant, err := m.fs.Lstat(path)
	hasFile := err == nil && (vfs.IsSameFile(source, occupant) || m.layout.isContent(o.other) &&
		occupant.Size() == source.Size() && occupant.ModTime().Equal(source.ModTime()) && m.haveSameBytes(sourcePath, path))
	switch {
	case hasFile && o.kind == kindRename:
		if err := m.fs.SyncDirectory(filepath.Dir(path)); err != nil { // A killed process may not have synced the link.
			return err
		}
		return m.removeName(o.other)
	case hasFile:
		return nil
	case o.kind == kindRename:
		return m.placeFile(m.step, sourcePath, o.name, source.Mode(), o.mayReplace)
	}
	return m.linkFile(m.step, sourcePath, o.name, source.Mode())
}

func (m *Mirror) haveSameBytes(firstPath, secondPath string) bool {
	first, firstErr := hashPath(context.Background(), m.fs, firstPath)
	second, secondErr := hashPath(context.Background(), m.fs, secondPath)
	return firstErr == nil && secondErr == nil && bytes.Equal(first, second)
}

// linkFile replaces any file that n has.
func (m *Mirror) linkFile(s *step, sourcePath string, n name, mode fs.FileMode) error {
	linkPath := m.layout.locateContent(serial{}, stagedSuffix)
	if !m.layout.isContent(n) {
		linkPath = m.layout.locate(n) + placingSuffix
	}
	if err := cmp.Or(vfs.RemoveIfExists(m.fs, linkPath), m.fs.Link(sourcePath, linkPath)); errors.Is(err, syscall.EPERM) {
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err) // The file system has no hard links.
	} else if err != nil {
		return err
	}
	return cmp.Or(m.placeFile(s, linkPath, n, mode, true), vfs.RemoveIfExists(m.fs, linkPath))
}

// applyDelivery renames the staged file of o. If that is absent, the rename has happened before a crash, and another
// program may since have taken the file.
func (m *Mirror) applyDelivery(o *operation, stagedPath string, tree vfs.Tree) error {
	path := m.layout.locate(o.name)
	m.step.addDirectories(filepath.Dir(stagedPath))
	if o.mayReplace {
		m.prepareChange(o.name, offsetReplaced)
	} else {
		m.prepareChange(o.name, offsetCreated)
	}
	m.placeMutex.RLock() // Another delivery may have made the directory, and not synced it yet.
	err := renameInTree(tree, stagedPath, path, o.mayReplace)
	if m.placeMutex.RUnlock(); err == nil {
		return nil
	}
	if _, err := m.fs.Lstat(stagedPath); err != nil {
		return ignoreAbsent(err)
	}
	if occupant, err := m.fs.Lstat(path); err == nil && occupant.Mode().IsRegular() && occupant.Size() == o.offset && o.other != "" && !o.mayReplace {
		if err := m.copyName(&operation{kind: kindRename, name: o.other, other: o.name}); err != nil && !isRefusal(err) {
			return err
		}
		m.recordName(o.name, offsetReplaced)
	}
	err = m.placeFile(m.step, stagedPath, o.name, o.mode, o.mayReplace)
	if !isRefusal(err) {
		return err
	}
	destination, setAsideErr := m.setAside(m.step, stagedPath, o.name) // The leader's file system may accept the name.
	if setAsideErr != nil {
		return errors.New(setAsideErr.Error()) // It is no refusal.
	}
	return refusedDelivery{err, destination}
}

// A refusedDelivery is the refusal of a name, whose file was set aside.
type refusedDelivery struct {
	error
	setAsidePath string
}

func (r refusedDelivery) Unwrap() error { return r.error }

func renameInTree(tree vfs.Tree, oldPath, newPath string, mayReplace bool) error {
	if mayReplace {
		return tree.Rename(oldPath, newPath)
	}
	return tree.RenameNoReplace(oldPath, newPath)
}

// placeFile renames the file at sourcePath, which has mode, to n. It creates the ancestors, and sets aside whatever is in the way.
func (m *Mirror) placeFile(s *step, sourcePath string, n name, mode fs.FileMode, mayReplace bool) error {
	path := m.layout.locate(n)
	s.addDirectories(filepath.Dir(path))
	m.placeMutex.Lock()
	defer m.placeMutex.Unlock()
	const maxAttemptCount = 8 // Other programs may change the tree at any time.
	for attemptCount := 1; ; attemptCount++ {
		if err := m.syncAncestors(n); err != nil {
			return err
		}
		err := renameInTree(m.getTree(n), sourcePath, path, mayReplace)
		if !isRefusal(err) || attemptCount == maxAttemptCount {
			return err
		}
		if isAbsent(err) {
			err = m.createDirectories(s, n.getParent(), mode.Perm()|mode&0o444>>2|0o700)
		} else if errors.Is(err, fs.ErrExist) || errors.Is(err, syscall.EISDIR) || errors.Is(err, syscall.ENOTEMPTY) {
			if occupant, statErr := m.fs.Lstat(path); statErr == nil && occupant.IsDir() && m.getTree(n).Remove(path) == nil { // It was empty.
				err = nil
			} else {
				_, err = m.setAside(s, path, n)
			}
		}
		if err := ignoreAbsent(err); err != nil {
			return err
		}
	}
}

// createDirectories creates n and its ancestors, and sets aside the files that are in the way.
func (m *Mirror) createDirectories(s *step, n name, mode fs.FileMode) error {
	path, stat := m.layout.locate(n), m.fs.Stat
	if !n.isRoot() && m.layout.isContent(n) {
		if err := m.createDirectories(s, n.getParent(), mode); err != nil { // An ancestor may be a symbolic link.
			return err
		}
		stat = m.fs.Lstat
	}
	info, err := stat(path)
	switch {
	case err == nil && info.IsDir():
		return nil
	case err == nil:
		_, err = m.setAside(s, path, n)
	case isAbsent(err) && n.isRoot():
		err = m.checkMounted(n)
	case isAbsent(err):
		err = m.createDirectories(s, n.getParent(), mode)
	}
	if err != nil {
		return err
	}
	s.addDirectories(filepath.Dir(path))
	m.directories.forget(n)
	if err := m.getTree(n).Mkdir(path, mode); errors.Is(err, fs.ErrExist) { // The leader, or another program, has made it meanwhile.
		return nil
	} else if err != nil {
		return err
	}
	if info, err = m.fs.Lstat(path); err != nil || info.Mode().Perm() == mode.Perm() {
		return err
	}
	return ignoreUnsupportedMode(m.getTree(n).Chmod(path, mode|info.Mode()&fs.ModeSetgid)) // reverses the umask
}

// setAside moves a file or a directory that cannot have the name n to where only an operator removes it.
func (m *Mirror) setAside(s *step, path string, n name) (destination string, err error) {
	if err := vfs.MkdirAllSynced(m.fs, m.layout.SetAsideDirectory, 0o755); err != nil {
		return "", err
	}
	const maxNameBytes = 100
	suffix := filepath.Base(string(n))
	suffix = "-" + suffix[max(0, len(suffix)-maxNameBytes):]
	s.addDirectories(m.layout.SetAsideDirectory, filepath.Dir(path))
	for number := time.Now().UnixMicro(); ; number++ {
		destination = filepath.Join(m.layout.SetAsideDirectory, strconv.FormatInt(number, 10)+suffix)
		switch err := m.getTree(n).RenameNoReplace(path, destination); {
		case err == nil:
			m.options.Logger.Warn("a file that differs from the leader's was set aside", "path", m.layout.locate(n), "destination", destination)
			return destination, nil
		case (errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EILSEQ)) && suffix != "":
			suffix = ""
		case !errors.Is(err, fs.ErrExist):
			return "", err
		}
	}
}
