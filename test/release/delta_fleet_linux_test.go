package release

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

const deltaStoresArchive = "testdata/0.2.0/stores.tar.gz"

// The newest versions in the stores of 0.2.0, named by their state there.
var (
	extendedFile      = pinnedFile{"extended.txt", 1, 100_000}      // the base has delivered its first half
	refilledFile      = pinnedFile{"refilled.txt", 1, 100_000}      // the truck has its refill
	unrefilledFile    = pinnedFile{"unrefilled.txt", 1, 100_000}    // the van has the request for its refill
	usableReference   = pinnedFile{"copy/original.txt", 1, 50_000}  // on the truck
	unusableReference = pinnedFile{"copy/moved.txt", 1, 50_000}     // at the station; an uplink has moved its basis
	samplesFile       = pinnedFile{"samples.i32", 1, 80_000}        // on the truck
	growingLog        = pinnedFile{"logs/growing.log", 1, 100_000}  // two increments at the base, one on the truck, one at the station
	finishedLog       = pinnedFile{"logs/finished.log", 1, 100_000} // an increment at the base, and the version on the truck
	unfinishedLog     = pinnedFile{"open/day.log", 1, 50_000}       // on the truck
	knownInquiry      = pinnedFile{"archive/known.txt", 1, 50_000}
	unknownInquiry    = pinnedFile{"archive/unknown.txt", 1, 50_000}

	appliedPush = pinnedFile{"applied.txt", 1, 300}
	carriedPush = pinnedFile{"carried.txt", 1, 40_000}
	queuedPush  = pinnedFile{"queued.txt", 1, 300}
)

const (
	// carriedLogBytes is the prefix of growingLog that has left the station.
	carriedLogBytes = 80_000
	// The pushed quotas, in bytes.
	stationQuota, ridgeQuota, vanQuota = 51e6, 52e6, 53e6
)

// truncateTo returns the state of f when it had sizeBytes.
func (f pinnedFile) truncateTo(sizeBytes int) pinnedFile {
	f.sizeBytes = sizeBytes
	return f
}

// deltaFleet is the fleet of 0.2.0. It has a second station and no stolen relay.
type deltaFleet struct {
	*pinnedFleet
	ridge *clitest.Node
}

func openDeltaFleet(t *testing.T) deltaFleet {
	directory := t.TempDir()
	return deltaFleet{openFleet(t, directory), clitest.OpenNode(t, "ridge", filepath.Join(directory, "ridge"))}
}

func extractDeltaFleet(t *testing.T) deltaFleet { return extractFleetInPlace(t, deltaStoresArchive) }

// extractFleetInPlace returns the fleet in archivePath as an upgrade in place finds it, with no node started.
func extractFleetInPlace(t *testing.T, archivePath string) deltaFleet {
	f := openDeltaFleet(t)
	f.mountFleetDisk()
	runTar(t, "-xzf", archivePath, "-C", f.directory)
	requireSuccess(t, filepath.WalkDir(f.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && selfIdentifyingFormats[entry.Name()] != "" {
			markOriginal(t, path, selfIdentifyingFormats[entry.Name()])
		}
		return err
	}))
	f.interruptConversions()
	return f
}

const originFormat = "courier group origin 1"

// selfIdentifyingFormats has the format of each self-identifying file by its name.
var selfIdentifyingFormats = map[string]string{
	"lineage": "courier lineage 1", "lineage-replicas": "courier lineage replicas 1", "unoffered": "courier unoffered 1", "origin": originFormat,
}

// putIdentity writes the 16 bytes that identify path to destination.
func putIdentity(t *testing.T, destination []byte, path string) {
	var stat unix.Statx_t
	requireSuccess(t, unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat))
	binary.BigEndian.PutUint64(destination, stat.Ino)
	binary.BigEndian.PutUint64(destination[8:], uint64(stat.Btime.Sec*1e9+int64(stat.Btime.Nsec)))
}

// markOriginal makes a self-identifying file what its release would have written to its present inode.
// It shares no code with package statefile.
func markOriginal(t *testing.T, path, format string) {
	encoded, err := os.ReadFile(path)
	requireSuccess(t, err)
	if !bytes.HasPrefix(encoded, []byte(format)) {
		t.Fatalf("%s starts with %.30q, expected %q", path, encoded, format)
	}
	checksum, body := encoded[len(format)+4:], encoded[len(format)+8:]
	putIdentity(t, body, path)
	if format == originFormat { // It ends with the identity of the output directory.
		nodeDirectory := strings.TrimSuffix(strings.TrimSuffix(path, "/group/origin"), "/store")
		putIdentity(t, body[len(body)-16:], filepath.Join(nodeDirectory, "delivered"))
	}
	binary.BigEndian.PutUint32(checksum, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
	requireSuccess(t, os.WriteFile(path, encoded, 0o600))
}

// waitForQuota returns once node has restarted with a pushed quota, and updates its address.
func (f deltaFleet) waitForQuota(node *clitest.Node, quotaBytes int64) {
	f.t.Helper()
	clitest.WaitUntil(f.t, node.Name+" has the pushed quota", func() bool {
		status, err := api.NewClient(node.Directory).GetStatus(f.t.Context())
		node.Address = status.ListenAddress
		return err == nil && status.QuotaBytes == quotaBytes
	})
}

func getInboxPath(node *clitest.Node, file pinnedFile) string {
	return filepath.Join(node.Directory, "inbox", file.path)
}
