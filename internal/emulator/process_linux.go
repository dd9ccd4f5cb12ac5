package emulator

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// setParentDeathSignal covers a paused daemon, which cannot notice that its standard input closed.
func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// measureResources returns the peak RSS and the open descriptors, or zeros after the exit. It reads
// /proc because the ru_maxrss of a child starts at the RSS of its parent.
func (p *process) measureResources() Resources {
	var resources Resources
	if p.lifetime.Err() != nil {
		return resources
	}
	directory := fmt.Sprintf("/proc/%d/", p.command.Process.Pid)
	if status, err := os.ReadFile(directory + "status"); err == nil {
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		var kibibytes int64
		if _, err := fmt.Sscan(value, &kibibytes); err == nil {
			resources.PeakRSSBytes = kibibytes << 10
		}
	}
	if descriptors, err := os.ReadDir(directory + "fd"); err == nil {
		resources.PeakDescriptors = len(descriptors)
	}
	return resources
}
