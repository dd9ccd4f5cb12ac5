// Command roofline measures the CPU time of each operation that the pipeline must apply to every
// byte, and sums them into the least CPU time per GB that the design allows on this machine.
//
// Usage: go run ./bench/roofline
//
// It writes 1 GiB to TMPDIR, which must be on a real disk.
package main

import (
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"
)

const (
	sampleBytes = 1 << 30
	sampleCount = 3
)

// A primitive is an operation on payload.
type primitive struct {
	name string
	// dataCount and parityCount are how often a delivered byte undergoes the operation when it
	// travels in data pieces and in parity pieces.
	dataCount, parityCount float64
	// processSample applies the operation to sampleBytes.
	processSample func()
}

func main() {
	file := createScratchFile()
	defer file.Close()
	sealBlocks, openBlocks := prepareCipher()
	// The spool has one parity page for every 16 data pages.
	const writeCount = 3 + 1.0/16
	primitives := []primitive{
		{"SHA-256", 2, 2, prepareSHA256()},
		{"BLAKE3", 2, 2, prepareBLAKE3()},
		{"CRC-32C", 6, 6, prepareChecksum()},
		{"encrypt", 1, 1, sealBlocks},
		{"decrypt", 1, 1, openBlocks},
		{"encode or decode, k=16", 0, 2, prepareErasure()},
		{"direct write and fsync", writeCount, writeCount + 1, prepareWrite(file)},
		{"direct read", 3, 3, prepareRead(file.ReadBulkAt)},
		{"cached read", 1, 1, prepareRead(file.ReadAt)},
		{"loopback TCP, both ends", 2, 2, prepareLoopback()},
	}
	var dataSeconds, paritySeconds float64
	fmt.Println("operation\tcpu_s_per_gb\tmb_per_s\tdata_count\tparity_count")
	for _, p := range primitives {
		cpuSeconds, wallSeconds := measurePerGigabyte(p.processSample)
		dataSeconds += p.dataCount * cpuSeconds
		paritySeconds += p.parityCount * cpuSeconds
		fmt.Printf("%s\t%.3f\t%.0f\t%.3g\t%.3g\n", p.name, cpuSeconds, 1000/wallSeconds, p.dataCount, p.parityCount)
	}
	fmt.Printf("roofline, data\t%.2f\nroofline, parity\t%.2f\n", dataSeconds, paritySeconds)
	printSupplement()
}

// measurePerGigabyte returns the medians of sampleCount calls of processSample.
func measurePerGigabyte(processSample func()) (cpuSeconds, wallSeconds float64) {
	var cpuTimes, wallTimes []time.Duration
	for range sampleCount {
		cpuStart, wallStart := readCPUTime(), time.Now()
		processSample()
		cpuTimes, wallTimes = append(cpuTimes, readCPUTime()-cpuStart), append(wallTimes, time.Since(wallStart))
	}
	slices.Sort(cpuTimes)
	slices.Sort(wallTimes)
	const gigabytes = sampleBytes / 1e9
	return cpuTimes[sampleCount/2].Seconds() / gigabytes, wallTimes[sampleCount/2].Seconds() / gigabytes
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	exitOnError(err)
	return value
}
