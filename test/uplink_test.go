package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func TestRcloneHookMovesEveryVersionAndEndsWithTheNewest(t *testing.T) {
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip("rclone is not installed")
	}
	x, remote := newBaseTest(t), filepath.Join(t.TempDir(), "remote")
	script, err := filepath.Abs("../packaging/uplink/rclone-hook.sh")
	x.requireSuccess(err, os.WriteFile(remote, nil, 0o644)) // uploads fail while the remote is a file
	x.base.Configure(func(c *config.Config) {
		c.DeliveryHook = []string{"env", "RCLONE_CONFIG=" + os.DevNull, script, "move", remote}
	})
	const path = "sds/-day [1] $(id).mseed"
	sendVersion := func(content string) api.File { // all versions have one size and one modification time
		source := filepath.Join(x.sourceDirectory, path)
		x.requireSuccess(os.MkdirAll(filepath.Dir(source), 0o755), os.WriteFile(source, []byte(content), 0o644),
			os.Chtimes(source, time.Time{}, time.Unix(1e9, 0)))
		return x.station.Send("--root", x.sourceDirectory, source)[0]
	}
	waitForUploads := func(expectedCount int) {
		clitest.WaitUntil(t, "the hook has moved every file", func() bool {
			movedCount := 0
			for _, file := range x.base.ListFiles("--state", "delivered") {
				if _, err := os.Stat(string(file.Destination)); os.IsNotExist(err) {
					movedCount++
				}
			}
			return movedCount == expectedCount
		})
	}

	late := sendVersion("one") // superseded before its hook succeeds
	replaced := sendVersion("two")
	x.station.Visit(x.base.Start())
	x.waitForWarning("delivery_hook_failed", true)
	x.requireSuccess(os.Remove(remote))
	waitForUploads(2)
	newest := sendVersion("new")
	x.station.Visit(x.base)
	waitForUploads(3)

	x.expectContent(remote+"/files/north/"+path, newest)
	hasContent := map[string]bool{}
	for _, file := range clitest.SummarizeTree(t, remote+"/versions") {
		hasContent[file.SHA256] = true
	}
	if !hasContent[late.SHA256] || !hasContent[replaced.SHA256] {
		t.Errorf("the remote's versions have the hashes %v, expected %s and %s", hasContent, late.SHA256, replaced.SHA256)
	}
}
