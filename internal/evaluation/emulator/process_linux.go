package emulator

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"courier/internal/evaluation/emulator/audit"
)

// setParentDeathSignal covers a paused daemon, which cannot notice that its standard input closed.
func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// readUsage returns the memory, the open descriptors and the peak RSS, or zeros after the exit. It reads
// /proc because the ru_maxrss of a child starts at the RSS of its parent.
func (p *process) readUsage() (footprint audit.Footprint, peakRSSBytes int64) {
	if p.lifetime.Err() != nil {
		return audit.Footprint{}, 0
	}
	directory := fmt.Sprintf("/proc/%d/", p.command.Process.Pid)
	if status, err := os.ReadFile(directory + "status"); err == nil {
		footprint.RSSBytes, peakRSSBytes = parseStatusBytes(string(status), "VmRSS:"), parseStatusBytes(string(status), "VmHWM:")
		footprint.AnonymousBytes = parseStatusBytes(string(status), "RssAnon:")
	}
	if descriptors, err := os.ReadDir(directory + "fd"); err == nil {
		footprint.Descriptors = len(descriptors)
	}
	return footprint, peakRSSBytes
}

// parseStatusBytes returns a size from /proc/PID/status, or 0 if an exiting process no longer has it.
func parseStatusBytes(status, key string) int64 {
	_, value, _ := strings.Cut(status, key)
	var kibibytes int64
	if _, err := fmt.Sscan(value, &kibibytes); err != nil {
		return 0
	}
	return kibibytes << 10
}

func countWrittenBytes(state *os.ProcessState) int64 {
	return int64(state.SysUsage().(*syscall.Rusage).Oublock) * blockBytes //nolint:unconvert // It has 32 bits on ARM.
}
