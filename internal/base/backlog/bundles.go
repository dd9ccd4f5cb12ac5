package backlog

import (
	"iter"
	"slices"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
)

// An announcedBundle is the entry of a bundle.
type announcedBundle struct {
	header  manifest.Header
	members custody.IDSet
}

func newAnnouncedBundle(entry *catalogue.Entry) *announcedBundle {
	return &announcedBundle{entry.ConvertToHeader(), entry.DecodeMembers()}
}

// indexBundles fills v.bundles. A station announces only some of its members, so it skips the ranges without an entry.
func (v *stationView) indexBundles(bundles []*announcedBundle) {
	slices.SortFunc(bundles, func(a, b *announcedBundle) int { return a.header.ID.Compare(b.header.ID) })
	v.bundles = map[manifest.FileID][]*announcedBundle{}
	for _, bundle := range bundles {
		for first, last := range bundle.members.Intersect(v.ids).Ranges() {
			for key := catalogue.LocateRange(first); key.Sequence <= last.Sequence; key.Sequence += catalogue.RangeSize {
				if !slices.Contains(v.bundles[key], bundle) {
					v.bundles[key] = append(v.bundles[key], bundle)
				}
			}
		}
	}
}

// IterateBundles iterates over the announced bundles that have the ordinary entry id as a member, the oldest first.
func (v View) IterateBundles(id manifest.FileID) iter.Seq[manifest.Header] {
	return func(yield func(manifest.Header) bool) {
		station := v.stations[id.Station]
		if station == nil {
			return
		}
		for _, bundle := range station.bundles[catalogue.LocateRange(id)] {
			if bundle.members.Contains(id) && !yield(bundle.header) {
				return
			}
		}
	}
}

// IterateMembers iterates over the announced bundles and their members, in no particular order.
func (v View) IterateMembers(yield func(manifest.FileID, custody.IDSet) bool) {
	for _, station := range v.stations {
		for _, bundle := range station.announced {
			if !yield(bundle.header.ID, bundle.members) {
				return
			}
		}
	}
}
