package hook

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// watchdogScript reads the process ID of a program. At the end of its input it kills its own process group, that
// program, their descendants and the groups that those lead. A program such as timeout(1) has a group of its own.
// Each process is printed and stopped when it is found, so that it cannot start another or orphan its children.
const watchdogScript = `trap '' HUP INT PIPE TERM
read -r program && read -r rest
list_processes() {
	[ -r /proc/self/stat ] || exec ps -A -o pid= -o ppid= -o pgid=
	set +f && export LC_ALL=C && exec grep -aho '^[0-9]* (.*) . [0-9]* [0-9]* ' /proc/[0-9]*/stat
}
set -f
found=' '
for attempt in 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16; do
	previous=$found IFS='
'
	for line in $(list_processes); do
		IFS=' ' && set -- $line && process=$1 && shift $(($# - 2)) && parent=$1 group=$2
		case " $process $parent " in *" $$ "*) continue ;; esac
		case $found in *" $process "*) continue ;; esac
		case " $$ $program$found" in *" $process "* | *" $parent "* | *" $group "*) found="$found$process "; echo "$process"; kill -s STOP "$process" ;; esac
	done
	[ "$found" != "$previous" ] || break
done
IFS=' '
kill -s KILL $program $found
[ -z "$program" ] || kill -s KILL -- "-$program"
kill -s KILL 0`

// killTimeout limits the wait for a watchdog that cannot list the processes.
const killTimeout = 5 * time.Second

// A watchdog is the leader of a new process group. It kills a program in that group when this process dies and the
// kernel closes its input. A parent-death signal would miss the children of a hook, and exists only on Linux.
type watchdog struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *strings.Builder
}

func startWatchdog() (*watchdog, error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	output := &strings.Builder{}
	command.Stdout, command.WaitDelay = output, time.Second
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &watchdog{command, input, output}, command.Start()
}

// addProcessGroup also covers the process processID if it leaves the group of the watchdog.
func (w *watchdog) addProcessGroup(processID int) {
	_, _ = fmt.Fprintln(w.input, processID) // It fails only if the hook has killed its own group.
}

// stopProcess ends the watchdog and leaves the rest of its group running.
func (w *watchdog) stopProcess() {
	_ = w.command.Process.Kill()
	_ = w.command.Wait() // It reports the signal.
}

// killProgram does what the death of this process would, and returns once the watchdog has sent its signals.
// If ctx ends first, it kills the processes that the watchdog has stopped so far.
func (w *watchdog) killProgram(ctx context.Context) {
	_ = w.input.Close()
	cancelKill := context.AfterFunc(ctx, func() { _ = syscall.Kill(-w.command.Process.Pid, syscall.SIGKILL) })
	defer cancelKill()
	_ = w.command.Wait() // The watchdog kills itself last.
	if ctx.Err() == nil {
		return
	}
	for field := range strings.FieldsSeq(w.output.String()) {
		if processID, err := strconv.Atoi(field); err == nil && processID > 1 {
			_ = syscall.Kill(processID, syscall.SIGKILL)
		}
	}
}
