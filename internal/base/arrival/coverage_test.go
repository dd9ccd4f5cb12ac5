package arrival_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"courier/internal/base/arrival"
	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler/policy"
)

var (
	presets     = flag.String("presets", "three,timetable", `comma-separated scenario presets of TestIntervalCoverage, or "timetable"`)
	firstSeed   = flag.Uint("first-seed", 101, "first seed of each preset")
	seedCount   = flag.Uint("seeds", 5, "seeds of each preset")
	offeredDays = flag.Int("days", 90, "days on which files are offered")
	filesPerDay = flag.Int("files-per-day", 20, "files per day; the larger presets need 200")
)

// outcomes counts what became of the estimates for the pending files at regular instants.
type outcomes struct {
	earlyCount, insideCount, lateCount, unknownCount int
	widthHours                                       []float64
}

// generateScenario also knows "timetable": one truck calls every 12 h, give or take half an hour, and its
// time at the station suffices for a quarter more than the mean load.
func generateScenario(t *testing.T, preset string, seed uint32) *scenario.Scenario {
	if preset != "timetable" {
		return scenariotest.Generate(t, fmt.Sprintf("extends = %q\noffered_days = %d\nfiles_per_day = %d", preset, *offeredDays, *filesPerDay), seed)
	}
	const hour, fileMegabytes, drainDays = 3600.0, 20, 7
	random, builder := rand.New(rand.NewPCG(uint64(seed), 0)), scenariotest.NewBuilder()
	for range *offeredDays * *filesPerDay {
		builder.AddFile(random.Float64()*float64(*offeredDays)*24*hour, fileMegabytes)
	}
	meanWindowSeconds := 1.25 * fileMegabytes * float64(*filesPerDay) / 2
	for trip := range 2 * (*offeredDays + drainDays) {
		start := (12*float64(trip) + 9 + random.Float64()) * hour
		builder.AddContact(start, meanWindowSeconds*(0.5+random.Float64()), "station", "truck")
		builder.AddContact(start+3*hour, 2*meanWindowSeconds, "truck", "base")
	}
	return builder.Build()
}

func (o *outcomes) addRun(t *testing.T, preset string, seed uint32) {
	newPolicy, err := policy.Find(policy.DefaultName)
	if err != nil {
		t.Fatal(err)
	}
	estimatesByFile, deliveryByFile := map[manifest.FileID][]arrival.Estimate{}, map[manifest.FileID]fleet.Time{}
	observeBase := func(view simulator.BaseView) {
		files := make([]arrival.File, len(view.Files))
		for index, file := range view.Files {
			files[index] = arrival.File{Station: file.ID.Station, AcceptedAt: file.AcceptedAt, DeliveredAt: file.DeliveredAt, Priority: file.Priority}
		}
		model := arrival.FitModel(view.Now, files, view.Visits)
		for index, file := range view.Files {
			if file.DeliveredAt != 0 {
				deliveryByFile[file.ID] = file.DeliveredAt
			} else if estimate, isKnown := model.EstimateArrival(view.Now, files[index]); isKnown {
				estimatesByFile[file.ID] = append(estimatesByFile[file.ID], estimate)
			} else {
				o.unknownCount++
			}
		}
	}
	if _, err := simulator.Run(t.Context(), generateScenario(t, preset, seed), simulator.Options{NewPolicy: newPolicy, ObserveBase: observeBase}); err != nil {
		t.Fatal(err)
	}
	for id, estimates := range estimatesByFile {
		for _, estimate := range estimates {
			o.widthHours = append(o.widthHours, float64(estimate.Latest-estimate.Earliest)/3600)
			switch deliveredAt, isDelivered := deliveryByFile[id]; {
			case !isDelivered || deliveredAt > estimate.Latest:
				o.lateCount++
			case deliveredAt < estimate.Earliest:
				o.earlyCount++
			default:
				o.insideCount++
			}
		}
	}
}

func TestIntervalCoverage(t *testing.T) {
	for preset := range strings.SplitSeq(*presets, ",") {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			var o outcomes
			for index := range *seedCount {
				o.addRun(t, preset, uint32(*firstSeed+index))
			}
			estimateCount := len(o.widthHours)
			if estimateCount <= o.unknownCount {
				t.Fatalf("%s: %d pending files had an estimate and %d had none, expected most to have one", preset, estimateCount, o.unknownCount)
			}
			computePercent := func(count int) float64 { return 100 * float64(count) / float64(estimateCount) }
			slices.Sort(o.widthHours)
			t.Logf("%s: %.0f%% inside, %.0f%% early, %.0f%% late; median width %.0f h; %d%% without an estimate", preset, computePercent(o.insideCount),
				computePercent(o.earlyCount), computePercent(o.lateCount), o.widthHours[estimateCount/2], 100*o.unknownCount/(estimateCount+o.unknownCount))
			if percent := computePercent(o.insideCount); percent < 70 || percent > 90 {
				t.Errorf("the 80%% intervals hold %.0f%% of the arrivals, expected 70 to 90%%", percent)
			}
		})
	}
}
