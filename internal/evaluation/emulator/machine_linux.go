package emulator

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"courier/internal/evaluation/emulator/part"
)

// ticksPerSecond is USER_HZ, the unit of the CPU times in /proc.
const ticksPerSecond = 100

// sumFields returns the sum of the numbers at indexes. A missing field counts as 0.
func sumFields(fields []string, indexes ...int) (sum int64) {
	for _, index := range indexes {
		if index < len(fields) {
			number, _ := strconv.ParseInt(fields[index], 10, 64)
			sum += number
		}
	}
	return sum
}

// readMachineUsage returns the counters of the cores on which this process may run, and of the block device that
// has directory. Those of the device are 0 for a file system without one, such as tmpfs.
func readMachineUsage(directory string) (usage part.Usage) {
	var cores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cores) // It fails only with more cores than a CPUSet has.
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		name, times, _ := strings.Cut(line, " ")
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && cores.IsSet(core) {
			const user, nice, system, interrupts, softInterrupts, stolen = 0, 1, 2, 5, 6, 7
			usage.MachineCPUSeconds += float64(sumFields(strings.Fields(times), user, nice, system, interrupts, softInterrupts, stolen)) / ticksPerSecond
		}
	}
	var stat unix.Stat_t
	if unix.Stat(directory, &stat) == nil {
		const reads, readSectors, writes, writtenSectors, busyMilliseconds = 0, 2, 4, 6, 9
		text, _ = os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
		fields := strings.Fields(string(text))
		usage.DiskBusySeconds = float64(sumFields(fields, busyMilliseconds)) / 1000
		usage.DiskBytes, usage.DiskOperations = sumFields(fields, readSectors, writtenSectors)*blockBytes, sumFields(fields, reads, writes)
	}
	return usage
}

// readProcessCPUSeconds returns 0 for a process that has exited.
func readProcessCPUSeconds(processID int64) float64 {
	const user, system = 11, 12 // after the name, which may have spaces
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	return float64(sumFields(strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:])), user, system)) / ticksPerSecond
}

// chooseLoopbackHost returns a random host, whose free ports no other socket is likely to take.
func chooseLoopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
