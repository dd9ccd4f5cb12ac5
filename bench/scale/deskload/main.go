// Command deskload gives a new base the gossip and the history of a large fleet whose other nodes never run.
// measure.py then times its pages and commands. docs/measurements.md has the command lines and the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"time"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	secondsPerDay = 24 * 3600
	epoch         = 1
)

// absentFleet is the parameters and the state of the generation.
type absentFleet struct {
	stationCount, relaysPerStation, pendingCount, deliveredCount, dayCount int

	authority  *identity.Fleet
	directory  string
	base       *identity.Identity
	baseLedger *custody.Ledger
	random     *rand.Rand
	now        fleet.Time
}

func main() {
	f := &absentFleet{now: fleet.ConvertTime(time.Now())}
	flag.StringVar(&f.directory, "directory", "", "`directory` with the fleet directory \"fleet\" and the new node directory \"base\"")
	flag.IntVar(&f.stationCount, "stations", 500, "number of stations")
	flag.IntVar(&f.relaysPerStation, "relays-per-station", 4, "number of relays that serve each")
	flag.IntVar(&f.pendingCount, "pending", 30_000_000, "pending files in the fleet")
	flag.IntVar(&f.deliveredCount, "delivered", 3_000_000, "files in the history")
	flag.IntVar(&f.dayCount, "days", 365, "days that the history spans")
	seed := flag.Uint64("seed", 1, "seed of the loads, the names and the faults")
	flag.Parse()
	f.random = rand.New(rand.NewPCG(*seed, 0))
	if err := f.writeBase(); err != nil {
		log.Fatal(err)
	}
}

func (f *absentFleet) writeBase() (err error) {
	baseDirectory := filepath.Join(f.directory, "base")
	if f.authority, err = identity.OpenFleet(filepath.Join(f.directory, "fleet")); err != nil {
		return err
	}
	if f.base, err = identity.Load(baseDirectory); err != nil {
		return err
	}
	f.baseLedger = custody.NewLedger(f.base.ID, epoch, f.base)
	gossip, err := archive.Open(vfs.OS, filepath.Join(baseDirectory, daemon.StoreDirectoryName, "gossip"), f.baseLedger, identity.NewKeyring(f.base))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gossip.Close()) }()
	stations := f.planStations()
	for _, station := range stations {
		if err := f.addRegion(station); err != nil {
			return err
		}
	}
	return errors.Join(gossip.Save(gossip.CollectChanges(f.baseLedger)), f.writeHistory(baseDirectory, stations))
}

// planStations gives the busiest station about 20 times the median load. One in ten has no backlog.
func (f *absentFleet) planStations() (stations []*absentStation) {
	regions := []string{"govan", "kessock", "ridge", "tern", "halley"}
	weights, totalWeight, totalPendingWeight := make([]float64, f.stationCount), 0.0, 0.0
	for index := range weights {
		weights[index] = min(math.Exp(f.random.NormFloat64()), 20)
		if totalWeight += weights[index]; index%10 != 0 {
			totalPendingWeight += weights[index]
		}
	}
	for index, weight := range weights {
		station := &absentStation{
			name:           fmt.Sprintf("%s-%d", regions[index%len(regions)], index/len(regions)+1),
			reportedAt:     f.now - fleet.Time(1800+f.random.IntN(12*3600)),
			deliveredCount: max(int(weight/totalWeight*float64(f.deliveredCount)), 1),
			hasRandomNames: f.random.IntN(4) == 0,
		}
		if f.random.IntN(50) == 0 {
			station.reportedAt -= 16 * secondsPerDay
		}
		if station.backlogStart = station.reportedAt; index%10 != 0 {
			station.pendingCount = int(weight / totalPendingWeight * float64(f.pendingCount))
			station.backlogStart -= fleet.Time(secondsPerDay * math.Exp(3*f.random.Float64()))
		}
		stations = append(stations, station)
	}
	return stations
}

// writeHistory appends the deliveries of each day, station by station.
func (f *absentFleet) writeHistory(baseDirectory string, stations []*absentStation) error {
	deliveries, err := history.Open(history.Options{
		FS: vfs.OS, Paths: base.BuildLayout(baseDirectory, config.Default()).ListHistoryPaths(), Logger: slog.New(slog.DiscardHandler),
		ReportLoss: func() error { return errors.New("the new history is damaged") },
	})
	if err != nil {
		return err
	}
	start := f.now - fleet.Time(f.dayCount)*secondsPerDay
	for day := 0; day < f.dayCount && err == nil; day++ {
		for _, station := range stations {
			for index := station.deliveredCount * day / f.dayCount; index < station.deliveredCount*(day+1)/f.dayCount && err == nil; index++ {
				acceptedAt := start + (station.backlogStart-start)*fleet.Time(index)/fleet.Time(station.deliveredCount)
				file := f.describeFile(station, index, acceptedAt)
				err = deliveries.Append(history.Entry{
					ID: file.ID, Path: file.Path, SizeBytes: file.SizeBytes, ModTime: acceptedAt.UTC(), Version: 1, StationName: station.name,
					AcceptedAt: acceptedAt, SettledAt: min(acceptedAt+fleet.Time(6*3600*math.Exp(f.random.NormFloat64())), f.now),
				})
			}
		}
		err = errors.Join(err, deliveries.Maintain())
	}
	return errors.Join(err, deliveries.Sync(), deliveries.Close())
}
