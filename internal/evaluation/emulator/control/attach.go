package control

import (
	"io"
	"os"
	"strconv"

	"courier/internal/clock"
	"courier/internal/storage/vfs"
)

// FlagName is the hidden flag of "courier run" whose value is the path of a control file.
const FlagName = "emulator-control"

// SpeedVariable names the environment variable that has the emulation's speed, if it has one. The control file cannot, because
// released daemons check its size.
const SpeedVariable = "COURIER_EMULATOR_SPEED"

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
	source := page.NewClock()
	if speed, _ := strconv.ParseFloat(os.Getenv(SpeedVariable), 64); speed > 0 {
		source = clock.Accelerated{Source: source, Speed: speed}
	}
	return page.WrapFS(vfs.OS), source, nil
}
