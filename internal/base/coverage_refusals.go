package base

import (
	"slices"

	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/wire"
	"courier/internal/role"
	"courier/internal/storage/history"
)

// unacceptedFile is an exception that a stored coverage counts.
type unacceptedFile struct {
	catalogue.Entry
	// storeIndex selects that coverage in stationCoverage.lost, whose length stands for the present store.
	storeIndex int
}

func appendUnacceptedFile(b []byte, f unacceptedFile) []byte {
	b = wire.AppendSize(wire.AppendBytes(wire.AppendUvarint(b, f.storeIndex), f.Path), f.SizeBytes)
	return wire.AppendVarint(wire.AppendVarint(b, f.ModTime), f.AcceptedAt)
}

func readUnacceptedFile(d *wire.Decoder) (f unacceptedFile) {
	f.storeIndex, f.Path, f.SizeBytes = d.ReadInt(), d.ReadString(), d.ReadSize()
	f.ModTime, f.AcceptedAt, f.State = fleet.Time(d.ReadVarint()), fleet.Time(d.ReadVarint()), fleet.FileRefused
	return f
}

// setUnaccepted replaces the files of the present store.
func (c *stationCoverage) setUnaccepted(entries []catalogue.Entry) {
	c.unaccepted = slices.DeleteFunc(slices.Clone(c.unaccepted), func(f unacceptedFile) bool { return f.storeIndex >= len(c.lost) })
	for _, entry := range entries {
		c.unaccepted = append(c.unaccepted, unacceptedFile{entry, len(c.lost)})
	}
}

// removeDeliveredRefusals takes the files that a later store has delivered out of the counts of a station's lost stores.
func (s *Service) removeDeliveredRefusals(station fleet.NodeID, c *stationCoverage) {
	c.lost = slices.Clone(c.lost) // Copies of c share its slices.
	c.unaccepted = slices.DeleteFunc(slices.Clone(c.unaccepted), func(f unacceptedFile) bool {
		if f.storeIndex >= len(c.lost) || !s.hasDeliveredContent(station, &f.Entry) {
			return false
		}
		days, dates := slices.Clone(c.lost[f.storeIndex].Days), role.ListUnacceptedDates(&f.Entry)
		for index, day := range days {
			if slices.Contains(dates, day.Date) {
				days[index].UnnamedCount = max(day.UnnamedCount-1, 0)
			}
		}
		c.lost[f.storeIndex].Days = days
		return true
	})
}

// hasDeliveredContent reports whether the newest version of a path has the time and size of entry.
// A later and larger version is no evidence, because another file may have got the name.
func (s *Service) hasDeliveredContent(station fleet.NodeID, entry *catalogue.Entry) bool {
	latest, err := s.history.GetLatest(history.PathKey{Station: station, Path: entry.Path})
	if err != nil || latest == nil {
		return false
	}
	return fleet.ConvertTime(latest.ModTime) == entry.ModTime && latest.SizeBytes == entry.SizeBytes
}
