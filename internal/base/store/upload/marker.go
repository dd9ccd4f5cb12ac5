package upload

import (
	"courier/internal/custody"
	"courier/internal/custody/dataset"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// heldMarkers are the markers of data sets that wait until their members are archived. They take no slot.
type heldMarkers struct {
	files custody.IDSet
	// byAwaited has each marker under one of the members that it waits for.
	byAwaited map[manifest.FileID][]manifest.FileID
}

// holdIfMarker reports whether entry must wait.
func (n *Notifier) holdIfMarker(entry *history.Entry) (bool, error) {
	set, isMarker := dataset.Decode(entry.DataSet)
	if !isMarker || entry.Outcome != history.Delivered {
		return false, nil
	}
	unarchived := n.deliveries.ListDelivered().SelectStation(entry.ID.Station).Subtract(n.archival.archived).Subtract(n.archival.exempt).Subtract(custody.NewIDSet(entry.ID))
	missing := set.Required.Intersect(unarchived)
	if missing.IsEmpty() && !unarchived.IsEmpty() {
		successors, err := n.history.SelectSuccessors(set.Required)
		if err != nil {
			return false, err
		}
		missing = successors.Intersect(unarchived) // The upload of a superseded member has not given the remote its path.
	}
	var awaited manifest.FileID
	for _, awaited = range missing.Ranges() {
	}
	if awaited == (manifest.FileID{}) {
		return false, nil
	}
	if n.markers.byAwaited == nil {
		n.markers.byAwaited = map[manifest.FileID][]manifest.FileID{}
	}
	n.markers.files, n.markers.byAwaited[awaited] = n.markers.files.Union(custody.NewIDSet(entry.ID)), append(n.markers.byAwaited[awaited], entry.ID)
	return true, nil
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
