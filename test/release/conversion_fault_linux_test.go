package release

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"courier/internal/cli/clitest"
	"courier/internal/config"
)

var conversionFault = flag.String("conversion-fault", "",
	`interrupt the first starts on each extracted store at random points: "kill" needs strace, and "full-disk" needs root`)

const (
	faultyStartCount = 2
	// maxRunDuration limits how long a daemon continues after its start.
	maxRunDuration = 200 * time.Millisecond
)

// mountFleetDisk puts the empty f.directory on a tmpfs, if the fault needs one.
func (f *pinnedFleet) mountFleetDisk() {
	if *conversionFault == "full-disk" {
		requireSuccess(f.t, unix.Mount("tmpfs", f.directory, "tmpfs", 0, ""))
		f.t.Cleanup(func() { requireSuccess(f.t, unix.Unmount(f.directory, unix.MNT_DETACH)) })
	}
}

// interruptConversions starts each node with -conversion-fault, and leaves it stopped.
func (f *pinnedFleet) interruptConversions() {
	if *conversionFault == "" {
		return
	}
	settingsPaths, err := filepath.Glob(filepath.Join(f.directory, "*", config.FileName))
	requireSuccess(f.t, err)
	for _, path := range settingsPaths {
		for range faultyStartCount {
			f.startWithFault(filepath.Dir(path))
		}
	}
}

func (f *pinnedFleet) startWithFault(nodeDirectory string) {
	var prefix []string
	var fault string
	switch *conversionFault {
	case "kill":
		calls := []string{"fsync", "fdatasync", "renameat", "unlinkat", "pwrite64"}
		call := calls[rand.N(len(calls))]
		fault = fmt.Sprintf("inject=%s:signal=KILL:when=%d", call, 1+rand.N(2<<rand.N(5))) // strace counts the calls of each thread.
		prefix = []string{"strace", "-f", "-o", "/dev/null", "-e", "trace=" + call, "-e", fault}
	case "full-disk":
		var disk unix.Statfs_t
		requireSuccess(f.t, unix.Statfs(f.directory, &disk))
		freeBlockCount := rand.N(uint64(2) << rand.N(7))
		fault = fmt.Sprintf("%d free blocks", freeBlockCount)
		f.resizeFleetDisk(disk.Blocks - disk.Bfree + freeBlockCount)
		defer f.resizeFleetDisk(disk.Blocks)
	default:
		f.t.Fatalf("-conversion-fault is %q, expected kill or full-disk", *conversionFault)
	}
	arguments := append(prefix, clitest.GetBinary(f.t), "run", "-d", nodeDirectory, "--listen", clitest.NewListenAddress(), "--no-discovery")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	log, err := command.StderrPipe()
	requireSuccess(f.t, err)
	requireSuccess(f.t, command.Start())
	hasStarted := false // The API cannot tell, because a full disk has no space for its address.
	for lines := bufio.NewScanner(log); !hasStarted && lines.Scan(); {
		hasStarted = strings.Contains(lines.Text(), "node started")
	}
	time.Sleep(rand.N(maxRunDuration))
	_ = unix.Kill(-command.Process.Pid, unix.SIGKILL) // The daemon may have exited, but its PID is not yet free.
	f.t.Logf("%s with %s: started %t, %v", filepath.Base(nodeDirectory), fault, hasStarted, command.Wait())
	clitest.WaitUntil(f.t, "the process group has ended", func() bool { return unix.Kill(-command.Process.Pid, 0) != nil })
}

func (f *pinnedFleet) resizeFleetDisk(blockCount uint64) {
	requireSuccess(f.t, unix.Mount("", f.directory, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", blockCount)))
}
