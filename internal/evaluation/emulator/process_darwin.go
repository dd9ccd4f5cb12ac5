package emulator

import (
	"os"
	"syscall"

	"courier/internal/evaluation/emulator/audit"
)

// setParentDeathSignal does nothing: macOS has no such signal. A paused daemon gets SIGHUP and
// SIGCONT when its process group is orphaned.
func setParentDeathSignal(*syscall.SysProcAttr) {}

// readUsage returns zeros: macOS has no /proc.
func (*process) readUsage() (footprint audit.Footprint, peakRSSBytes int64) {
	return audit.Footprint{}, 0
}

// countWrittenBytes returns 0: macOS counts operations in ru_oublock.
func countWrittenBytes(*os.ProcessState) int64 { return 0 }
