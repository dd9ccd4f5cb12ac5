package station

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/role"
	"courier/internal/station/store"
	"courier/internal/station/watch"
	"courier/internal/storage/history"
	"courier/internal/storage/statefile"
)

const (
	// dayRecordFormat has a dayRecord as JSON.
	dayRecordFormat statefile.Format = "courier missing days 1"
	// scanTimeout limits how long a contact or a list of days waits for the first scan after a day has closed.
	scanTimeout      = time.Second
	scanPollInterval = 5 * time.Millisecond
)

// dayRecord is what no list of files shows about the days.
type dayRecord struct {
	// MissedCounts counts, by date, the refused files that the station no longer tracks.
	MissedCounts map[string]int `json:"missed_counts"`
	// GrowingSince has the paths, as bytes in hexadecimal, that have had undelivered data since a day that has closed.
	GrowingSince map[string]fleet.Time `json:"growing_since"`
	// DirectoryByPrefix has the present watches, and the removed ones that have left refusals.
	DirectoryByPrefix map[string]string `json:"directory_by_prefix,omitempty"`
	// AcceptedRefusals has the refusals of removed watches that a version has matched; see hasAcceptedRefusal.
	AcceptedRefusals map[string]bool `json:"accepted_refusals,omitempty"`
}

type dayTracker struct {
	saveMutex sync.Mutex // serializes saveDays
	mutex     sync.Mutex // No other lock is taken while it is held.
	dayRecord
	isLoaded, isChanged bool
	// unwatched is constant after loadUnwatchedRefusals.
	unwatched []watch.Refusal
	// scannedUntil is the last result of getLastClosingTime at which every watched path was readable.
	scannedUntil fleet.Time
	// timedOutAt is the last closing time whose scans exceeded scanTimeout.
	timedOutAt atomic.Int64
}

// getLastClosingTime returns when the last day closed.
func getLastClosingTime(now time.Time) fleet.Time {
	return fleet.ConvertTime(now.Add(-api.ClosingTime).Truncate(24 * time.Hour).Add(api.ClosingTime))
}

func (s *Service) getDayRecordPath() string {
	return filepath.Join(role.LocateStore(s.Directory, fleet.RoleStation), "missing-days")
}

// withDays calls use under the tracker's mutex.
func (s *Service) withDays(use func(*dayTracker)) {
	days := &s.publisher.days
	days.mutex.Lock()
	defer days.mutex.Unlock()
	if !days.isLoaded {
		days.isLoaded, days.dayRecord = true, dayRecord{
			MissedCounts: map[string]int{}, GrowingSince: map[string]fleet.Time{}, AcceptedRefusals: map[string]bool{},
		}
		body, err := dayRecordFormat.Read(s.FS, s.getDayRecordPath())
		if err == nil {
			err = json.Unmarshal(body, &days.dayRecord)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.Logger.Warn("cannot read which days lack refused files", "error", err)
		}
	}
	use(days)
}

// saveDays writes the record if it has changed. After a failure the next call tries again.
func (s *Service) saveDays() {
	s.publisher.days.saveMutex.Lock()
	defer s.publisher.days.saveMutex.Unlock()
	var body []byte
	var err error
	s.withDays(func(days *dayTracker) {
		if days.isChanged {
			body, err = json.Marshal(days.dayRecord)
			days.isChanged = false
		}
	})
	if body != nil && cmp.Or(err, dayRecordFormat.Write(s.FS, s.getDayRecordPath(), body)) != nil {
		s.withDays(func(days *dayTracker) { days.isChanged = true })
	}
}

// addMissedFile makes the dates of a refused file incomplete for good.
func (s *Service) addMissedFile(file watch.File) {
	s.withDays(func(days *dayTracker) {
		for _, date := range listDates(0, fleet.ConvertTime(file.ModTime), file.UnacceptedSince) {
			days.MissedCounts[date]++
		}
		days.isChanged = true
	})
}

// listDates is [api.File.ListDates] of an undelivered file. acceptedAt and growingSince may be 0.
func listDates(acceptedAt, modTime, growingSince fleet.Time) []string {
	file := api.File{ModifiedAt: fleet.ClampTime(modTime.UTC())}
	if acceptedAt != 0 {
		file.AcceptedAt = acceptedAt.UTC()
	}
	if growingSince != 0 {
		file.GrowingSince = growingSince.UTC()
	}
	return file.ListDates()
}

// getScannedClosingTime returns the last closing time, up to closedAt, since which every watcher has made a whole scan, or 0.
func (s *Service) getScannedClosingTime(closedAt fleet.Time) fleet.Time {
	for _, watcher := range s.watchers {
		scannedUntil := watcher.GetScannedUntil()
		if scannedUntil.IsZero() {
			return 0
		}
		closedAt = min(closedAt, getLastClosingTime(scannedUntil))
	}
	return closedAt
}

// awaitClosingScans starts the scans that the last closed day lacks. It waits for them until scanTimeout has passed once for that day.
func (s *Service) awaitClosingScans(ctx context.Context) {
	closedAt, timedOutAt := getLastClosingTime(s.Clock.Now()), &s.publisher.days.timedOutAt
	for _, watcher := range s.watchers {
		watcher.RequestScan(closedAt.UTC())
	}
	deadline := time.Now().Add(scanTimeout)
	for ctx.Err() == nil && timedOutAt.Load() != int64(closedAt) && s.HasScannedWatches() && s.getScannedClosingTime(closedAt) < closedAt {
		if time.Sleep(scanPollInterval); time.Now().After(deadline) {
			timedOutAt.Store(int64(closedAt))
		}
	}
}

// listWaitingFiles returns the watched files that are not accepted, and the closing time of the last day of which the
// watchers know every file.
func (s *Service) listWaitingFiles(closedAt fleet.Time) (files []watch.File, scannedUntil fleet.Time) {
	isReadable, scannedUntil := true, s.getScannedClosingTime(closedAt)
	for _, watcher := range s.watchers {
		if summary := watcher.GetSummary(); summary.Err != nil {
			scannedUntil = min(scannedUntil, getLastClosingTime(summary.NewDataAt.UTC()))
		}
		for _, file := range watcher.ListFiles() {
			switch {
			case file.State == fleet.FileIgnored:
			case file.ModTime.IsZero(): // such as an unmounted subdirectory
				isReadable = false
			default:
				files = append(files, file)
			}
		}
	}
	s.withDays(func(days *dayTracker) {
		if isReadable {
			days.scannedUntil = scannedUntil
		}
		scannedUntil = min(scannedUntil, days.scannedUntil)
	})
	return append(files, s.listUnwatchedRefusals()...), scannedUntil
}

// idsByDate collects the files that count on each date.
type idsByDate map[string]*custody.IDSetBuilder

func (d idsByDate) getBuilder(date string) *custody.IDSetBuilder {
	if d[date] == nil {
		d[date] = &custody.IDSetBuilder{}
	}
	return d[date]
}

func (d idsByDate) addRange(first manifest.FileID, count int, dates []string) {
	for _, date := range dates {
		d.getBuilder(date).AddRange(first, count)
	}
}

// build omits the dates without a file.
func (d idsByDate) build() map[string]custody.IDSet {
	sets := make(map[string]custody.IDSet, len(d))
	for date, builder := range d {
		if ids := builder.Build(); !ids.IsEmpty() {
			sets[date] = ids
		}
	}
	return sets
}

// listPendingDays returns the pending files by date. It also keeps the earlier dates of a file that grew until its
// acceptance, which its manifest lacks.
func (s *Service) listPendingDays(ctx context.Context, waiting []watch.File, closedAt fleet.Time, hasScanned bool) (map[string]custody.IDSet, error) {
	members, err := s.listMemberDays(ctx) // before the other files, which members can become
	if err != nil {
		return nil, err
	}
	var growingKeys []string
	s.withDays(func(days *dayTracker) { growingKeys = slices.Collect(maps.Keys(days.GrowingSince)) })
	var pending []*store.File
	for _, key := range growingKeys {
		path, _ := hex.DecodeString(key) // A damaged key matches no file.
		versions, err := s.store.ListPendingVersions(string(path))
		if err != nil {
			return nil, err
		}
		pending = append(pending, versions...)
	}
	pending = append(pending, s.store.ListSingles(history.Filter{})...)
	gaps := idsByDate{}
	for date, ids := range members {
		gaps.getBuilder(date).AddSet(ids)
	}
	s.withDays(func(days *dayTracker) {
		growingSince := map[string]fleet.Time{}
		if !hasScanned { // waiting may lack any path.
			maps.Copy(growingSince, days.GrowingSince)
		}
		for _, file := range waiting {
			if since := file.UnacceptedSince; since != 0 && since < min(closedAt, fleet.ConvertTime(file.ModTime)) {
				key := encodePathKey(file.Path)
				growingSince[key] = min(since, cmp.Or(days.GrowingSince[key], since))
			}
		}
		for _, file := range pending {
			key := encodePathKey(file.Path)
			since, wasGrowing := days.GrowingSince[key]
			if wasGrowing {
				growingSince[key] = since
			}
			gaps.addRange(file.ID, 1, listDates(file.AcceptedAt, fleet.ConvertTime(file.ModTime), since))
		}
		days.isChanged = days.isChanged || !maps.Equal(growingSince, days.GrowingSince)
		days.GrowingSince = growingSince
	})
	return gaps.build(), nil
}

// computeCoverage counts the files that named omits. It reads the watchers before the store, so that a file that
// is accepted meanwhile occurs at least once.
func (s *Service) computeCoverage(ctx context.Context, named []catalogue.Entry, expiredByDate map[string]custody.IDSet) (catalogue.Coverage, error) {
	closedAt, hasScanned := getLastClosingTime(s.Clock.Now()), s.HasScannedWatches()
	waiting, scannedUntil := s.listWaitingFiles(closedAt)
	countsByDate := map[string]int{}
	s.withDays(func(days *dayTracker) { maps.Copy(countsByDate, days.MissedCounts) })
	pendingByDate, err := s.listPendingDays(ctx, waiting, closedAt, hasScanned)
	if err != nil {
		return catalogue.Coverage{}, err
	}
	namedDates := map[string][]string{} // An entry can be older than the last scan.
	for _, entry := range named {
		namedDates[entry.Path] = append(namedDates[entry.Path], role.ListUnacceptedDates(&entry)...)
	}
	for _, r := range s.listRefusals() {
		waiting = append(waiting, watch.File{Path: r.path, ModTime: r.modTime.UTC()})
	}
	for _, file := range waiting {
		for _, date := range listDates(0, fleet.ConvertTime(file.ModTime), file.UnacceptedSince) {
			if !slices.Contains(namedDates[file.Path], date) {
				countsByDate[date]++
			}
		}
	}
	coverage := catalogue.Coverage{Until: scannedUntil}
	if restoredAt := s.Node.Lineage.GetRestoredAt(); !restoredAt.IsZero() {
		coverage.RestoredAt = fleet.ConvertTime(restoredAt)
	}
	dates := slices.Concat(slices.Collect(maps.Keys(pendingByDate)), slices.Collect(maps.Keys(countsByDate)), slices.Collect(maps.Keys(expiredByDate)))
	slices.Sort(dates)
	firstOpenDate := api.FormatDate(closedAt.UTC())
	dates = slices.DeleteFunc(slices.Compact(dates), func(date string) bool { return date >= firstOpenDate })
	for _, date := range dates[max(len(dates)-catalogue.MaxDayCount, 0):] {
		ids := pendingByDate[date].Union(expiredByDate[date])
		coverage.Days = append(coverage.Days, catalogue.DayGap{Date: date, Undelivered: ids, UnnamedCount: countsByDate[date]})
	}
	return coverage, nil
}

// ListOmissions implements [role.OmissionLister].
func (s *Service) ListOmissions(ctx context.Context) map[fleet.NodeID][]role.Omission {
	s.awaitClosingScans(ctx)
	closedAt, hasScanned := getLastClosingTime(s.Clock.Now()), s.HasScannedWatches()
	waiting, scannedUntil := s.listWaitingFiles(closedAt)
	omissions := []role.Omission{{Since: scannedUntil.UTC(), Reason: s.Identity.Name + " has not read every watched path"}}
	pendingByDate, err := s.listPendingDays(ctx, waiting, closedAt, hasScanned)
	if err != nil { // No day is known to be complete.
		omissions = append(omissions, role.Omission{Since: fleet.Time(0).UTC(), Reason: s.Identity.Name + " cannot list its pending files"})
	}
	for date, ids := range pendingByDate {
		omissions = append(omissions, role.Omission{Date: date, IsCertain: true, IsNamed: true, Reason: display.FormatCount(int(ids.Len()), "file") + " not delivered yet"})
	}
	missedCounts := map[string]int{}
	s.withDays(func(days *dayTracker) { maps.Copy(missedCounts, days.MissedCounts) })
	for _, file := range s.listUnwatchedRefusals() {
		for _, date := range listDates(0, fleet.ConvertTime(file.ModTime), file.UnacceptedSince) {
			missedCounts[date]++
		}
	}
	for date, count := range missedCounts {
		omissions = append(omissions, role.Omission{Date: date, IsCertain: true, Reason: display.FormatCount(count, "file") + " refused and then lost or no longer tracked"})
	}
	return map[fleet.NodeID][]role.Omission{s.Identity.ID: omissions}
}

// ListUnfinished implements [role.Service].
func (s *Service) ListUnfinished(query api.FileQuery) (files []api.File, err error) {
	filter, err := role.ParseFileQuery(query)
	if err != nil {
		return nil, err
	}
	entries, err := s.store.History().ListUnfinished()
	for _, entry := range entries {
		if filter.Matches(entry.ID, entry.AcceptedAt, entry.Path) {
			files = append(files, s.DescribeEntry(entry, fleet.FileDelivered))
		}
	}
	return files, err
}

// encodePathKey preserves a path that is not UTF-8 in JSON.
func encodePathKey(path string) string { return hex.EncodeToString([]byte(path)) }
