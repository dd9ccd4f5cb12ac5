package scheduler_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

var (
	fleetCount = flag.Uint64("fleets", 30, "the number of random fleets of each shape in TestNoFleetStopsProgressing")
	firstSeed  = flag.Uint64("first-seed", 0, "the seed of the first of those fleets")
)

var progressPolicyNames = []string{"first", scatterPolicyName, "utility"}

// randomFleet is a fleet of a few nodes whose disks hold only a few files.
type randomFleet struct {
	*testFleet
	random   *rand.Rand
	stations []*testNode
	// stages has the relays that meet the stations first, and those that meet the base last.
	stages  [][]*testNode
	headers []manifest.Header
	// losesSources makes stations lose files of which pieces may have left.
	losesSources bool
	// stalls is nil if the stations replace no payloads, so that admission and splits alone must deliver every file.
	stalls           map[*testNode]map[manifest.FileID]scheduler.Stall
	replacementCount int
}

func newRandomFleet(f *testFleet, seed uint64, stationCount, stageCount int) *randomFleet {
	r := &randomFleet{testFleet: f, random: rand.New(rand.NewPCG(seed, 0)), stations: []*testNode{f.station}}
	for len(r.stations) < stationCount {
		r.stations = append(r.stations, f.addNode(fleet.RoleStation))
	}
	for range stageCount {
		stage := make([]*testNode, 1+r.random.IntN(3))
		for i := range stage {
			stage[i] = f.addSmallRelay(5 + r.random.Int64N(20))
		}
		r.stages = append(r.stages, stage)
	}
	f.base.quotaBytes = (17 + r.random.Int64N(24)) * megabyte
	return r
}

// listLinks returns the pairs of nodes that meet, in a random order.
func (r *randomFleet) listLinks() (links [][2]*testNode) {
	layers := slices.Concat([][]*testNode{r.stations}, r.stages, [][]*testNode{{r.base}})
	for depth, layer := range layers[1:] {
		for i, node := range layer {
			for _, peer := range slices.Concat(layers[depth], layer[:i]) {
				links = append(links, [2]*testNode{peer, node})
			}
		}
	}
	r.random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	return links
}

func (r *randomFleet) runLink(link [2]*testNode, maxPieceCount int) {
	r.now += hour / 4
	r.runContact(link[0], link[1], maxPieceCount)
	if link[0].Config().Role == link[1].Config().Role {
		r.runContact(link[1], link[0], maxPieceCount)
	}
}

func (r *randomFleet) runRound() {
	for _, link := range r.listLinks() {
		r.runLink(link, unlimited)
	}
}

// restartStation replaces a station's scheduler with one that has only what the station stores.
func (r *randomFleet) restartStation(station *testNode) {
	ledger := custody.NewLedger(station.getID(), fleet.Epoch(2+r.random.Uint32N(1<<20)), nil)
	for record := range station.Ledger().Records() {
		ledger.Merge(record)
	}
	restarted := scheduler.New(station.Config(), ledger)
	for file := range station.Files() {
		restarted.AddSource(file.Header)
	}
	station.Scheduler = restarted
}

// runFaults accepts files while contacts are cut, stations restart, and relays are lost.
func (r *randomFleet) runFaults() {
	for range 60 {
		r.station = r.stations[r.random.IntN(len(r.stations))]
		switch draw, stage := r.random.IntN(30), &r.stages[r.random.IntN(len(r.stages))]; {
		case draw < 5:
			r.headers = append(r.headers, r.acceptFile(uint8(1+r.random.IntN(16)), manifest.Priority(r.random.IntN(3))))
		case draw == 5:
			r.restartStation(r.station)
		case draw == 6 && len(*stage) > 1:
			lost := (*stage)[0]
			*stage = (*stage)[1:]
			r.replaceIfNeeded(stage, lost)
		case draw < 10 && r.losesSources:
			r.loseOldestSource()
		default:
			r.runLink(r.listLinks()[0], r.random.IntN(16))
		}
	}
}

// loseOldestSource removes a file from the station, so that its delivery is no longer required.
func (r *randomFleet) loseOldestSource() {
	isPending := func(header manifest.Header) bool { return r.station.FindFile(header.ID) != nil }
	if index := slices.IndexFunc(r.headers, isPending); index >= 0 {
		r.station.RemoveSource(r.headers[index].ID)
		r.headers = slices.Delete(r.headers, index, index+1)
	}
}

// replaceIfNeeded adds an empty relay unless a remaining one is as large as any file. No rule can
// deliver what was sent in trust of disks that no longer exist.
func (r *randomFleet) replaceIfNeeded(stage *[]*testNode, lost *testNode) {
	if !slices.ContainsFunc(*stage, func(relay *testNode) bool { return relay.quotaBytes > 16*megabyte }) {
		*stage = append(*stage, r.addSmallRelay(lost.quotaBytes/megabyte))
	}
}

// fitsFleet reports whether the base and each stage can hold a file beside the pieces of the files that
// satisfy isStranded. A relay that is smaller than the file keeps an eighth of its quota for others.
func (r *randomFleet) fitsFleet(header manifest.Header, isStranded func(manifest.Header) bool) bool {
	for _, stage := range r.stages {
		pieceCount := int64(0)
		for _, relay := range stage {
			quotaBytes := relay.quotaBytes
			for file := range relay.Files() {
				if file.Header != header && isStranded(file.Header) {
					quotaBytes -= int64(file.Indexes.Len()) * megabyte
				}
			}
			if quotaBytes > header.SizeBytes {
				pieceCount += int64(header.K)
			}
			pieceCount += (quotaBytes*7/8 - 1) / megabyte
		}
		if pieceCount < int64(header.K) {
			return false
		}
	}
	return r.base.quotaBytes > header.SizeBytes
}

// isUndeliverable reports whether a file has lost its source, or does not fit beside the files that have.
func (r *randomFleet) isUndeliverable(header manifest.Header) bool {
	isLost := func(other manifest.Header) bool { return !slices.Contains(r.headers, other) }
	return isLost(header) || !r.fitsFleet(header, isLost)
}

// isResolved reports whether a file is delivered, or cannot be and is reported by its station.
func (r *randomFleet) isResolved(header manifest.Header) bool {
	station := r.stations[slices.IndexFunc(r.stations, func(n *testNode) bool { return n.getID() == header.ID.Station })]
	return r.isDelivered(header) || !r.fitsFleet(header, r.isUndeliverable) && slices.Contains(station.ListOversizeFiles(r.now), station.FindFile(header.ID))
}

// listStuckFiles runs daily rounds of contacts until no file has been resolved for 40 days.
func (r *randomFleet) listStuckFiles() []manifest.Header {
	pending := slices.Clone(r.headers)
	for idleDays := 0; idleDays < 40 && len(pending) > 0; idleDays++ {
		r.now += 24 * hour
		r.runRound()
		r.replaceStalledPayloads(pending)
		previousCount := len(pending)
		if pending = slices.DeleteFunc(pending, r.isResolved); len(pending) < previousCount {
			idleDays = 0
		}
	}
	return pending
}

func (r *randomFleet) describeState() string {
	var text strings.Builder
	for depth, layer := range slices.Concat([][]*testNode{r.stations}, r.stages, [][]*testNode{{r.base}}) {
		for _, node := range layer {
			fmt.Fprintf(&text, "\nlayer %d, node %d, quota %d MiB:", depth, node.getID(), node.quotaBytes/megabyte)
			for file := range node.Files() {
				fmt.Fprintf(&text, " %d.%d=%d/%d", file.ID.Station, file.ID.Sequence, file.Indexes.Len(), file.K)
			}
			if claims := node.Ledger().GetClaims(node.getID()); claims != nil {
				fmt.Fprintf(&text, ", split %v", claims.Split)
			}
		}
	}
	return text.String()
}

// fleetShape is what a seed does not decide about a random fleet.
type fleetShape struct {
	stationCount, stageCount int
	losesSources             bool
}

func newFaultedFleet(t *testing.T, shape fleetShape, seed uint64, policyName string) *randomFleet {
	r := newRandomFleet(newTestFleet(t, policyName), seed, shape.stationCount, shape.stageCount)
	r.losesSources = shape.losesSources
	for range 2 * (shape.stageCount + 1) { // every node hears of every other
		r.runRound()
	}
	r.runFaults()
	return r
}

func requireProgress(t *testing.T, shape fleetShape, seed uint64, policyName string) {
	t.Helper()
	r := newFaultedFleet(t, shape, seed, policyName)
	if stuck := r.listStuckFiles(); len(stuck) > 0 {
		t.Errorf("seed %d, policy %s: %d of %d files are stuck%s", seed, policyName, len(stuck), len(r.headers), r.describeState())
	}
}

func TestNoFleetStopsProgressing(t *testing.T) {
	for name, shape := range map[string]fleetShape{
		"one station":              {1, 1, false},
		"three stations":           {3, 1, false},
		"two stages":               {1, 2, false},
		"three stages":             {1, 3, false},
		"two stations, two stages": {2, 2, false},
		"lost sources":             {1, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+*fleetCount; seed++ {
				requireProgress(t, shape, seed, progressPolicyNames[seed%uint64(len(progressPolicyNames))])
			}
		})
	}
}

func TestFleetsFromLongerSearchesProgress(t *testing.T) {
	for name, test := range map[string]struct {
		shape      fleetShape
		seed       uint64
		policyName string
	}{
		"both feeders are replaced during a split":     {fleetShape{1, 3, false}, 1017, scatterPolicyName},
		"a whole file loses its route":                 {fleetShape{1, 2, true}, 1063, scatterPolicyName},
		"an index finds a shorter route":               {fleetShape{3, 1, false}, 2024, "utility"},
		"a split file loses its source":                {fleetShape{1, 2, true}, 2052, "first"},
		"a whole file cannot leave its feeder":         {fleetShape{1, 2, true}, 3023, "utility"},
		"a lost file cannot leave its feeder":          {fleetShape{1, 2, true}, 3053, "utility"},
		"a started file requests a split":              {fleetShape{1, 2, true}, 2071, scatterPolicyName},
		"assignments exceed the usable quota":          {fleetShape{1, 2, true}, 4006, scatterPolicyName},
		"a relay holds pieces that have no route":      {fleetShape{1, 3, false}, 7155, "first"},
		"a newer file occupies the only large carrier": {fleetShape{1, 3, false}, 7186, scatterPolicyName},
		"a shuttle starts files during a split":        {fleetShape{1, 1, false}, 10171, scatterPolicyName},
		"a full shuttle is not deadlocked":             {fleetShape{1, 1, false}, 10213, scatterPolicyName},
		"a suspended split needs the reserves":         {fleetShape{2, 2, false}, 10334, "utility"},
		"an open split meets an active one":            {fleetShape{3, 1, false}, 10925, "utility"},
		"two replacements first meet each other":       {fleetShape{1, 1, false}, 21920, "utility"},
		"only the assigned pieces fit a feeder":        {fleetShape{2, 2, false}, 22424, "utility"},
		"an assignment grows after a loss":             {fleetShape{2, 2, false}, 30651, "first"},
		"a split piece takes a started file's space":   {fleetShape{3, 1, false}, 31732, scatterPolicyName},
		"only the missing pieces fit a feeder":         {fleetShape{2, 2, false}, 30284, "utility"},
	} {
		t.Run(name, func(t *testing.T) { requireProgress(t, test.shape, test.seed, test.policyName) })
	}
}

// Beside the stranded pieces, the carriers of this fleet have room for 4 pieces, and each pending file lacks 7 or more.
func TestFilesBesideStrandedPiecesArriveOnceThoseAreExpired(t *testing.T) {
	r := newFaultedFleet(t, fleetShape{1, 2, true}, 22117, scatterPolicyName)
	stuck := r.listStuckFiles()
	if len(stuck) == 0 {
		t.Fatal("no file waits, expected some that do not fit beside the stranded pieces")
	}
	for _, relay := range slices.Concat(r.stages...) {
		r.station.Ledger().Expire(r.station.Ledger().GetStranded(relay.getID()).Files.Subtract(collectIDs(r.headers)))
	}
	if stuck = r.listStuckFiles(); len(stuck) > 0 {
		t.Errorf("%d files are stuck after the expiry, expected 0%s", len(stuck), r.describeState())
	}
}

func collectIDs(headers []manifest.Header) (ids custody.IDSet) {
	for _, header := range headers {
		ids = ids.Union(custody.NewIDSet(header.ID))
	}
	return ids
}
