package delivery

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// maxConfirmationDigests keeps a station's query far below the size limit of a record. The remaining files
// follow as these are confirmed.
const maxConfirmationDigests = 50_000

// ListConfirmationDigests returns the sorted content digests of the unconfirmed files that the base has asked
// for by ID, for each station that has lost a store and may therefore know them only under other IDs.
func (r *Registry) ListConfirmationDigests() (map[fleet.NodeID][]string, error) {
	r.mutex.Lock()
	unconfirmed := r.unconfirmed.files
	r.mutex.Unlock()
	digestsByStation := map[fleet.NodeID][]string{}
	for _, station := range unconfirmed.ListStations() {
		answer, _ := r.options.Restore.GetTakeoverAnswer(station)
		if !slices.ContainsFunc(answer.VersionLists, func(list *custody.VersionList) bool { return list.WasRestored }) {
			continue
		}
		var digests []string
		for _, id := range slices.Backward(slices.Collect(unconfirmed.SelectStation(station).All())) {
			if len(digests) == maxConfirmationDigests || !r.options.Restore.IsResendRequested(id) {
				continue
			}
			if entry, err := r.history.GetEntry(id); err != nil {
				return nil, err
			} else if entry != nil {
				digests = append(digests, entry.ContentKey().ComputeDigest())
			}
		}
		slices.Sort(digests)
		digestsByStation[station] = slices.Compact(digests)
	}
	return digestsByStation, nil
}
