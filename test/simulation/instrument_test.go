package simulation

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const (
	watchRoot            = "/watched/"
	watchedLossTolerance = 1
	settleTime           = 8 * time.Second
	appendInterval       = 2 * time.Second
)

// instrument is what writes to the watched directories of a station.
type instrument struct {
	watchedFiles   []*watchedFile
	maxAppendBytes int
	appendedAt     time.Time
}

type watchedFile struct {
	*source
	exists    bool // at the last look
	isGrowing bool
	writer    vfs.File // nil unless the instrument keeps the file open
}

func (f *watchedFile) getLocation() string { return watchRoot + f.path }

func (t *trial) listRemoveSettings() []string {
	if t.hasFeature(featureRemoveWhen) {
		return []string{rules.RemoveNever, rules.RemoveAccepted, rules.RemoveDelivered, rules.RemoveArchived}
	}
	return []string{rules.RemoveNever}
}

// createWatches creates one directory for each value of remove_when, and returns their settings.
func (m *machine) createWatches() (document string) {
	m.maxAppendBytes = m.trial.getMaxFileBytes() / 24
	maxDelay := 40 * time.Second
	if m.trial.hasFeature(featureDayFiles) {
		maxDelay = day
	}
	for _, name := range m.trial.listRemoveSettings() {
		m.trial.requireSuccess(vfs.MkdirAllSynced(m.disk, watchRoot+name, 0o700))
		document += fmt.Sprintf("[[watch]]\ndirectory = %q\nsettle_time = %q\nmax_delay = %q\nremove_when = %q\n", watchRoot+name, settleTime, maxDelay, name)
	}
	return document
}

func (m *machine) addWatchedFile(removeWhen string) *watchedFile {
	file := &watchedFile{source: m.newSource(removeWhen, removeWhen)}
	m.watchedFiles = append(m.watchedFiles, file)
	return file
}

// selectWatchedFile returns a new path or an earlier one.
func (m *machine) selectWatchedFile() *watchedFile {
	m.recordRemovals()
	if index := m.trial.random.IntN(len(m.watchedFiles) + 2); index < len(m.watchedFiles) {
		return m.watchedFiles[index]
	}
	return m.addWatchedFile(workload.SelectOne(m.trial.random, m.trial.listRemoveSettings()))
}

func (m *machine) writeWholeFile() {
	file := m.selectWatchedFile()
	m.replaceFile(file, m.trial.drawContent(file.source))
}

// replaceFile gives the path a new inode.
func (m *machine) replaceFile(file *watchedFile, content rules.CreationEvent) {
	version := m.trial.addVersion(file.source, content)
	m.writeFile(file.getLocation(), version.Content, time.Unix(0, version.ModTimeNanos))
	m.closeWriter(file)
	file.exists = true
}

// overwriteFile changes a file in place, in one atomic write.
func (m *machine) overwriteFile(file *watchedFile, contentSeed uint64, content []byte) {
	writer, err := m.disk.OpenFile(file.getLocation(), os.O_WRONLY, 0)
	if err != nil || !file.exists { // The station is removing it.
		file.isGrowing = false
	} else {
		defer m.useReservedSpace()()
		modTime := m.Now()
		m.trial.addVersion(file.source, rules.CreationEvent{
			FileKey: rules.FileKey{SizeBytes: len(content), ModTimeNanos: modTime.UnixNano()}, ContentSeed: contentSeed, Content: content,
		})
		_, err := writer.WriteAt(content, 0)
		m.trial.requireSuccess(err, writer.Truncate(int64(len(content))), m.disk.Chtimes(file.getLocation(), modTime), writer.Sync())
	}
	if err == nil {
		m.trial.requireSuccess(writer.Close())
	}
}

// toggleGrowth makes a file start or stop growing. Half of the growing files stay open between the writes.
func (m *machine) toggleGrowth() {
	file := m.selectWatchedFile()
	if file.isGrowing {
		file.isGrowing = false
		m.closeWriter(file)
		return
	}
	m.startGrowth(file, m.trial.getMaxFileBytes()*2/3)
	if m.trial.drawChance(2) {
		file.writer, _ = m.disk.OpenFile(file.getLocation(), os.O_WRONLY, 0) // It is nil if the station is removing the file.
	}
}

func (m *machine) startGrowth(file *watchedFile, maxInitialBytes int) {
	if !file.exists {
		m.replaceFile(file, m.trial.drawNewContent(maxInitialBytes))
	}
	m.closeWriter(file)
	file.isGrowing = true
}

func (m *machine) appendToGrowingFiles() {
	t := m.trial
	if time.Since(m.appendedAt) < appendInterval {
		return
	}
	m.appendedAt = time.Now()
	for _, file := range m.watchedFiles {
		if newest := file.getNewest(); file.isGrowing && newest.SizeBytes < t.getMaxFileBytes() {
			tail := workload.GenerateContent(t.random.Uint64(), 1+t.random.IntN(min(t.getMaxFileBytes()-newest.SizeBytes, m.maxAppendBytes)))
			m.overwriteFile(file, newest.ContentSeed, slices.Concat(newest.Content, tail))
		}
	}
}

// rewriteFile edits, truncates, rotates or deletes a file, and prefers one that is growing.
func (m *machine) rewriteFile() {
	t := m.trial
	m.recordRemovals()
	candidates := slices.DeleteFunc(slices.Clone(m.watchedFiles), func(f *watchedFile) bool {
		return !f.exists || f.getNewest().SizeBytes == 0 || !f.isGrowing && t.drawChance(2)
	})
	if len(candidates) == 0 {
		return
	}
	file := workload.SelectOne(t.random, candidates)
	newest := file.getNewest()
	if _, err := m.disk.Stat(file.getLocation()); err != nil {
		return // The station is removing it.
	}
	switch offset := t.random.IntN(2) * t.random.IntN(newest.SizeBytes); t.random.IntN(6) {
	case 0:
		if offset == 0 { // Otherwise the file looks edited if it has grown again before the next scan.
			newest.ContentSeed = t.random.Uint64()
		}
		m.overwriteFile(file, newest.ContentSeed, newest.Content[:offset])
	case 1:
		m.rotateFile(file)
	case 2:
		t.recordEvent(rules.DeletionEvent{FileKey: newest.FileKey})
		t.requireSuccess(m.disk.Remove(file.getLocation()), m.disk.SyncDirectory(filepath.Dir(file.getLocation())))
		m.closeWriter(file)
		file.exists, file.isGrowing = false, false
	default:
		edited := slices.Clone(newest.Content)
		copy(edited[offset:], workload.GenerateContent(t.random.Uint64(), 8+t.random.IntN(64)))
		m.overwriteFile(file, newest.ContentSeed, edited)
	}
}

// rotateFile renames a file, and starts a new one under its name.
func (m *machine) rotateFile(file *watchedFile) {
	t, rotated := m.trial, m.addWatchedFile(file.removeWhen)
	t.addVersion(rotated.source, file.getNewest())
	t.requireSuccess(m.disk.Rename(file.getLocation(), rotated.getLocation()))
	rotated.exists = true
	m.replaceFile(file, t.drawNewContent(1000))
}

func (m *machine) closeWriter(file *watchedFile) {
	if file.writer != nil {
		m.trial.requireSuccess(file.writer.Close())
		file.writer = nil
	}
}

func (m *machine) closeWriters() {
	for _, file := range m.watchedFiles {
		m.closeWriter(file)
	}
}

func (m *machine) finishGrowingFiles() {
	m.closeWriters()
	for _, file := range m.watchedFiles {
		file.isGrowing = false
	}
}

// recordRemovals records the sources that have vanished since the last call. The station renames a
// source before it decides whether to delete it, so a name that ends like the source counts as it.
func (m *machine) recordRemovals() {
	for _, file := range m.watchedFiles {
		if !file.exists {
			continue
		}
		directory, name := filepath.Split(file.getLocation())
		entries, err := m.disk.ReadDir(directory)
		m.trial.requireSuccess(err)
		if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return strings.HasSuffix(entry.Name(), name) }) {
			m.trial.archive.observeDeliveries()
			m.trial.recordEvent(rules.RemovalEvent{FileKey: file.getNewest().FileKey, IsOpen: file.writer != nil})
			file.exists, file.isGrowing = false, false
		}
	}
}
