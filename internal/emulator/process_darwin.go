package emulator

import "syscall"

// setParentDeathSignal does nothing: macOS has no such signal. A paused daemon gets SIGHUP and
// SIGCONT when its process group is orphaned.
func setParentDeathSignal(*syscall.SysProcAttr) {}

// readUsage returns zeros: macOS has no /proc.
func (*process) readUsage() (footprint Footprint, peakRSSBytes int64) { return Footprint{}, 0 }
