package store

import (
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"courier/internal/storage/vfs"
)

func TestDestinationBeyondThePathLimitGoesToTheVersionsDirectory(t *testing.T) {
	x := newFixture(t, vfs.OS, t.TempDir())
	pathBytes := unix.PathMax - len(filepath.Join(x.root, "delivered/north")+"/")
	directory := strings.Repeat(strings.Repeat("d", 99)+"/", pathBytes/100-1)
	x.sendFiles(newSource(1, directory+strings.Repeat("f", pathBytes-len(directory)), 10))
	requireSuccess(t, verifyDeliveries(t, x.store))
}
