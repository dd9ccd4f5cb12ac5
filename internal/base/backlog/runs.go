package backlog

import (
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A Run is ordinary entries with consecutive IDs that count on the same dates, and have the same bundles, piece count, loss
// tolerance and priority. One diagnosis therefore serves them all.
type Run struct {
	// Entry is the first, without its path. None was accepted earlier.
	catalogue.Entry
	FileCount  int
	TotalBytes int64

	record *custody.Record
}

// RunLimits changes where runs end.
type RunLimits struct {
	// IgnoresBundles joins the members of different bundles.
	IgnoresBundles bool
	// CountAlike, unless nil, limits the length of the run that starts at id.
	CountAlike func(id manifest.FileID) int
	// Now, unless 0, limits the time that a run spans to 1/ageDivisor of its age.
	Now fleet.Time
	// BaseFreeBytes, unless 0, separates the files that exceed it from the others.
	BaseFreeBytes int64
}

const ageDivisor = 64

// A brief is what memory holds of an entry. Its encoding takes about 9 bytes.
type brief struct {
	sequence            uint32
	sizeBytes           int64
	acceptedAt, modTime fleet.Time
	class               [3]uint8 // K, loss tolerance and priority
}

// appendBrief writes differences to previous, and replaces that.
func appendBrief(b []byte, previous *brief, entry *catalogue.Entry) []byte {
	next := brief{entry.ID.Sequence, entry.SizeBytes, entry.AcceptedAt, entry.ModTime, [3]uint8{entry.K, entry.LossTolerance, uint8(entry.Priority)}}
	head := uint64(next.sequence-previous.sequence) << 1
	if next.class != previous.class {
		b = append(binary.AppendUvarint(b, head|1), next.class[:]...)
	} else {
		b = binary.AppendUvarint(b, head)
	}
	b = binary.AppendVarint(binary.AppendUvarint(b, uint64(next.sizeBytes)), int64(next.acceptedAt-previous.acceptedAt))
	*previous = next
	return binary.AppendVarint(b, int64(next.acceptedAt-next.modTime))
}

// readNext reverses appendBrief, and returns the rest of b.
func (f *brief) readNext(b []byte) []byte {
	head, size := binary.Uvarint(b)
	if b = b[size:]; head&1 != 0 {
		f.class, b = [3]uint8(b), b[len(f.class):]
	}
	sizeBytes, size := binary.Uvarint(b)
	b = b[size:]
	interval, size := binary.Varint(b)
	b = b[size:]
	delay, size := binary.Varint(b)
	f.sequence, f.sizeBytes, f.acceptedAt = f.sequence+uint32(head>>1), int64(sizeBytes), f.acceptedAt+fleet.Time(interval)
	f.modTime = f.acceptedAt - fleet.Time(delay)
	return b[size:]
}

// A runBuilder has the bounds within which a file joins its run.
type runBuilder struct {
	Run
	class                  [3]uint8
	maxCount               int
	maxAcceptedAt          fleet.Time
	minModTime, maxModTime fleet.Time
	minBytes, maxBytes     int64
	isOmitted              bool
}

func (r *runBuilder) canJoin(f *brief) bool {
	return r.FileCount < r.maxCount && f.sequence == r.ID.Sequence+uint32(r.FileCount) && f.class == r.class &&
		r.AcceptedAt <= f.acceptedAt && f.acceptedAt <= r.maxAcceptedAt && r.minModTime <= f.modTime && f.modTime <= r.maxModTime &&
		r.minBytes <= f.sizeBytes && f.sizeBytes <= r.maxBytes
}

func startRun(id manifest.FileID, f *brief, bundles []*announcedBundle, omitted custody.IDSet, limits RunLimits) (r runBuilder) {
	const day, closingTime = 24 * 3600, fleet.Time(api.ClosingTime / 1e9)
	r.Entry = catalogue.Entry{
		ID: id, SizeBytes: f.sizeBytes, AcceptedAt: f.acceptedAt, ModTime: f.modTime, State: fleet.FileAccepted,
		K: f.class[0], LossTolerance: f.class[1], Priority: manifest.Priority(f.class[2]),
	}
	r.class, r.maxBytes, r.maxAcceptedAt = f.class, math.MaxInt64, f.acceptedAt-f.acceptedAt%day+day-1
	r.isOmitted, r.maxCount = omitted.FindRun(id)
	for _, bundle := range bundles {
		_, count := bundle.members.FindRun(id)
		r.maxCount = min(r.maxCount, count)
	}
	if limits.CountAlike != nil {
		r.maxCount = min(r.maxCount, limits.CountAlike(id))
	}
	if limits.Now != 0 {
		r.maxAcceptedAt = min(r.maxAcceptedAt, f.acceptedAt+max(limits.Now-f.acceptedAt, 0)/ageDivisor)
	}
	if limits.BaseFreeBytes != 0 && f.sizeBytes >= limits.BaseFreeBytes {
		r.minBytes = limits.BaseFreeBytes
	} else if limits.BaseFreeBytes != 0 {
		r.maxBytes = limits.BaseFreeBytes - 1
	}
	switch midnight := f.modTime - f.modTime%day; { // See [api.File.ListDates].
	case f.modTime <= 0 || f.acceptedAt <= 0:
		r.minModTime, r.maxModTime, r.maxAcceptedAt = f.modTime, f.modTime, max(f.acceptedAt, min(r.maxAcceptedAt, 0))
	case f.modTime < midnight+closingTime:
		r.minModTime, r.maxModTime = max(midnight, 1), midnight+closingTime-1
	default:
		r.minModTime, r.maxModTime = midnight+closingTime, midnight+day-1
	}
	return r
}

// IterateRuns iterates over the ordinary entries that are neither in omitted nor in [View.CollectUnusualIDs]. It opens no record.
func (v View) IterateRuns(omitted custody.IDSet, limits RunLimits) iter.Seq[*Run] {
	return func(yield func(*Run) bool) {
		for _, station := range slices.Sorted(maps.Keys(v.stations)) {
			if !v.stations[station].visitRuns(omitted.SelectStation(station), limits, yield) {
				return
			}
		}
	}
}

func (v *stationView) visitRuns(omitted custody.IDSet, limits RunLimits, yield func(*Run) bool) bool {
	var run runBuilder
	var bundles []*announcedBundle
	endRun := func() bool { return run.FileCount == 0 || run.isOmitted || yield(new(run.Run)) }
	for _, s := range v.ranges {
		id := s.record.Body.(*custody.Catalogue).First
		var next []*announcedBundle
		if !limits.IgnoresBundles {
			next = v.bundles[catalogue.LocateRange(id)]
		}
		if id.Epoch != run.ID.Epoch || !slices.Equal(next, bundles) {
			bundles, run.maxCount = next, 0
		}
		var f brief
		for encoded := s.briefs; len(encoded) > 0; {
			if encoded = f.readNext(encoded); !run.canJoin(&f) {
				if !endRun() {
					return false
				}
				id.Sequence = f.sequence
				run = startRun(id, &f, bundles, omitted, limits)
				run.record = s.record
			}
			run.FileCount++
			run.TotalBytes += f.sizeBytes
		}
	}
	return endRun()
}

// ReadPath opens the record of the first file of run.
func (v View) ReadPath(run *Run) string {
	for _, entry := range v.index.openRecord(run.record, history.Filter{}) {
		if entry.ID == run.ID {
			return entry.Path
		}
	}
	return ""
}

// CollectUnusualIDs returns the ordinary entries that no [Run] can describe, such as inquiries.
func (v View) CollectUnusualIDs() custody.IDSet {
	return v.uniteStations(func(station *stationView) custody.IDSet { return station.unusual })
}
