package release

import (
	"bufio"
	"errors"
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
	`interrupt the first starts on each extracted store at random points: "kill" needs strace, "full-disk" root, and "power-loss" both`)

const (
	faultyStartCount = 2
	// maxRunDuration limits how long a daemon continues after its start.
	maxRunDuration = 200 * time.Millisecond
)

// mountFleetDisk puts the empty f.directory on a file system of its own, if the fault needs one.
func (f *pinnedFleet) mountFleetDisk() {
	switch *conversionFault {
	case "full-disk":
		f.runCommand("mount", "-t", "tmpfs", "tmpfs", f.directory)
	case "power-loss":
		f.runCommand("mkfs.ext4", "-q", "-E", "lazy_journal_init", f.getImagePath(), "2G")
		f.runCommand("mount", "-o", "loop", f.getImagePath(), f.directory)
	default:
		return
	}
	f.t.Cleanup(func() { requireSuccess(f.t, unix.Unmount(f.directory, unix.MNT_DETACH)) })
}

func (f *pinnedFleet) getImagePath() string { return f.directory + ".ext4" }

func (f *pinnedFleet) runCommand(name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		f.t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

// cutPower discards what ext4 has not committed, and mounts it again.
func (f *pinnedFleet) cutPower() {
	const shutdownRequest, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	descriptor, err := unix.Open(f.directory, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	requireSuccess(f.t, err)
	requireSuccess(f.t, errors.Join(unix.IoctlSetPointerInt(descriptor, shutdownRequest, noLogFlush), unix.Close(descriptor)))
	clitest.WaitUntil(f.t, "the disk is unmounted", func() bool { return unix.Unmount(f.directory, 0) == nil })
	f.runCommand("mount", "-o", "loop", f.getImagePath(), f.directory)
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
	case "power-loss":
		f.runCommand("sync", "-f", f.directory)
		defer f.cutPower()
		fallthrough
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
		f.t.Fatalf("-conversion-fault is %q, expected kill, full-disk or power-loss", *conversionFault)
	}
	arguments := append(prefix, clitest.GetBinary(f.t), "run", "-d", nodeDirectory, "--listen", clitest.NewListenAddress(), "--no-discovery")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	log, err := command.StderrPipe()
	requireSuccess(f.t, err)
	requireSuccess(f.t, command.Start())
	hasStarted := false // The API cannot tell, because a full disk has no space for its address.
	lines := bufio.NewScanner(log)
	for !hasStarted && lines.Scan() {
		f.t.Log(lines.Text())
		hasStarted = strings.Contains(lines.Text(), "node started")
	}
	time.Sleep(rand.N(maxRunDuration))
	_ = unix.Kill(-command.Process.Pid, unix.SIGKILL) // The daemon may have exited, but its PID is not yet free.
	for lines.Scan() {
		f.t.Log(lines.Text())
	}
	f.t.Logf("%s with %s: started %t, %v", filepath.Base(nodeDirectory), fault, hasStarted, command.Wait())
	clitest.WaitUntil(f.t, "the process group has ended", func() bool { return unix.Kill(-command.Process.Pid, 0) != nil })
}

func (f *pinnedFleet) resizeFleetDisk(blockCount uint64) {
	requireSuccess(f.t, unix.Mount("", f.directory, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", blockCount)))
}
