package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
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
