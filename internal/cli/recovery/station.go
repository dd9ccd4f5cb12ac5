package recovery

import (
	"context"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

// recoverStation reports the files of which the station has no copy, and frees their pieces.
func (r *recovery) recoverStation(ctx context.Context) error {
	if r.hasWarning("store_behind") {
		r.deferWork("repeat this command after a relay that knew this station has called; the station accepts files meanwhile")
		return nil
	}
	var deliverable, lost []api.File
	err := r.client.ListFiles(ctx, api.FileQuery{State: fleet.FileSourceLost}, func(file api.File) error {
		// A file that the store has no record of has no ReasonCode.
		if file.ReasonCode == "" || file.ReasonCode == api.ReasonSourceLost {
			lost = append(lost, file)
		} else {
			deliverable = append(deliverable, file)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(deliverable) > 0 {
		r.printFiles("found", "other nodes have enough pieces of %s that the station has lost", deliverable)
		r.deferWork("repeat this command after a round trip")
	}
	if len(lost) == 0 {
		return nil
	}
	r.printFiles("lost", "the station's copy of %s without an ack", lost)
	r.printLine("note", "watched files that still exist are accepted again automatically; repeat 'courier send' for the others")
	if !r.proposeStep(StepExpire, "give those IDs up for good, so that relays free their pieces. The pieces may still deliver a file, "+
		"so first let every relay call at the base and return. Last news from the base: %s.", display.FormatAge(r.status.Time, r.status.BaseNewsAt)) {
		return nil
	}
	expired, err := r.client.ExpireFiles(ctx, listIDs(lost))
	if err == nil {
		r.printLine("did", "expired %s", display.FormatCount(len(expired), "file"))
	}
	return err
}
