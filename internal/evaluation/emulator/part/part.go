// Package part stores what one machine has observed of an emulation. A part is a record log, so it is
// readable after a power cut, and a share that resumes appends to it. A file takes about 15 bytes in all parts together.
package part

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/placement"
	"courier/internal/evaluation/scenario"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var logFormat = recordlog.Format{Name: "emulation part", Version: 1}

// maxFrameEvents keeps a frame below [recordlog.MaxRecordBytes].
const maxFrameEvents = 1 << 16

// Plan is what all shares of one run have in common.
type Plan struct {
	ScenarioDigest string              `json:"scenario_digest"`
	FileCount      int                 `json:"file_count"`
	EndSeconds     float64             `json:"end_s"`
	Scale          float64             `json:"scale"`
	Seed           uint64              `json:"seed"`
	Speed          float64             `json:"speed"`
	Start          time.Time           `json:"start"`
	Machines       []placement.Machine `json:"machines"`
}

// Launch describes a start of a share. Each one after the first is a resumption.
type Launch struct {
	Plan         Plan `json:"plan"`
	MachineIndex int  `json:"machine_index"`
	CoreCount    int  `json:"core_count"`
	// HashBytesPerSecond is the speed of SHA-256 on one core.
	HashBytesPerSecond float64 `json:"hash_bytes_per_s"`
	// SetupSeconds is how long it took to start the daemons, and ReadySeconds when that ended, after Plan.Start.
	SetupSeconds float64 `json:"setup_s"`
	ReadySeconds float64 `json:"ready_s"`
}

// Usage holds a machine's counters, or their increase. Times are real, and those of the CPU are sums over its cores.
type Usage struct {
	DaemonCPUSeconds   float64 `json:"daemon_cpu_s"`
	EmulatorCPUSeconds float64 `json:"emulator_cpu_s"`
	// MachineCPUSeconds includes other programs, interrupts, and the time that a hypervisor took.
	MachineCPUSeconds float64 `json:"machine_cpu_s"`
	DiskBusySeconds   float64 `json:"disk_busy_s"`
	DiskBytes         int64   `json:"disk_bytes"`
	DiskOperations    int64   `json:"disk_operations"`
}

// Add returns u plus sign times other.
func (u Usage) Add(sign int64, other Usage) Usage {
	factor := float64(sign)
	return Usage{
		u.DaemonCPUSeconds + factor*other.DaemonCPUSeconds, u.EmulatorCPUSeconds + factor*other.EmulatorCPUSeconds,
		u.MachineCPUSeconds + factor*other.MachineCPUSeconds, u.DiskBusySeconds + factor*other.DiskBusySeconds,
		u.DiskBytes + sign*other.DiskBytes, u.DiskOperations + sign*other.DiskOperations,
	}
}

// Lag is the longest delay, in real seconds, with which a machine began each kind of scheduled action.
type Lag struct {
	LinkSeconds  float64 `json:"link_s"`
	OfferSeconds float64 `json:"offer_s"`
	FaultSeconds float64 `json:"fault_s"`
}

// Merge returns the longer of each delay.
func (l Lag) Merge(other Lag) Lag {
	return Lag{max(l.LinkSeconds, other.LinkSeconds), max(l.OfferSeconds, other.OfferSeconds), max(l.FaultSeconds, other.FaultSeconds)}
}

// Sample measures a machine between two times, in real seconds after Plan.Start.
type Sample struct {
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	Usage
	Lag Lag `json:"lag"`
}

// Summary ends a launch.
type Summary struct {
	Resources map[scenario.Role]audit.Resources `json:"resources"`
	// Error is empty if the share has played to the end.
	Error string `json:"error,omitempty"`
}

// Part is the content of a part's file.
type Part struct {
	Launches []Launch // at least one
	// Events is in the order of recording. In place of a hash and an mtime, its files have a digest of 32 bits.
	Events  []audit.Event
	Samples []Sample
	// Summary is that of the last launch, or nil if that was killed.
	Summary *Summary
}

// frame is one record of the log, as compressed JSON.
type frame struct {
	Launch  *Launch  `json:"launch,omitempty"`
	Events  columns  `json:"events,omitzero"`
	Samples []Sample `json:"samples,omitempty"`
	Summary *Summary `json:"summary,omitempty"`
}

// openLog passes each frame at path to visit.
func openLog(path string, visit func(*frame) error) (*recordlog.Log, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	log, recovery, err := recordlog.Open(vfs.OS, path, logFormat, func(_ int64, record []byte) error {
		var decoded frame
		text, err := decompressor.DecodeAll(record, nil)
		if err == nil {
			err = json.Unmarshal(text, &decoded)
		}
		if err != nil {
			return err
		}
		return visit(&decoded)
	})
	if err == nil && recovery.DamagedBytes > 0 {
		return nil, errors.Join(fmt.Errorf("part %s has %d damaged bytes", path, recovery.DamagedBytes), log.Close())
	}
	return log, err
}

var errFoundPlan = errors.New("the plan has been read")

// ReadPlan returns the plan of the part at path.
func ReadPlan(path string) (plan Plan, err error) {
	log, err := openLog(path, func(first *frame) error {
		if first.Launch == nil {
			return nil
		}
		plan = first.Launch.Plan
		return errFoundPlan
	})
	if err == nil {
		err = errors.Join(fmt.Errorf("part %s has no plan", path), log.Close())
	} else if errors.Is(err, errFoundPlan) {
		err = nil
	}
	return plan, err
}

// Read returns the part at path, whose plan must be for s.
func Read(path string, s *scenario.Scenario) (*Part, error) {
	read, decoder := new(Part), newDecoder(s)
	log, err := openLog(path, func(next *frame) (err error) {
		if next.Launch != nil {
			read.Launches = append(read.Launches, *next.Launch)
		}
		read.Samples, read.Summary = append(read.Samples, next.Samples...), next.Summary
		read.Events, err = decoder.appendEvents(read.Events, &next.Events)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(read.Launches) == 0 {
		err = fmt.Errorf("part %s has no plan", path)
	}
	return read, errors.Join(err, log.Close())
}

// Writer appends to a part. It is safe for concurrent use.
type Writer struct {
	log        *recordlog.Log
	compressor *zstd.Encoder
	syncMutex  sync.Mutex // keeps the frames in order

	mutex   sync.Mutex
	encoder *encoder
	frames  []*frame // not yet in log; the last one is being filled
}

// OpenWriter durably records launch at path: in a new part, or if isResumed at the end of the existing one.
// fileIndexes has the index in s.Files of each STATION/PATH that the machine offers or receives.
func OpenWriter(path string, isResumed bool, launch Launch, s *scenario.Scenario, fileIndexes map[string]int) (_ *Writer, err error) {
	w := &Writer{encoder: newEncoder(s, fileIndexes)}
	if w.compressor, err = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)); err != nil {
		return nil, err
	}
	first := &frame{Launch: &launch}
	if isResumed {
		w.frames = []*frame{first}
	} else {
		err = recordlog.Write(vfs.OS, path, logFormat, func(appendRecord recordlog.AppendFunc) error { return w.appendFrame(appendRecord, first) })
	}
	if err == nil {
		w.log, _, err = recordlog.Open(vfs.OS, path, logFormat, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("open part: %w", err)
	}
	if err := w.Sync(); err != nil {
		return nil, errors.Join(err, w.log.Close())
	}
	return w, nil
}

func (w *Writer) appendFrame(appendRecord recordlog.AppendFunc, next *frame) error {
	text, err := json.Marshal(next)
	if err == nil {
		_, err = appendRecord(w.compressor.EncodeAll(text, nil))
	}
	return err
}

func (w *Writer) editFrame(edit func(*frame)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.frames) == 0 || len(w.frames[len(w.frames)-1].Events.Kinds) >= maxFrameEvents {
		w.frames = append(w.frames, new(frame))
	}
	edit(w.frames[len(w.frames)-1])
}

// AddEvent queues event for the next Sync.
func (w *Writer) AddEvent(event audit.Event) {
	w.editFrame(func(last *frame) { w.encoder.addEvent(&last.Events, event) })
}

// AddSample queues sample, rounded to milliseconds, for the next Sync.
func (w *Writer) AddSample(sample Sample) {
	for _, seconds := range []*float64{
		&sample.StartSeconds, &sample.EndSeconds, &sample.DaemonCPUSeconds, &sample.EmulatorCPUSeconds, &sample.MachineCPUSeconds,
		&sample.DiskBusySeconds, &sample.Lag.LinkSeconds, &sample.Lag.OfferSeconds, &sample.Lag.FaultSeconds,
	} {
		*seconds = math.Round(*seconds*1000) / 1000
	}
	w.editFrame(func(last *frame) { last.Samples = append(last.Samples, sample) })
}

// Sync makes all that was added before the call durable.
func (w *Writer) Sync() error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	w.mutex.Lock()
	frames := w.frames
	w.frames = nil
	w.mutex.Unlock()
	for _, next := range frames {
		if err := w.appendFrame(w.log.Append, next); err != nil {
			return fmt.Errorf("encode part: %w", err)
		}
	}
	return w.log.Sync()
}

// Close durably ends the launch with summary.
func (w *Writer) Close(summary Summary) error {
	w.editFrame(func(last *frame) { last.Summary = &summary })
	return errors.Join(w.Sync(), w.log.Close())
}
