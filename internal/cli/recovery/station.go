package recovery

import (
	"context"

	"courier/internal/api"
	"courier/internal/format/display"
)

// recoverStation reports the files of which the station has no copy, and frees their pieces.
func (r *recovery) recoverStation(ctx context.Context) error {
	if r.hasWarning("store_behind") {
		r.deferWork("repeat this command after a relay that knew this station has called; the station accepts files meanwhile")
		return nil
	}
	if err := r.reissueRevokedFiles(ctx); err != nil {
		return err
	}
	var deliverable, lost []api.File
	err := api.RecoverabilityEndpoint.Stream(ctx, r.client, api.Empty{}, func(result api.Recoverability) error {
		if file := result.File; result.IsUnrecoverable {
			lost = append(lost, file)
		} else {
			file.Reason = result.RecoveryNote
			deliverable = append(deliverable, file)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(deliverable) > 0 {
		r.printFiles("found", "the station cannot send %s that may still arrive", deliverable)
		r.deferWork("let every relay call at the base and return, and repeat this command; it takes two such rounds to show that a file is lost. " +
			"Run 'courier relay mark' for each relay that is lost, " +
			"and 'courier recover' at the base if it has the pieces and does not deliver")
	}
	if len(lost) == 0 {
		return nil
	}
	r.printFiles("lost", "the station's copy of %s without an ack", lost)
	r.printLine("note", "watched files that still exist are accepted again automatically; repeat 'courier send' for the others")
	if !r.proposeStep(StepExpire, "give those IDs up for good, so that relays free their pieces. The relays in service have too few of them, "+
		"but a relay that is marked lost, or that no node has heard of, may have more: if one may return, first let it call at the base. "+
		"Last news from the base: %s.", display.FormatAge(r.status.Time, r.status.BaseNewsAt)) {
		return nil
	}
	expired, err := r.client.ExpireFiles(ctx, listIDs(lost))
	if err == nil {
		r.printLine("did", "expired %s", display.FormatCount(len(expired), "file"))
	}
	return err
}

// reissueRevokedFiles proposes new IDs for the files beyond the cut-off of the station's revoked key.
func (r *recovery) reissueRevokedFiles(ctx context.Context) error {
	if !r.hasWarning("files_revoked") {
		return nil
	}
	revoked, err := api.ReissueEndpoint.Call(ctx, r.client, api.ReissueRequest{})
	if err != nil || len(revoked) == 0 {
		return err
	}
	r.printFiles("found", "no node accepts %s that an earlier key has signed", revoked)
	if !r.proposeStep(StepReissue, "accept those files again under the new key. If a thief has had this computer, "+
		"first run 'courier expire' for each file that you do not know.") {
		return nil
	}
	reissued, err := api.ReissueEndpoint.Call(ctx, r.client, api.ReissueRequest{IDs: listIDs(revoked)})
	if err == nil {
		r.printLine("did", "reissued %s", display.FormatCount(len(reissued), "file"))
	}
	return err
}
