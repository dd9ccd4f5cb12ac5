package push

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
	"courier/internal/push/bundle"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// damageBlock flips a bit in each stored copy of block below the store in directory.
func damageBlock(t *testing.T, disk vfs.FS, directory string, block []byte) {
	packs, err := disk.ReadDir(filepath.Join(directory, "packs"))
	requireSuccess(t, err)
	damaged := bytes.Clone(block)
	damaged[0] ^= 1
	for _, pack := range packs {
		path := filepath.Join(directory, "packs", pack.Name())
		content, readErr := vfs.ReadFile(disk, path)
		file, err := disk.OpenFile(path, os.O_WRONLY, 0)
		requireSuccess(t, readErr, err)
		_, err = file.WriteAt(bytes.ReplaceAll(content, block, damaged), 0)
		requireSuccess(t, err, file.Close())
	}
}

func startBase(t *testing.T) (identitytest.Fleet, *Service) {
	authority, disk := identitytest.NewFleet(t), vfs.NewMemory()
	requireSuccess(t, createNodeDirectory(disk), base.Initialize(disk, testDirectory, config.Default(), true))
	return authority, openBase(t, authority.EnrollNode("base", fleet.RoleBase), disk)
}

func openBase(t *testing.T, self *identity.Identity, disk vfs.FS) *Service {
	service, err := base.Open(role.Options{
		Directory: testDirectory, Identity: self, Config: config.Default(),
		FS: disk, Clock: testClock{time.Now()}, Logger: slog.New(slog.DiscardHandler),
	})
	requireSuccess(t, err)
	return Open(service.GetCore(), LoadState(disk, testDirectory))
}

func TestBaseHealsADamagedPush(t *testing.T) {
	authority, s := startBase(t)
	sealed := sealPush(t, authority, authority.EnrollNode("relay", fleet.RoleRelay), bundle.KindFiles, 1, "file", "content")
	requireSuccess(t, s.receivePush(sealed))
	push := sealed.record.Body.(*custody.Push)
	readPiece := func(store *pieceStore) error {
		return store.ReadPieces(push.ID, []piece.Range{{}}, func(piece.Range) piece.Writer { return piece.DiscardWriter{} })
	}
	for _, store := range append(s.listStores(), s.pieceStore) {
		damageBlock(t, s.core.FS, store.directory, sealed.pieces[0].Blocks[0])
		if readPiece(store) == nil {
			t.Fatalf("%s has returned a damaged piece", store.directory)
		}
		if s.needsPieces(push) {
			t.Errorf("after damage to %s the base reports the push as lost, which lets later pushes overtake it", store.directory)
		}
		s.maintainStore(t.Context())
		if err := readPiece(store); err != nil {
			t.Fatalf("after the maintenance, ReadPieces in %s = %v, expected the restored piece", store.directory, err)
		}
	}
}
