package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func TestPushesKeepPrivateFilesPrivate(t *testing.T) {
	t.Parallel()
	testFleet, sourceDirectory := clitest.NewFleet(t), t.TempDir()
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	configPath, patchPath := filepath.Join(station.Directory, config.FileName), filepath.Join(sourceDirectory, "patch")
	requireSuccess(t, os.Chmod(configPath, 0o600))
	requireSuccess(t, os.WriteFile(configPath+".tmp", nil, 0o644))
	requireSuccess(t, os.WriteFile(patchPath, []byte(`quota = "7GB"`), 0o644))
	for name, mode := range map[string]fs.FileMode{"key": 0o640, "script": 0o700} {
		requireSuccess(t, os.WriteFile(filepath.Join(sourceDirectory, name), []byte("secret"), mode))
		base.MustRun("push", "--fleet", testFleet.Directory, "--to", "station", filepath.Join(sourceDirectory, name))
	}
	base.MustRun("config", "push", "--fleet", testFleet.Directory, "--to", "station", patchPath)
	station.Connect(base)
	clitest.WaitUntil(t, "the station keeps the settings", func() bool {
		document, _ := os.ReadFile(configPath)
		return strings.Contains(string(document), "7GB")
	})
	for path, expectedMode := range map[string]fs.FileMode{"inbox/key": 0o600, "inbox/script": 0o700, config.FileName: 0o600} {
		info, err := os.Stat(filepath.Join(station.Directory, path))
		requireSuccess(t, err)
		if info.Mode() != expectedMode {
			t.Errorf("%s has mode %s, expected %s", path, info.Mode(), expectedMode)
		}
	}
}
