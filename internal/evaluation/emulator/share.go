package emulator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/emulator/placement"
	"courier/internal/evaluation/scenario"
)

const (
	// The intervals, in real time, at which a share sets the daemons' clocks, collects deliveries, measures its
	// machine and syncs its part.
	clockInterval      = 5 * time.Millisecond
	collectionInterval = time.Second
	sampleInterval     = time.Second
	syncInterval       = 3 * time.Second
	// maxSampledFiles is about how many files are followed on relays and until their ack.
	maxSampledFiles = 20_000
)

// ShareOptions describes one machine's role in a run with a speed. The zero value selects a single machine.
type ShareOptions struct {
	Machines     []placement.Machine
	MachineIndex int
	// Start is when scenario time is 0. The zero value selects the moment at which the daemons are ready.
	Start time.Time
	// ListenHost is the address on which the daemons accept contacts if there are Machines.
	ListenHost string
	// PartPath is where the events are written, by default in the output directory. If there are Machines
	// and that file exists, the share resumes.
	PartPath string
}

// share plays the nodes of one machine by the host's clock. Machines exchange nothing but their daemons' contacts: each
// derives the placement and the time of every action from the scenario, and nothing waits for a machine that is late.
type share struct {
	*emulation
	plan  part.Plan
	slots []placement.Slot
	// origin is plan.Start on the monotonic clock, so that a step of the wall clock does not move scenario time.
	origin time.Time
	writer *part.Writer
	// resumedSeconds is the scenario time at which a resumed share began to play, or 0.
	resumedSeconds float64
	// unackedStationCount counts the stations of this machine that still have files to offer, or pending ones.
	unackedStationCount atomic.Int64

	mutex    sync.Mutex
	lag      part.Lag // since the last sample
	progress Progress
	// deliveredCounts has the files that each base of this machine has delivered.
	deliveredCounts map[string]int
}

// PlayShare plays one machine's share of a scenario until the contacts end, and writes the part that [MergeParts]
// reads. options needs a Speed, a FleetDirectory, a Start and Machines. No process outlives the call.
func PlayShare(ctx context.Context, options Options) error {
	e, err := newEmulation(options)
	if err != nil {
		return err
	}
	return e.runShare(ctx)
}

func (e *emulation) runShare(ctx context.Context) (err error) {
	launchTime := time.Now()
	e.PartPath = cmp.Or(e.PartPath, filepath.Join(e.OutputDirectory, "history.part"))
	s := &share{emulation: e, deliveredCounts: map[string]int{}, progress: Progress{OfferedFiles: len(e.Scenario.Files)}, plan: part.Plan{
		ScenarioDigest: computeScenarioDigest(e.Scenario), FileCount: len(e.Scenario.Files), EndSeconds: e.Scenario.EndSeconds(),
		Scale: e.Scale, Seed: e.Seed, Speed: e.Speed, Machines: e.Machines,
	}}
	e.share, e.history = s, s
	if len(e.Machines) == 0 {
		s.plan.Machines = []placement.Machine{{Host: "localhost", CoreCount: 1}}
	}
	if s.slots, err = placement.PlaceNodes(e.Scenario, s.plan.Machines); err != nil {
		return err
	}
	s.setStart(e.Start)
	earlier, err := s.readEarlierPart()
	if err != nil {
		return err
	}
	if earlier == nil {
		if err := createEmptyDirectory(e.OutputDirectory); err != nil {
			return err
		}
	}
	e.createNodes(func(nodeIndex int) bool { return s.slots[nodeIndex].MachineIndex == e.MachineIndex })
	hasBase := len(e.listLocalBases()) > 0
	e.fileIndexes = indexFiles(e.Scenario, func(station int) bool { return hasBase || e.nodes[station] != nil })

	startDaemons := e.startFleet
	if earlier != nil {
		startDaemons = func(ctx context.Context) error { return s.resumeNodes(ctx, earlier) }
	}
	openPart := func(context.Context) error { return s.openPart(launchTime, earlier != nil) }
	err = runSteps(ctx, startDaemons, openPart, s.playScenario, e.recordFinalFootprints)
	resources, closeErr := e.closeNodes()
	if err = errors.Join(err, closeErr); s.writer == nil {
		return err
	}
	summary := part.Summary{Resources: resources}
	if err != nil {
		summary.Error = err.Error()
	}
	return errors.Join(err, s.writer.Close(summary))
}

// computeScenarioDigest identifies s, so that parts of different scenarios are not merged.
func computeScenarioDigest(s *scenario.Scenario) string {
	hash := sha256.New()
	fmt.Fprint(hash, s.Nodes, s.Contacts, s.Faults, s.Group.Faults, s.Plan, s.Trips)
	var row []byte
	for index := range s.Files {
		file := &s.Files[index]
		row = append(row[:0], file.Path...)
		for _, number := range []int64{int64(file.TimeSeconds * 1000), int64(file.Station), file.SizeBytes} {
			row = strconv.AppendInt(append(row, 0), number, 16)
		}
		hash.Write(append(row, 0))
	}
	return fmt.Sprintf("%.8x", hash.Sum(nil))
}

func (s *share) setStart(start time.Time) {
	now := time.Now()
	s.plan.Start, s.origin = start.UTC(), now.Add(start.Sub(now))
}

func (s *share) openPart(launchTime time.Time, isResumed bool) (err error) {
	launch := part.Launch{MachineIndex: s.MachineIndex, CoreCount: runtime.NumCPU(), HashBytesPerSecond: measureHashRate()}
	if s.Start.IsZero() {
		s.setStart(time.Now())
	}
	launch.Plan, launch.SetupSeconds, launch.ReadySeconds = s.plan, time.Since(launchTime).Seconds(), time.Since(s.origin).Seconds()
	if isResumed {
		s.resumedSeconds = s.getSeconds()
	}
	s.writer, err = part.OpenWriter(s.PartPath, isResumed, launch, s.Scenario, s.fileIndexes)
	return err
}

// getBindAddress returns where a node of this machine must listen, or "" for any loopback port.
func (e *emulation) getBindAddress(nodeIndex int) string {
	if n := e.nodes[nodeIndex]; len(e.Machines) == 0 && n.isMember() {
		return n.getListenAddress()
	} else if len(e.Machines) == 0 {
		return ""
	}
	return net.JoinHostPort(e.ListenHost, strconv.Itoa(e.share.slots[nodeIndex].Port))
}

// getSeconds returns the scenario time, which is 0 until the start.
func (s *share) getSeconds() float64 { return s.convertTime(time.Now()) }

// convertTime returns the scenario time at a time of the host.
func (s *share) convertTime(hostTime time.Time) float64 {
	return max(0, hostTime.Sub(s.origin).Seconds()*s.Speed)
}

// getHostTime returns when the scenario time is seconds, which must be finite.
func (s *share) getHostTime(seconds float64) time.Time {
	return s.origin.Add(convertSeconds(seconds / s.Speed))
}

// waitUntil reports whether the scenario time has reached seconds before ctx has ended.
func (s *share) waitUntil(ctx context.Context, seconds float64) bool {
	select {
	case <-time.After(time.Until(s.getHostTime(seconds))):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// measureDelay returns the real seconds by which an action that is due at seconds is late now. The time for which a
// resumed share was down does not count.
func (s *share) measureDelay(seconds float64) float64 {
	return max(0, (s.getSeconds()-max(seconds, s.resumedSeconds))/s.Speed)
}

func (s *share) addLag(lag part.Lag) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lag = s.lag.Merge(lag)
}

// isSampled reports whether the file with the given ID is followed on relays and until its ack.
func (s *share) isSampled(id string) bool {
	return crc32.ChecksumIEEE([]byte(id))%uint32(1+len(s.Scenario.Files)/maxSampledFiles) == 0
}

func (s *share) addEvent(event audit.Event) {
	s.writer.AddEvent(event)
	if s.Observe == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if event.Accepted != nil {
		s.progress.AcceptedFiles++
	} else if event.Delivered != nil {
		s.deliveredCounts[event.Node]++
		s.progress.DeliveredFiles = max(s.progress.DeliveredFiles, s.deliveredCounts[event.Node])
	}
	s.Observe(event, s.progress)
}

func (s *share) sync() error { return s.writer.Sync() }

// playScenario plays the nodes and the links, and records the nodes' final states, while the periodic tasks run.
func (s *share) playScenario(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if !s.waitUntil(ctx, 0) {
		return context.Cause(ctx)
	}
	played := make(chan struct{})
	repeatTask := func(interval time.Duration, task func() error) {
		group.Go(func() error {
			for ticks := time.Tick(interval); ; {
				select {
				case <-ticks:
					if err := task(); err != nil {
						return err
					}
				case <-played:
					return task()
				}
			}
		})
	}
	repeatTask(clockInterval, s.setClocks)
	repeatTask(sampleInterval, s.newMeter().recordSample)
	repeatTask(syncInterval, s.sync)
	for _, base := range s.listLocalBases() {
		repeatTask(collectionInterval, func() error { return base.uplink.collectDeliveries(s.getSeconds()) })
	}
	group.Go(func() error {
		defer close(played)
		if err := s.playNodesAndLinks(ctx); err != nil {
			return err
		}
		return s.forEachNode(ctx, func(n *node, ctx context.Context) error { return n.recordFailure(ctx, n.recordFinalState(ctx)) })
	})
	return group.Wait()
}

func (s *share) setClocks() error {
	elapsed := convertSeconds(s.getSeconds())
	for _, n := range s.localNodes {
		n.control.SetTime(elapsed)
	}
	return nil
}

// playNodesAndLinks returns when the contacts end or, on a single machine, when every file is acked.
func (s *share) playNodesAndLinks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	schedule, finish := context.WithCancel(ctx)
	defer finish()
	s.unackedStationCount.Store(int64(s.Scenario.CountNodes(scenario.RoleStation)))
	noteAcked := func() {
		if s.unackedStationCount.Add(-1) == 0 && len(s.plan.Machines) == 1 {
			finish()
		}
	}
	sessions := planSessions(s.Scenario)
	for _, n := range s.localNodes {
		player := &nodePlayer{node: n, share: s, noteAcked: sync.OnceFunc(noteAcked)}
		if !n.isMember() {
			player.polls = pollSchedule{sessions: sessions[n.index], intervalSeconds: statusInterval.Seconds() * s.Speed}
		}
		if n.Role == scenario.RoleStation {
			group.Go(func() error {
				n.watchAcks(schedule, sessions[n.index])
				return nil
			})
		}
		group.Go(func() error { return player.playSchedule(ctx, schedule) })
	}
	for _, next := range s.planLinks() {
		if !s.waitUntil(schedule, next.StartSeconds) {
			break
		}
		s.addLag(part.Lag{LinkSeconds: s.measureDelay(next.StartSeconds)})
		if s.getSeconds() < next.EndSeconds {
			group.Go(func() error { return s.playLink(schedule, next) })
		}
	}
	return group.Wait()
}
