package faults

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

// snapshotStore copies the store of a running node. The result restarts the node from that copy.
func snapshotStore(t *testing.T, node *clitest.Node) (rollBack func()) {
	t.Helper()
	store, snapshot := filepath.Join(node.Directory, "store"), filepath.Join(t.TempDir(), "store")
	node.Stop()
	requireSuccess(t, os.CopyFS(snapshot, os.DirFS(store)))
	node.Start()
	return func() {
		node.Kill()
		requireSuccess(t, os.RemoveAll(store))
		requireSuccess(t, os.Rename(snapshot, store))
		node.Start()
	}
}

// runWithOldAndEmptyStore runs test twice. The result of prepareLoss restarts the node, with the store
// that it had at the call of prepareLoss or with an empty one.
func runWithOldAndEmptyStore(t *testing.T, test func(r *route, prepareLoss func(*clitest.Node) func())) {
	t.Parallel()
	t.Run("old", func(t *testing.T) {
		test(newRoute(t, 4*kibibyte).startNodes(), func(node *clitest.Node) func() { return snapshotStore(t, node) })
	})
	t.Run("empty", func(t *testing.T) {
		test(newRoute(t, 4*kibibyte).startNodes(), func(node *clitest.Node) func() {
			return func() {
				node.Kill()
				requireSuccess(t, os.RemoveAll(filepath.Join(node.Directory, "store")))
				node.MustRun("init", "store")
				node.Start()
			}
		})
	})
}

func requireHolderCount(t *testing.T, station *clitest.Node, path string, expectedCount int) {
	t.Helper()
	if holders := station.ListFiles(path)[0].Holders; len(holders) != expectedCount {
		t.Fatalf("%s has the holders %+v, expected %d", path, holders, expectedCount)
	}
}

func TestOldAckCoversNoFileOfARestoredStation(t *testing.T) {
	runWithOldAndEmptyStore(t, func(r *route, prepareLoss func(*clitest.Node) func()) {
		r.sendFiles(20_000)
		loseStore := prepareLoss(r.station)
		r.sendFiles(20_000, 20_000)
		r.requireDelivery(1)
		loseStore()
		r.sendFiles(20_000, 20_000, 20_000)
		r.requireDelivery(1)
	})
}

func TestRestoredRelayIsNoLongerAHolder(t *testing.T) {
	runWithOldAndEmptyStore(t, func(r *route, prepareLoss func(*clitest.Node) func()) {
		loseStore := prepareLoss(r.relay)
		r.sendFiles(20_000)
		for range 2 { // raises the generation above that of the restored store
			r.relay.Stop()
			r.relay.Start().Visit(r.station)
		}
		requireHolderCount(r.t, r.station, "file-1", 1)
		loseStore()
		r.relay.Stop()
		r.relay.Start("--quota", "1KiB").Visit(r.station) // too small to take the pieces again
		requireHolderCount(r.t, r.station, "file-1", 0)
		r.relay.Stop()
		r.relay.Start()
		r.requireDelivery(1)
	})
}

func TestRestoredBaseDeliversNothingTwice(t *testing.T) {
	runWithOldAndEmptyStore(t, func(r *route, prepareLoss func(*clitest.Node) func()) {
		r.sendFiles(20_000, 20_000)
		mock := r.enrollMockRelay("mock")
		files := mock.fetchFiles(r.station, 2)
		loseStore := prepareLoss(r.base)
		c := mock.beginContact(r.base) // The mock carries no ack back.
		c.transferPieces(files[0], files[0].indexes)
		c.transferPieces(files[1], files[1].indexes.TakeLowest(2))
		c.endContact()
		output := r.base.GetDeliveredPath("station", "")
		delivered := clitest.SummarizeTree(r.t, output)
		if len(delivered) != 1 {
			r.t.Fatalf("the base delivered %v, expected 1 file", delivered)
		}
		for path := range delivered {
			requireSuccess(r.t, os.Remove(filepath.Join(output, path)))
			requireSuccess(r.t, os.Remove(filepath.Join(r.sourceDirectory, path)))
		}
		loseStore()
		r.requireDelivery(1)
	})
}

func TestUnmountedDirectoryIsAnError(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	r.sendFiles(1000)
	r.requireDelivery(1)
	r.sendFiles(1000)
	for node, names := range map[*clitest.Node][]string{r.station: {"store"}, r.relay: {"store"}, r.base: {"store", "delivered"}} {
		node.Stop()
		for _, name := range names {
			path := filepath.Join(node.Directory, name)
			requireSuccess(t, os.Rename(path, path+".unmounted"))
			if name == "store" {
				requireSuccess(t, os.Mkdir(path, 0o700))
			}
			if result := node.Run("run", "--listen", "127.0.0.1:0", "--no-discovery"); result.ExitCode != 1 || !strings.Contains(result.Stderr, path) {
				t.Errorf("%s without %s: %+v, expected exit code 1 and the path", node.Name, name, result)
			}
			if entries, _ := os.ReadDir(path); len(entries) > 0 {
				t.Fatalf("%s created %v in %s", node.Name, entries, path)
			}
			requireSuccess(t, os.RemoveAll(path))
			requireSuccess(t, os.Rename(path+".unmounted", path))
		}
		node.Start()
	}
	r.requireDelivery(1)
}

// damageFiles restarts node after applying damage to each of its files whose path ends with suffix.
func damageFiles(t *testing.T, node *clitest.Node, suffix string, damage func(content []byte)) {
	t.Helper()
	node.Stop()
	fileCount := 0
	requireSuccess(t, filepath.WalkDir(node.Directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		damage(content)
		fileCount++
		return os.WriteFile(path, content, 0)
	}))
	if fileCount == 0 {
		t.Fatalf("%s has no file that ends with %q", node.Name, suffix)
	}
	node.Start()
}

func flipOneBit(content []byte) { content[len(content)/3] ^= 1 }

func TestBitRotOnARelayIsWithdrawnAndReplaced(t *testing.T) {
	r := newRoute(t, 64*kibibyte).startNodes()
	r.sendFiles(256 * kibibyte)
	r.relay.Visit(r.station)
	damageFiles(t, r.relay, ".pack", flipOneBit)
	clitest.WaitUntil(t, "the idle relay finds the damage", func() bool { return r.relay.GetStatus().DamagedPieces == 1 })
	requirePieceCount(t, r.relay, 3)
	r.relay.Visit(r.station)
	requirePieceCount(t, r.relay, 4)
	r.requireDelivery(1)
}

func TestBitRotOnTheStationIsHealed(t *testing.T) {
	r := newRoute(t, 64*kibibyte).startNodes()
	r.sendFiles(mebibyte)
	damageFiles(t, r.station, ".spool", flipOneBit)
	r.requireDelivery(1)
}

func TestDamageBeyondParityIsReportedByFileName(t *testing.T) {
	r := newRoute(t, 64*kibibyte).startNodes()
	r.sendFiles(mebibyte)
	damageFiles(t, r.station, ".spool", func(content []byte) { clear(content[len(content)/8 : len(content)*3/4]) })
	r.relay.Visit(r.station)
	if file := r.station.ListFiles("file-1")[0]; file.State != fleet.FileSourceLost {
		t.Fatalf("file-1 is %s, expected %s", file.State, fleet.FileSourceLost)
	}
	r.station.Send(filepath.Join(r.sourceDirectory, "file-1"))
	r.requireDelivery(1)
}

func TestBitRotAtTheBaseCostsOnePiece(t *testing.T) {
	r := newRoute(t, 64*kibibyte).startNodes()
	r.sendFiles(512 * kibibyte)
	mock := r.enrollMockRelay("mock")
	file := mock.fetchFiles(r.station, 1)[0]
	c := mock.beginContact(r.base)
	c.transferPieces(file, file.indexes.TakeLowest(7))
	c.endContact()
	damageFiles(t, r.base, ".part", flipOneBit)
	r.requireDelivery(2)
	if receivedBytes := r.base.GetStatus().Totals.ReceivedPayloadBytes; receivedBytes != 2*file.PieceBytes() {
		t.Errorf("the base received %d bytes, expected the missing and the damaged piece of %d each", receivedBytes, file.PieceBytes())
	}
}

func TestDamagedIndexesAndGossipAreRebuilt(t *testing.T) {
	r := newRoute(t, 4*kibibyte).startNodes()
	r.sendFiles(20_000)
	r.requireDelivery(1)
	r.sendFiles(20_000)
	r.relay.Visit(r.station)
	r.sendFiles(20_000)
	damageFiles(t, r.station, ".log", flipOneBit)
	damageFiles(t, r.relay, ".log", flipOneBit)
	damageFiles(t, r.base, "records.log", flipOneBit)
	requirePieceCount(t, r.relay, 4)
	r.requireDelivery(1)
}

func TestLostExpiryCanBeIssuedAgain(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	id := r.sendFiles(1000)[0].ID
	r.relay.Visit(r.station)
	r.station.MustRun("expire", id)
	damageFiles(t, r.station, "records.log", func(content []byte) { clear(content) })
	r.station.Run("expire", id)
	r.relay.Visit(r.station)
	requirePieceCount(t, r.relay, 0)
}
