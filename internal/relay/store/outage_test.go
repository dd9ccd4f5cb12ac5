package store

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/vfs"
)

func TestOutageDuringRebuildLosesNoPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, pieces, isOutage := vfs.NewMemory(), generatePieces(t, 2, 2, 2, 2), false
		requireSuccess(t, createStore(t, memory, testQuotaBytes, pieces...).Close())
		editFile(t, memory, testIndexPath, func([]byte) []byte { return nil })
		store, err := openStoreWithStep(vfs.Inject(memory, func(op vfs.Op, path string) error {
			if isOutage && op == vfs.OpRead && strings.HasSuffix(path, ".pack") {
				return syscall.EIO
			}
			return nil
		}), testQuotaBytes, 1)
		requireSuccess(t, err)
		for second := range 1000 {
			isOutage = second < 900
			_ = store.Maintain(t.Context(), true) // It fails during the outage.
			time.Sleep(time.Second)
		}
		store.requirePieces(t, pieces...)
	})
}

func TestIndexDamageWithoutSyncMarkerLosesNoPiece(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 5, 5)
	store := createStore(t, memory, testQuotaBytes, pieces[:2]...)
	commitOffset := int(store.index.log.Size())
	requireSuccess(t, store.commitPieces(pieces[2:]...))
	image := memory.Crash(nil)
	editFile(t, image, testIndexPath, flipByte(commitOffset+30))
	store = restartStore(t, image)
	requireSuccess(t, store.Maintain(t.Context(), true))
	store.requirePieces(t, pieces...)
}

func TestPieceIsAnnouncedAgainAfterAShortOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pieces, isOutage, announcementCount := generatePieces(t, 2), false, 0
		store := createStore(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
			if isOutage && op == vfs.OpRead && strings.HasSuffix(path, ".pack") {
				return syscall.EIO
			}
			return nil
		}), testQuotaBytes, pieces...)
		store.options.OnPiecesFound = func() { announcementCount++ }
		isOutage = true
		_ = store.comparePiece(pieces[0], 0) // as a contact would
		isOutage = false
		time.Sleep(suspectRetryInterval)
		requireSuccess(t, store.Maintain(t.Context(), false))
		if announcementCount == 0 || store.CountSuspects() > 0 {
			t.Errorf("%d announcements and %d suspects, expected an announcement and no suspect", announcementCount, store.CountSuspects())
		}
	})
}
