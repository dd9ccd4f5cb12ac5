package watch

import (
	"bytes"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/config"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/vfs"
)

const (
	// maxWindowBytes holds 645,000 names of 20 bytes.
	maxWindowBytes = 16 << 20
	// packedOverheadBytes is what a packed name costs beside its characters: its type, its terminator and its offset.
	packedOverheadBytes = 6
	// samplesPerRange gives the size of a range a standard error of 4%.
	samplesPerRange = 600
	// maxUnpackedCount entries stay as the file system has returned them.
	maxUnpackedCount = 1 << 14
)

// A directoryReader lists a directory of any size in the order of its names. If those exceed windowBytes, it reads the
// directory once for each range of names that fits. journal/large-watches.md has the alternatives.
type directoryReader struct {
	source      *TimeoutFS
	path        string
	windowBytes int

	// These fields describe the whole directory at its latest read. After an error, entries can be missing.
	directoryFacts
	err error
}

type directoryFacts struct {
	// sidecarOwners has the names to which another entry may belong. It is nil for most directories.
	sidecarOwners map[string]bool
	// nodeEntries has the entries that matter to [config.IsNodeDirectory].
	nodeEntries []fs.DirEntry
}

func (facts *directoryFacts) addEntry(entry fs.DirEntry) {
	if name, hasSuffix := snapshot.CutSidecarSuffix(entry.Name()); hasSuffix {
		if facts.sidecarOwners == nil {
			facts.sidecarOwners = map[string]bool{}
		}
		facts.sidecarOwners[name] = true
	} else if config.IsNodeEntry(entry.Name()) {
		facts.nodeEntries = append(facts.nodeEntries, entry)
	}
}

func (w *Watcher) newDirectoryReader(relativePath string) *directoryReader {
	return &directoryReader{source: w.source, path: w.getSourcePath(relativePath), windowBytes: w.overflow.windowBytes}
}

func (r *directoryReader) iterateEntries() iter.Seq[fs.DirEntry] {
	return func(yield func(fs.DirEntry) bool) { r.yieldRange("", "", yield) }
}

// yieldRange yields the entries from firstName up to but excluding endName, which is empty for no limit. It reports whether
// the next range may follow.
func (r *directoryReader) yieldRange(firstName, endName string, yield func(fs.DirEntry) bool) (mayContinue bool) {
	w, err := callWithProgress(r.source, r.path, func(reportProgress func()) (*nameWindow, error) {
		w := &nameWindow{maxBytes: r.windowBytes}
		return w, vfs.VisitDir(r.source.FS, r.path, func(entries []fs.DirEntry) {
			for _, entry := range entries {
				if w.addEntry(entry); entry.Name() >= firstName && (endName == "" || entry.Name() < endName) {
					w.storeEntry(entry)
				}
			}
			reportProgress()
		})
	})
	if r.err = err; w == nil {
		return false
	}
	r.directoryFacts = w.directoryFacts
	if w.totalBytes <= w.maxBytes {
		return w.yieldEntries(r, yield) && err == nil
	}
	boundaries := w.chooseBoundaries()
	if len(boundaries) == 0 { // A damaged file system can repeat an entry.
		r.err = fmt.Errorf("%s lists the name %q many times", r.path, w.samples[0])
	}
	for _, nextName := range append(boundaries, endName) {
		if r.err != nil || !r.yieldRange(firstName, nextName, yield) {
			return false
		}
		firstName = nextName
	}
	return true
}

// A nameWindow collects the entries of one range. Beyond maxBytes it has only samples.
type nameWindow struct {
	directoryFacts
	maxBytes, totalBytes int
	unpacked             []fs.DirEntry
	// packed has the index in packedTypes, the name and a zero byte for each of offsets.
	packed  []byte
	offsets []uint32
	// samples has names at equal distances in totalBytes.
	samples []string
}

var packedTypes = [...]fs.FileMode{0, fs.ModeDir, fs.ModeIrregular}

// getRangeBytes is the intended size of a range, which leaves room for the error of the samples.
func (w *nameWindow) getRangeBytes() int { return w.maxBytes * 5 / 6 }

func (w *nameWindow) storeEntry(entry fs.DirEntry) {
	w.totalBytes += len(entry.Name()) + packedOverheadBytes
	for len(w.samples) < w.totalBytes/max(w.getRangeBytes()/samplesPerRange, 1) {
		w.samples = append(w.samples, entry.Name())
	}
	if w.totalBytes > w.maxBytes {
		w.unpacked, w.packed, w.offsets = nil, nil, nil
	} else if w.unpacked = append(w.unpacked, entry); len(w.unpacked) == maxUnpackedCount {
		w.packEntries()
	}
}

func (w *nameWindow) packEntries() {
	for _, entry := range w.unpacked {
		typeIndex := slices.Index(packedTypes[:], entry.Type())
		if typeIndex < 0 {
			typeIndex = len(packedTypes) - 1
		}
		w.offsets = append(w.offsets, uint32(len(w.packed)))
		w.packed = append(append(append(w.packed, byte(typeIndex)), entry.Name()...), 0)
	}
	w.unpacked = w.unpacked[:0]
}

func (w *nameWindow) getPackedName(offset uint32) []byte {
	name, _, _ := bytes.Cut(w.packed[offset+1:], []byte{0})
	return name
}

// chooseBoundaries returns the first names of all but the first of some ranges that are likely to fit.
func (w *nameWindow) chooseBoundaries() (names []string) {
	slices.Sort(w.samples)
	rangeCount := w.totalBytes/w.getRangeBytes() + 1
	for index := 1; index < rangeCount; index++ {
		names = append(names, w.samples[index*len(w.samples)/rangeCount])
	}
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == w.samples[0] })
}

func compareNames(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) }

func (w *nameWindow) yieldEntries(r *directoryReader, yield func(fs.DirEntry) bool) (mayContinue bool) {
	if len(w.offsets) == 0 {
		slices.SortFunc(w.unpacked, compareNames)
		return !slices.ContainsFunc(w.unpacked, func(entry fs.DirEntry) bool { return !yield(entry) })
	}
	w.packEntries()
	slices.SortFunc(w.offsets, func(a, b uint32) int { return bytes.Compare(w.getPackedName(a), w.getPackedName(b)) })
	return !slices.ContainsFunc(w.offsets, func(offset uint32) bool {
		return !yield(&packedEntry{r, string(w.getPackedName(offset)), packedTypes[w.packed[offset]]})
	})
}

// A packedEntry has the type of a regular file or of a directory, and [fs.ModeIrregular] for any other.
type packedEntry struct {
	reader   *directoryReader
	name     string
	fileType fs.FileMode
}

func (e *packedEntry) Name() string      { return e.name }
func (e *packedEntry) IsDir() bool       { return e.fileType.IsDir() }
func (e *packedEntry) Type() fs.FileMode { return e.fileType }

// Info has no timeout, like that of any other entry.
func (e *packedEntry) Info() (fs.FileInfo, error) {
	return e.reader.source.FS.Lstat(e.reader.path + string(filepath.Separator) + e.name)
}
