package emulator

import (
	"crypto/sha256"
	"math"
	"syscall"
	"time"

	"courier/internal/evaluation/emulator/part"
)

// meter samples what a share's machine does.
type meter struct {
	share       *share
	lastSeconds float64
	last        part.Usage
}

func (s *share) newMeter() *meter {
	m := &meter{share: s, lastSeconds: time.Since(s.origin).Seconds()}
	m.last = m.readUsage()
	return m
}

func (m *meter) readUsage() part.Usage {
	usage := readMachineUsage(m.share.OutputDirectory)
	usage.EmulatorCPUSeconds, usage.DaemonCPUSeconds = readCPUSeconds(syscall.RUSAGE_SELF), readCPUSeconds(syscall.RUSAGE_CHILDREN)
	for _, n := range m.share.localNodes {
		if processID := n.processID.Load(); processID != 0 {
			usage.DaemonCPUSeconds += readProcessCPUSeconds(processID)
		}
	}
	return usage
}

// readCPUSeconds returns the CPU time of this process, or of its children that have exited.
func readCPUSeconds(who int) float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// recordSample adds what has happened since the last sample to the part.
func (m *meter) recordSample() error {
	s, usage := m.share, m.readUsage()
	sample := part.Sample{StartSeconds: m.lastSeconds, EndSeconds: time.Since(s.origin).Seconds(), Usage: usage.Add(-1, m.last)}
	m.lastSeconds, m.last = sample.EndSeconds, usage
	s.mutex.Lock()
	sample.Lag, s.lag = s.lag, part.Lag{}
	s.mutex.Unlock()
	s.writer.AddSample(sample)
	return nil
}

// measureHashRate returns the bytes that one core hashes in a second, by the fastest of a few trials.
func measureHashRate() float64 {
	data, seconds := make([]byte, 256<<10), math.Inf(1)
	for range 32 {
		start := time.Now()
		sha256.Sum256(data)
		seconds = min(seconds, time.Since(start).Seconds())
	}
	return float64(len(data)) / seconds
}
