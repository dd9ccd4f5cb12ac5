package control

import (
	"io"
	"os"

	"courier/internal/clock"
	"courier/internal/storage/vfs"
)

// FlagName is the hidden flag of "courier run" whose value is the path of a control file.
const FlagName = "emulator-control"

// Attach puts this process under the emulator that wrote the control file at path, and returns the
// file system and the clock for its daemon. The process exits when its standard input closes, so
// that it does not outlive an emulator that is killed.
func Attach(path string) (vfs.FS, clock.Source, error) {
	page, err := Open(path)
	if err != nil {
		return nil, nil, err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	return page.WrapFS(vfs.OS), page.NewClock(), nil
}
