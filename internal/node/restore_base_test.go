package node

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
	"courier/internal/knownbug"
	"courier/internal/node/lineage"
	"courier/internal/storage/vfs"
)

// Release 0.1.0 left an archive and no lineage.
func TestInterruptedFirstRunOfABaseKeepsTheGenerationOfItsArchive(t *testing.T) {
	disk, self := vfs.NewMemory(), identitytest.NewFleet(t).EnrollNode("base", fleet.RoleBase)
	ledger := custody.NewLedger(self.ID, 1, self)
	ledger.Merge(archive.NewCertificateRecord(&self.Certificate))
	ledger.PublishProfile(custody.Profile{Role: fleet.RoleBase})
	requireSuccess(t, vfs.MkdirAllSynced(disk, "/gossip", 0o700))
	earlier, err := archive.Open(disk, "/gossip", ledger, identity.NewKeyring(self))
	requireSuccess(t, err)
	requireSuccess(t, earlier.Save(earlier.CollectChanges(ledger)), earlier.Close())

	errCrash := errors.New("the process is killed")
	var knownGeneration uint64
	for range 2 {
		_, err := Open(Options{
			Identity: self, FS: disk, StoreDirectory: "/", LineageDirectories: []string{"/"}, Clock: clock.System, Logger: slog.New(slog.DiscardHandler),
			OpenStore: func(n *Node) (piece.Store, error) {
				knownGeneration = n.Lineage.GetState().KnownGeneration
				return nil, errCrash
			},
		})
		if !errors.Is(err, errCrash) || knownGeneration != ledger.GetGeneration() {
			t.Fatalf("Open() = %v with KnownGeneration %d, expected %v and %d", err, knownGeneration, errCrash, ledger.GetGeneration())
		}
	}
}

func TestBaseRecognizesItsRecordAfterManyFailedStarts(t *testing.T) {
	knownbug.Expect(t, "restart-loop-makes-base-hold-files", "began a takeover")
	disk, self, directories := vfs.NewMemory(), identitytest.NewFleet(t).EnrollNode("base", fleet.RoleBase), []string{"/"}
	errNoStore := errors.New("the store is absent")
	startBase := func(inspect func(*Node)) {
		_, err := Open(Options{
			Identity: self, FS: disk, StoreDirectory: "/", LineageDirectories: directories, Clock: clock.System, Logger: slog.New(slog.DiscardHandler),
			OpenStore: func(n *Node) (piece.Store, error) {
				n.WithState(func(*State) { inspect(n) })
				return nil, errNoStore
			},
		})
		if !errors.Is(err, errNoStore) {
			t.Fatalf("Open() = %v, expected %v", err, errNoStore)
		}
	}
	record := &custody.Record{Body: &custody.Profile{}}
	startBase(func(n *Node) {
		record.Version.Incarnation = custody.Incarnation{Generation: n.state.Ledger.GetGeneration(), Epoch: n.Epoch}
	})
	runs, err := lineage.Open(disk, directories, time.Now())
	requireSuccess(t, err)
	runs.Update(func(own *lineage.State) {
		for range 4095 { // Each failed start saves one epoch.
			own.Epochs = append(own.Epochs, record.Version.Epoch^(1<<20))
		}
	})
	requireSuccess(t, runs.Save())
	startBase(func(n *Node) {
		if n.checkOwnRecord(record); n.computeScope() != DeliverAll {
			t.Error("the base began a takeover because of its own record")
		}
	})
}
