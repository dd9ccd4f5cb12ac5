package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
