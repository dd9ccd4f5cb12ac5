package test

import (
	"os"
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func TestConfigCheckFindsWhatWouldStopTheNextStart(t *testing.T) {
	t.Parallel()
	base := clitest.NewFleet(t).Base
	base.MustRun("config", "check")
	for content, expected := range map[string]string{
		"\n[[watch]]\ndirectory = 'sds'":              "courier.toml:2: watch[0]: only a station",
		"[upload]\ngrowing_upload_interval = '1m'":    `courier.toml:2: key "growing_upload_interval" must come before`,
		"[[watch]]\ndirectory = 'sds'\nquota = '1TB'": `courier.toml:3: key "quota" must come before`,
		"output_directory = 'unmounted'":              "courier.toml:1: output_directory: ",
		"delivery_hook = ['./absent']":                "courier.toml:1: delivery_hook: ",
	} {
		requireSuccess(t, os.WriteFile(filepath.Join(base.Directory, config.FileName), []byte(content), 0o600))
		requireExit(t, base.Run("config", "check"), 1, expected)
	}
}
