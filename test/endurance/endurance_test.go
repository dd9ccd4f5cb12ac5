// Package endurance operates a fleet of real processes for 30 emulated days, through the command line.
// The local API only replaces the physical world: it ends contacts, and starts a scan when the clock jumps.
package endurance

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"courier/internal/cli/clitest"
	"courier/internal/evaluation/emulator/control"
)

var (
	seed            = flag.Uint64("seed", 0, "seed of the workload, the contacts and the incidents; 0 skips the test")
	dayCount        = flag.Int("days", 30, "minimum number of emulated days on which the instruments write")
	incidentPattern = flag.String("incidents", "", "regular expression that selects incidents by name")
	releaseBinary   = flag.String("release-binary", "", "absolute path of release 0.4.0, which some nodes run until they are upgraded")
	releasePattern  = flag.String("release-nodes", releaseRelayName, "regular expression that selects the nodes that start with -release-binary")
)

const (
	day = 24 * time.Hour
	// minStepDuration is the real time of an emulated hour. The daemons' periodic tasks run once a real second.
	minStepDuration = time.Second
	// convergenceTimeout is the emulated time in which the fleet must reach each expected state.
	convergenceTimeout = 7 * day
)

func TestMain(m *testing.M) { clitest.Main(m) }

// deployment is the fleet, its surroundings and the record of what its instruments have written.
type deployment struct {
	*testing.T
	directory string
	// Each source has one user, so that the duration of an incident changes no other sequence.
	workloadRandom, contactRandom, incidentRandom *rand.Rand

	clock      *control.Page
	start, now time.Time

	base, station *computer
	relays        []*computer
	// faultyBinaryUser is the relay that was to try the faulty upgrade, or nil.
	faultyBinaryUser *computer

	recordings []*recording
	// isRecording is false before the station has its watches, and after the last day.
	isRecording bool

	// counts has how often each event occurred and each check applied.
	counts             map[string]int
	peakRSSBytesByRole map[string]int64
}

type incident struct {
	name string
	run  func()
}

func TestFleetNeedsNoVisitAndLosesNothing(t *testing.T) {
	if *seed == 0 {
		t.Skip("it takes 20 minutes; pass -seed to run it")
	}
	d := newDeployment(t)
	d.pushInitialSettings()
	d.isRecording = true
	firstWriteAt, duration, incidents := d.now, time.Duration(*dayCount)*day, d.planIncidents()
	for index, next := range incidents {
		d.runFor(max(day, firstWriteAt.Add(duration*time.Duration(index)/time.Duration(len(incidents))).Sub(d.now)))
		d.logEvent("incident %s begins", next.name)
		next.run()
	}
	d.runFor(max(day, firstWriteAt.Add(duration).Sub(d.now)))
	d.isRecording = false
	d.logEvent("the instruments stop after %.1f days", d.now.Sub(firstWriteAt).Hours()/24)
	d.checkFinalState()
}

func newDeployment(t *testing.T) *deployment {
	newRandom := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(*seed, stream)) }
	d := &deployment{
		T: t, directory: t.ArtifactDir(), workloadRandom: newRandom(1), contactRandom: newRandom(2), incidentRandom: newRandom(3),
		start:  time.Now().UTC().Truncate(day).Add(day), // Commands read the real clock, which must not be ahead.
		counts: map[string]int{}, peakRSSBytesByRole: map[string]int64{},
	}
	d.now = d.start
	var err error
	d.clock, err = control.Create(d.getPath("clock"), d.start)
	d.requireSuccess(err, os.Mkdir(d.getPath("remote"), 0o755))
	d.setUplink(true)
	d.enrollFleet()
	t.Cleanup(d.logFigures)
	return d
}

// planIncidents puts one loss of the base before the upgrades, and the other anywhere after it.
func (d *deployment) planIncidents() []incident {
	losses := []incident{{"restored-base", d.restoreBase}, {"replaced-base", d.replaceBase}}
	firstIndex := d.incidentRandom.IntN(len(losses))
	incidents := []incident{
		{"log", d.fetchLog}, losses[firstIndex],
		{"faulty-upgrade", d.pushFaultyUpgrade}, {"upgrade", d.pushUpgrade}, {"replaced-relay", d.replaceRelay},
	}
	incidents = slices.Insert(incidents, 2+d.incidentRandom.IntN(len(incidents)-1), losses[1-firstIndex])
	pattern, err := regexp.Compile(*incidentPattern)
	d.requireSuccess(err)
	return slices.DeleteFunc(incidents, func(i incident) bool { return !pattern.MatchString(i.name) })
}

// runHour advances the clock, and runs the instruments, the contacts and the checks that are due.
func (d *deployment) runHour() {
	stepEnd := time.Now().Add(minStepDuration)
	d.now = d.now.Add(time.Hour)
	if d.isRecording {
		d.writeWatchedFiles()
	}
	d.clock.SetTime(d.now.Sub(d.start))
	d.crashFieldNode()
	d.superviseDaemons()
	d.scanWatches()
	if d.isRecording {
		d.sendEventFile()
	}
	d.runDueContacts()
	d.waitForTrials()
	d.checkRemovedSources()
	d.checkReadableFiles()
	d.checkGrowingUploads()
	d.checkCompleteDays()
	time.Sleep(time.Until(stepEnd))
}

func (d *deployment) runFor(duration time.Duration) {
	for end := d.now.Add(duration); d.now.Before(end); {
		d.runHour()
	}
}

// runUntil fails the test unless findObstacle returns "" within convergenceTimeout.
func (d *deployment) runUntil(description string, findObstacle func() string) {
	d.Helper()
	start := d.now
	for obstacle := findObstacle(); obstacle != ""; obstacle = findObstacle() {
		if d.now.Sub(start) >= convergenceTimeout {
			d.Fatalf("%s: timed out waiting until %s: %s\n%s", d.formatNow(), description, obstacle, d.base.Run("status", "--fleet").Stdout)
		}
		d.runHour()
	}
	d.logEvent("after %.0f h, %s", d.now.Sub(start).Hours(), description)
}

// drawHours returns a whole number of hours from minHours to maxHours.
func drawHours(random *rand.Rand, minHours, maxHours int) time.Duration {
	return time.Duration(minHours+random.IntN(maxHours-minHours+1)) * time.Hour
}

func (d *deployment) getPath(elements ...string) string {
	return filepath.Join(d.directory, filepath.Join(elements...))
}

func (d *deployment) formatNow() string {
	return fmt.Sprintf("day %d, %s", d.now.Sub(d.start)/day+1, d.now.Format("15:04"))
}

func (d *deployment) logEvent(format string, arguments ...any) {
	d.Helper()
	d.Logf("%s: %s", d.formatNow(), fmt.Sprintf(format, arguments...))
}

// reportViolation fails the test and lets it continue. It prints only the first few messages of each format.
func (d *deployment) reportViolation(format string, arguments ...any) {
	d.Helper()
	const maxMessageCount = 3
	key := "violation: " + format
	d.counts[key]++
	if d.counts[key] <= maxMessageCount {
		d.Errorf("%s: VIOLATION: %s", d.formatNow(), fmt.Sprintf(format, arguments...))
	}
}

func (d *deployment) logFigures() {
	for _, name := range slices.Sorted(maps.Keys(d.counts)) {
		d.Logf("%10d %s", d.counts[name], name)
	}
	for _, role := range slices.Sorted(maps.Keys(d.peakRSSBytesByRole)) {
		d.Logf("%10d MiB peak RSS of a %s", d.peakRSSBytesByRole[role]>>20, role)
	}
}

func (d *deployment) requireSuccess(errs ...error) {
	d.Helper()
	for _, err := range errs {
		if err != nil {
			d.Fatal(err)
		}
	}
}
