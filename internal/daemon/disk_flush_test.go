package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/storage/vfs"
)

func TestOnlyAUSBDiskWithoutAReportedCacheIsUnflushed(t *testing.T) {
	root := t.TempDir()
	for path, content := range map[string]string{
		"usb2/sda/queue/write_cache": "write through\n",
		"usb2/sda/sda1/partition":    "1\n",
		"usb2/sdb/queue/write_cache": "write back\n",
		"ata1/sdc/queue/write_cache": "write through\n",
		"virtual/dm-0/slaves/.keep":  "",
	} {
		path = filepath.Join(root, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Symlink("../../../usb2/sda/sda1", filepath.Join(root, "virtual/dm-0/slaves/sda1")); err != nil {
		t.Fatal(err)
	}
	for device, expected := range map[string]string{"usb2/sda": "sda", "usb2/sda/sda1": "sda", "virtual/dm-0": "sda", "usb2/sdb": "", "ata1/sdc": "", "absent": ""} {
		if name := findUnflushedDevice(filepath.Join(root, device)); name != expected {
			t.Errorf("findUnflushedDevice(%q) = %q, expected %q", device, name, expected)
		}
	}
}

func TestEveryDeviceOfABtrfsFileSystemIsExamined(t *testing.T) {
	var source unix.Stat_t
	root, err := filepath.EvalSymlinks(t.TempDir())
	err = errors.Join(err, unix.Stat(os.DevNull, &source))
	for _, path := range []string{"data disk/node", "dev/block", "ata1/sda", "fs/btrfs/1/devices/sda", "fs/btrfs/1/devices/sdb", "fs/btrfs/2/devices/sdc"} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(root, path), 0o700))
	}
	number := uint64(source.Rdev) //nolint:unconvert // Its type depends on the system.
	if err := errors.Join(err, os.Symlink("../../ata1/sda", fmt.Sprintf("%s/dev/block/%d:%d", root, unix.Major(number), unix.Minor(number)))); err != nil {
		t.Fatal(err)
	}
	mounts := []*procfs.MountInfo{{MountPoint: root + `/data\040disk`, Source: os.DevNull}, {MountPoint: root + "/data"}, {MountPoint: "/"}}
	devices := listBlockDevices(root, mounts, root+"/data disk/node")
	for device, expected := range map[string]bool{"ata1/sda": true, "fs/btrfs/1/devices/sdb": true, "fs/btrfs/2/devices/sdc": false} {
		if slices.Contains(devices, filepath.Join(root, device)) != expected {
			t.Errorf("listBlockDevices = %q, expected it to list %s: %t", devices, device, expected)
		}
	}
}

func TestBaseWarnsOfAnUnflushedOutputDisk(t *testing.T) {
	for cacheMode, expected := range map[string]bool{"write through": true, "write back": false} {
		options := createNode(t, identitytest.NewFleet(t), fleet.RoleBase)
		mountPoint, device := t.TempDir(), filepath.Join(t.TempDir(), "usb2", "sda")
		options.Config.OutputDirectory = filepath.Join(mountPoint, "incoming")
		options.listDevices = func(directory string) []string {
			if strings.HasPrefix(directory, mountPoint) {
				return []string{device}
			}
			return nil
		}
		var status api.Status
		options.Control = func(ctx context.Context, node api.Node) (err error) {
			if status, err = node.GetStatus(ctx); err != nil {
				return err
			}
			return context.Canceled
		}
		err := errors.Join(
			os.MkdirAll(filepath.Join(device, "queue"), 0o700),
			os.WriteFile(filepath.Join(device, "queue", "write_cache"), []byte(cacheMode), 0o600),
			InitializeStore(vfs.OS, options.Directory, fleet.RoleBase, options.Config, true),
		)
		if err != nil {
			t.Fatal(err)
		}
		if err := Run(t.Context(), options); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		if codes := api.ListWarningCodes(status.Warnings); slices.Contains(codes, "disk_not_flushed") != expected {
			t.Errorf("with the cache mode %q the warnings are %q, expected disk_not_flushed: %t", cacheMode, codes, expected)
		}
	}
}
