package archive

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

func FuzzReserveSurvivesDamageToOneSlot(f *testing.F) {
	nodes := newFixture(f)
	source := nodes.newBaseLedger()
	source.Acknowledge(custody.NewIDSet(getFileID(0)))
	f.Add(uint16(0), []byte{})
	f.Add(uint16(len(reserveHeader)), []byte{0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		disk, ledger, keyring := vfs.NewMemory(), custody.NewLedger(nodes.relay.ID, 1, nodes.relay), identity.NewKeyring(nodes.relay)
		requireSuccess(t, OpenReserve(disk, "/", ledger, keyring).SaveRecords(ListReserved(source)))
		content, err := vfs.ReadFile(disk, "/reserve")
		copy(content[offset%reserveSlotBytes:reserveSlotBytes], damage)
		requireSuccess(t, err, vfs.WriteFileAtomic(disk, "/reserve", content, 0o600))
		if OpenReserve(disk, "/", ledger, keyring); !ledger.Delivered().Equal(source.Delivered()) {
			t.Errorf("the reserve acks %d files, expected only %s", ledger.Delivered().Len(), getFileID(0))
		}
	})
}
