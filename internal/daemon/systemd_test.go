package daemon

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/storage/vfs"
)

// slowStoreFS calls wait before it opens a file of the store.
type slowStoreFS struct {
	vfs.FS
	wait func()
}

func (f slowStoreFS) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	if strings.Contains(path, "/"+StoreDirectoryName+"/") {
		f.wait()
	}
	return f.FS.OpenFile(path, flag, mode)
}

func TestWatchdogIsNotifiedWhileTheStoreOpens(t *testing.T) {
	options := createNode(t, identitytest.NewFleet(t), fleet.RoleBase)
	t.Chdir(t.TempDir()) // An absolute path can exceed the limit of a socket address.
	socket, err := net.ListenPacket("unixgram", "notify")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", "notify")
	t.Setenv("WATCHDOG_USEC", "40000")
	options.FS = slowStoreFS{vfs.OS, sync.OnceFunc(func() {
		_ = socket.SetDeadline(time.Now().Add(30 * time.Second))
		for range 8 { // two watchdog timeouts
			message := make([]byte, 100)
			if length, _, err := socket.ReadFrom(message); string(message[:length]) != "WATCHDOG=1" {
				t.Errorf("systemd received %q (error %v), expected WATCHDOG=1", message[:length], err)
			}
		}
	})}
	if err := Run(t.Context(), options); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
