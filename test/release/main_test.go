// Package release checks this build against stores and contacts that releases 0.1.0 to 0.5.0 wrote.
// testdata/README.md describes the data and names the tests that wrote it.
package release

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/cli/clitest"
)

const (
	dataDirectory = "testdata/0.1.0"
	storesArchive = dataDirectory + "/stores.tar.gz"
)

func TestMain(m *testing.M) { clitest.Main(m) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pinnedFile is one version of a path. Its content and modification time follow from its fields.
type pinnedFile struct {
	path      string
	version   int
	sizeBytes int
}

// The files in the stores, named by their state there.
var (
	announcedFile  = pinnedFile{"announced.txt", 1, 300}
	firstVersion   = pinnedFile{"settings.txt", 1, 1000}
	secondVersion  = pinnedFile{"settings.txt", 2, 1000}
	watchedFile    = pinnedFile{"watched/day.txt", 1, 2000}
	expiredFile    = pinnedFile{"expired.txt", 1, 500}
	unackedFile    = pinnedFile{"unacked.txt", 1, 700}
	cutFile        = pinnedFile{"survey/cut.txt", 1, 540_000} // two pieces of two blocks
	carriedVersion = pinnedFile{"settings.txt", 3, 1100}
	queuedFile     = pinnedFile{"queued.txt", 1, 20_000} // large enough for a raw block
	emptyFile      = pinnedFile{"empty.txt", 1, 0}
)

// getContent returns text, or 32-bit samples for the extension ".i32". A larger sizeBytes only appends to it,
// and "copy/PATH" has the content of PATH.
func (f pinnedFile) getContent() []byte {
	var content []byte
	for index := 0; len(content) < f.sizeBytes; index++ {
		if filepath.Ext(f.path) == ".i32" {
			content = binary.LittleEndian.AppendUint32(content, uint32(index*index/64+index*7919%13))
		} else {
			line := fmt.Sprintf("%s version %d line %d", strings.TrimPrefix(f.path, "copy/"), f.version, index)
			content = fmt.Appendf(content, "%-200s\n", line)
		}
	}
	return content[:f.sizeBytes]
}

func (f pinnedFile) getModTime() time.Time {
	return time.Date(2026, 1, f.version, 0, 0, 0, 0, time.UTC)
}

// writeSource creates the file below root and returns its path.
func (f pinnedFile) writeSource(t *testing.T, root string) string {
	t.Helper()
	path := filepath.Join(root, f.path)
	requireSuccess(t, os.MkdirAll(filepath.Dir(path), 0o755))
	requireSuccess(t, os.WriteFile(path, f.getContent(), 0o644))
	requireSuccess(t, os.Chtimes(path, f.getModTime(), f.getModTime()))
	return path
}

// checkCopy compares the file at path with f.
func (f pinnedFile) checkCopy(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	info, err := os.Stat(path)
	requireSuccess(t, err)
	if !bytes.Equal(content, f.getContent()) || !info.ModTime().Equal(f.getModTime()) {
		t.Errorf("%s has %d bytes that start with %.40q and the time %s, expected %+v", path, len(content), content, info.ModTime(), f)
	}
}

// pinnedFleet is the fleet in the archive.
type pinnedFleet struct {
	base, station, truck, drone, van, stolen *clitest.Node

	t         *testing.T
	directory string
}

func openFleet(t *testing.T, directory string) *pinnedFleet {
	open := func(name string) *clitest.Node { return clitest.OpenNode(t, name, filepath.Join(directory, name)) }
	return &pinnedFleet{open("base"), open("station"), open("truck"), open("drone"), open("van"), open("stolen"), t, directory}
}

// extractFleet returns a copy of the archived fleet, with no node started.
func extractFleet(t *testing.T) *pinnedFleet {
	t.Helper()
	f := openFleet(t, t.TempDir())
	f.mountFleetDisk()
	runTar(t, "-xzf", storesArchive, "-C", f.directory)
	f.interruptConversions()
	return f
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("tar", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("tar %q: %v\n%s", arguments, err, output)
	}
}

// sendFile returns the ID under which the station accepts file.
func (f *pinnedFleet) sendFile(file pinnedFile, flags ...string) string {
	f.t.Helper()
	root := f.t.TempDir()
	return f.station.Send(append(flags, "--root", root, file.writeSource(f.t, root))...)[0].ID
}

// startBase starts the extracted base. It is a copy, so it needs the operator's confirmation.
func (f *pinnedFleet) startBase() {
	f.t.Helper()
	f.base.Start().MustRun("confirm")
}

// enableHook lets the base's delivery hook succeed.
func (f *pinnedFleet) enableHook() {
	f.t.Helper()
	requireSuccess(f.t, os.WriteFile(filepath.Join(f.base.Directory, "hook-enabled"), nil, 0o644))
}

func (f *pinnedFleet) readHookLog() string {
	log, _ := os.ReadFile(filepath.Join(f.base.Directory, "hook.log")) // absent until the hook first succeeds
	return string(log)
}

func (f *pinnedFleet) checkDelivered(files ...pinnedFile) {
	f.t.Helper()
	for _, file := range files {
		file.checkCopy(f.t, f.base.GetDeliveredPath("station", file.path))
	}
}
