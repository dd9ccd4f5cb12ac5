package main

import (
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
)

const (
	// namedCount and bundleCount limit the pending files that a station names, and the bundles that it has closed.
	namedCount     = 1 << 14
	bundleCount    = 48
	bundleFiles    = 500
	medianBytes    = 100_000
	instrumentName = "seismic"
)

type absentStation struct {
	id                           fleet.NodeID
	name                         string
	reportedAt, backlogStart     fleet.Time
	deliveredCount, pendingCount int
	hasRandomNames               bool
}

func (s *absentStation) getFileID(sequence int) manifest.FileID {
	return manifest.FileID{Station: s.id, Epoch: epoch, Sequence: uint32(sequence)}
}

// getPendingTime returns the acceptance of the pending file with index.
func (s *absentStation) getPendingTime(index int) fleet.Time {
	return s.backlogStart + (s.reportedAt-s.backlogStart)*fleet.Time(index)/fleet.Time(max(s.pendingCount, 1))
}

func (f *absentFleet) describeFile(station *absentStation, sequence int, acceptedAt fleet.Time) catalogue.Entry {
	name := fmt.Sprintf("NZ.%s.HH%c.%07d.mseed", station.name, "ZNE"[sequence%3], sequence)
	if station.hasRandomNames {
		name = fmt.Sprintf("frame-%016x.jpg", f.random.Uint64())
	}
	return catalogue.Entry{
		ID: station.getFileID(sequence), Path: fmt.Sprintf("%s/%s/%s", instrumentName, acceptedAt.UTC().Format("2006/002"), name), State: fleet.FileAccepted,
		SizeBytes: int64(medianBytes * math.Exp(f.random.NormFloat64())), AcceptedAt: acceptedAt, ModTime: acceptedAt - 60, K: 1, LossTolerance: 2,
	}
}

// addRegion adds a station and its relays, of which one in thirty has been silent for 20 days.
func (f *absentFleet) addRegion(station *absentStation) error {
	author, err := f.enrollNode(station.name, fleet.RoleStation)
	if err != nil {
		return err
	}
	station.id = author.ID
	hints, bundles, err := f.buildCatalogue(station)
	if err != nil {
		return err
	}
	report, err := f.buildReport(station)
	if err != nil {
		return err
	}
	backlog := &custody.Backlog{PendingFiles: station.pendingCount, PendingBytes: int64(station.pendingCount) * medianBytes * 5 / 3, HoursUntilFull: -1}
	if station.pendingCount > 0 {
		backlog.OldestPendingAt = station.backlogStart
	}
	usage := piece.Usage{UsedBytes: backlog.PendingBytes, QuotaBytes: 2e12}
	f.publishHints(author, append(hints, report, &custody.Health{SoftwareVersion: "0.5.0", Backlog: backlog},
		&custody.Profile{Role: fleet.RoleStation, Time: station.reportedAt, Usage: usage}))
	for index := range f.relaysPerStation {
		relay, err := f.enrollNode(fmt.Sprintf("%s-drone-%d", station.name, index+1), fleet.RoleRelay)
		if err != nil {
			return err
		}
		profile := &custody.Profile{Role: fleet.RoleRelay, Time: f.now - fleet.Time(f.random.IntN(secondsPerDay)), Stations: []fleet.NodeID{station.id}}
		if profile.Time = min(profile.Time, station.reportedAt); f.random.IntN(30) == 0 {
			profile.Time -= 20 * secondsPerDay
		}
		for age := custody.MaxVisitCount; age > 0; age-- {
			visit := custody.Visit{Peer: station.id, PeerRole: fleet.RoleStation, Start: profile.Time - fleet.Time(age)*6*3600, DurationSeconds: 600, LinkBytes: 2e9}
			if age%2 == 0 {
				visit.Peer, visit.PeerRole = f.base.ID, fleet.RoleBase
			}
			profile.Visits = append(profile.Visits, visit)
		}
		var holdings []custody.Holding
		for offset, bundle := range bundles {
			if f.random.IntN(f.relaysPerStation) < 2 {
				holdings = append(holdings, custody.Holding{Offset: uint8(offset), Indexes: piece.NewIndexRange(uint8(16*index), 16), Outline: custody.NewOutline(bundle)})
				profile.Usage.UsedBytes += bundle.SizeBytes
			}
		}
		profile.Usage.QuotaBytes = 64e9
		hints := []custody.Hint{profile, &custody.Health{SoftwareVersion: "0.5.0"}}
		if len(holdings) > 0 {
			hints = append(hints, custody.NewHoldings(custody.Chunk(station.getFileID(manifest.FirstBundleSequence)), holdings))
		}
		f.publishHints(relay, hints)
	}
	return nil
}

func (f *absentFleet) buildCatalogue(station *absentStation) (hints []custody.Hint, bundles []manifest.Header, _ error) {
	ranges := map[manifest.FileID][]catalogue.Entry{}
	addEntry := func(entry catalogue.Entry) {
		ranges[catalogue.LocateRange(entry.ID)] = append(ranges[catalogue.LocateRange(entry.ID)], entry)
	}
	for index := range min(station.pendingCount, namedCount) {
		addEntry(f.describeFile(station, station.deliveredCount+index, station.getPendingTime(index)))
	}
	for index := range min(station.pendingCount/bundleFiles, bundleCount) {
		acceptedAt, members := station.getPendingTime(index*bundleFiles), custody.NewIDRange(station.getFileID(station.deliveredCount+index*bundleFiles), bundleFiles)
		entry := catalogue.Entry{
			ID: station.getFileID(manifest.FirstBundleSequence + index), Path: catalogue.EncodeMembers(members), State: fleet.FileAccepted,
			SizeBytes: bundleFiles * medianBytes, AcceptedAt: acceptedAt, ModTime: acceptedAt, K: 16, LossTolerance: 2,
		}
		addEntry(entry)
		header := entry.ConvertToHeader()
		header.BlockBytes = manifest.DefaultBlockBytes
		bundles = append(bundles, header)
	}
	for _, entries := range ranges {
		sealed, err := catalogue.SealRange(entries, f.base.BasePublicKey)
		if err != nil {
			return nil, nil, err
		}
		hints = append(hints, sealed)
	}
	return hints, bundles, nil
}

// buildReport names one watched directory and 20 files that are still being written, and covers the days that have closed.
func (f *absentFleet) buildReport(station *absentStation) (custody.Hint, error) {
	id, reportedAt := manifest.FileID{Station: station.id}, station.reportedAt
	entries := []catalogue.Entry{{ID: id, Path: instrumentName, State: catalogue.StateDirectory, ModTime: reportedAt, AcceptedAt: reportedAt}}
	for index := range 20 {
		path := fmt.Sprintf("%s/today/channel-%d", instrumentName, index)
		entries = append(entries, catalogue.Entry{ID: id, Path: path, State: fleet.FileChanging, SizeBytes: medianBytes, ModTime: reportedAt, AcceptedAt: reportedAt - 60})
	}
	coverage := catalogue.Coverage{Until: fleet.ConvertTime(reportedAt.UTC().Add(-api.ClosingTime).Truncate(24 * time.Hour).Add(api.ClosingTime))}
	builders := map[string]*custody.IDSetBuilder{}
	for index := 0; index < station.pendingCount && station.getPendingTime(index) < coverage.Until-3600; index++ {
		date := api.FormatDate(station.getPendingTime(index).UTC())
		if builders[date] == nil {
			builders[date] = &custody.IDSetBuilder{}
		}
		builders[date].AddRange(station.getFileID(station.deliveredCount+index), 1)
	}
	for _, date := range slices.Sorted(maps.Keys(builders)) {
		coverage.Days = append(coverage.Days, catalogue.DayGap{Date: date, Undelivered: builders[date].Build()})
	}
	return catalogue.SealReport(station.id, entries, coverage, f.base.BasePublicKey)
}

func (f *absentFleet) enrollNode(name string, role fleet.Role) (*identity.Identity, error) {
	return f.authority.Enroll(filepath.Join(f.directory, "absent", name), identity.Enrollment{Name: name, Role: role})
}

func (f *absentFleet) publishHints(author *identity.Identity, hints []custody.Hint) {
	ledger := custody.NewLedger(author.ID, epoch, author)
	ledger.Merge(archive.NewCertificateRecord(&author.Certificate))
	for _, hint := range hints {
		ledger.Publish(hint)
	}
	for record := range ledger.Records() {
		f.baseLedger.Merge(record)
	}
}
