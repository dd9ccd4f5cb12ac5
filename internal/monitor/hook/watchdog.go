package hook

import (
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// watchdogScript reads the ID of a process group. At the end of its input it kills that group and its own.
const watchdogScript = `trap '' HUP INT TERM; read -r group && { read -r rest; kill -s KILL -- "-$group"; }; kill -s KILL 0`

// A watchdog is the leader of a new process group, which it kills when this process dies and the kernel closes
// its input. A parent-death signal would miss the children of a hook, and exists only on Linux.
type watchdog struct {
	command *exec.Cmd
	input   io.Writer
}

func startWatchdog() (*watchdog, error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &watchdog{command, input}, command.Start()
}

// addProcessGroup also covers the group that the process processID may create for itself.
func (w *watchdog) addProcessGroup(processID int) {
	_, _ = fmt.Fprintln(w.input, processID) // It fails only if the hook has killed its own group.
}

// stopProcess ends the watchdog and leaves the rest of its group running.
func (w *watchdog) stopProcess() {
	_ = w.command.Process.Kill()
	_ = w.command.Wait() // It reports the signal.
}
