package upload

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/custody/dataset"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// refusedFileName has the files that [Direct] has archived under another name, because the remote refuses their paths.
const refusedFileName = "archive-refused"

// heldMarkers are the markers of data sets that wait until their members are archived. They take no slot.
type heldMarkers struct {
	files custody.IDSet
	// byAwaited has a marker under one of the members that it waits for.
	byAwaited map[manifest.FileID][]manifest.FileID
	// byPath has each marker under the paths on which a later version can end its wait: its own, and that of a refused member.
	byPath map[history.PathKey][]manifest.FileID
}

// ListRefused returns the files whose paths the remote has refused. It is safe for concurrent use.
func (n *Notifier) ListRefused() custody.IDSet {
	if refused := n.refused.Load(); refused != nil {
		return *refused
	}
	return custody.IDSet{}
}

// holdIfMarker reports whether entry must wait. A superseded marker need not, because it no longer takes its path.
func (n *Notifier) holdIfMarker(entry *history.Entry) (bool, error) {
	set, isMarker := dataset.Decode(entry.DataSet)
	if !isMarker || entry.Outcome != history.Delivered || entry.IsSuperseded {
		return false, nil
	}
	unarchived := n.deliveries.ListDelivered().SelectStation(entry.ID.Station).Subtract(n.archival.archived).Subtract(n.archival.exempt).Subtract(custody.NewIDSet(entry.ID))
	members := set.Required
	if members.Intersect(unarchived).IsEmpty() && !unarchived.Union(n.ListRefused()).IsEmpty() {
		successors, err := n.history.SelectSuccessors(members)
		if err != nil {
			return false, err
		}
		members = members.Union(successors) // The upload of a superseded member has not given the remote its path.
	}
	if n.markers.byAwaited == nil {
		n.markers.byAwaited, n.markers.byPath = map[manifest.FileID][]manifest.FileID{}, map[history.PathKey][]manifest.FileID{}
	}
	var awaited manifest.FileID
	for _, awaited = range members.Intersect(unarchived).Ranges() {
	}
	if awaited != (manifest.FileID{}) {
		addMarker(n.markers.byAwaited, awaited, entry.ID)
	} else if refused, err := n.findCurrentEntry(members.Intersect(n.ListRefused())); refused != nil {
		addMarker(n.markers.byPath, refused.PathKey(), entry.ID)
	} else {
		return false, err
	}
	addMarker(n.markers.byPath, entry.PathKey(), entry.ID)
	n.markers.files = n.markers.files.Union(custody.NewIDSet(entry.ID))
	return true, nil
}

func addMarker[Key comparable](markersByKey map[Key][]manifest.FileID, key Key, id manifest.FileID) {
	if !slices.Contains(markersByKey[key], id) {
		markersByKey[key] = append(markersByKey[key], id)
	}
}

// findCurrentEntry returns an entry of ids that is not superseded, or nil.
func (n *Notifier) findCurrentEntry(ids custody.IDSet) (*history.Entry, error) {
	for id := range ids.All() {
		if entry, err := n.history.GetEntry(id); err != nil || entry != nil && !entry.IsSuperseded {
			return entry, err
		}
	}
	return nil, nil
}

// releaseMarkers lets the markers be examined again whose awaited members are done.
func (n *Notifier) releaseMarkers() {
	for awaited, markers := range n.markers.byAwaited {
		if n.archival.archived.Contains(awaited) || n.archival.exempt.Contains(awaited) {
			n.markers.files = n.markers.files.Subtract(custody.NewIDSet(markers...))
			delete(n.markers.byAwaited, awaited)
		}
	}
}

// releaseMarkersOfPath lets the markers be examined again that a version of path may concern.
func (n *Notifier) releaseMarkersOfPath(path history.PathKey) {
	if markers := n.markers.byPath[path]; markers != nil {
		n.markers.files = n.markers.files.Subtract(custody.NewIDSet(markers...))
		delete(n.markers.byPath, path)
	}
}
