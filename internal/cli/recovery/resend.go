package recovery

import (
	"context"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

// absentFile is an acked file that is damaged, or that is neither uploaded nor known to be at the base.
type absentFile struct {
	api.File
	// ids includes those of its duplicates, because a station that has lost its store knows only those.
	ids []string
}

// requestAbsentFiles reports the absent files, and proposes a resend of those that have no open request.
func (r *recovery) requestAbsentFiles(ctx context.Context) error {
	absent, err := r.listAbsentFiles(ctx)
	if err != nil || len(absent) == 0 {
		return err
	}
	requests, err := r.client.ChangeRequests(ctx, api.FileRequest{Action: api.RequestList})
	if err != nil {
		return err
	}
	isRequested, failuresByID := map[string]bool{}, map[string]string{}
	for _, request := range requests {
		isRequested[request.ID] = true
		failuresByID[request.ID] = request.Reason
	}
	var unrequested, awaited, unavailable []api.File
	var unrequestedIDs []string
	for _, file := range absent {
		switch {
		case slices.ContainsFunc(file.ids, func(id string) bool { return !isRequested[id] }):
			unrequested = append(unrequested, file.File)
			unrequestedIDs = append(unrequestedIDs, file.ids...)
		case slices.ContainsFunc(file.ids, func(id string) bool { return failuresByID[id] == "" }):
			awaited = append(awaited, file.File)
		default:
			file.Reason = failuresByID[file.ids[len(file.ids)-1]]
			unavailable = append(unavailable, file.File)
		}
	}
	r.printFiles("lost", "no station can send %s again", unavailable)
	if len(awaited) > 0 {
		r.deferWork("repeat this command after a round trip, which brings %s", display.FormatCount(len(awaited), "requested file"))
	}
	r.printFiles("lost", "the base has no verified copy of %s", unrequested)
	if len(unrequested) == 0 || !r.proposeStep(StepResend, "ask the stations for those files. Each is delivered a second time, "+
		"also if an uplink has already taken it; --ignore-missing leaves out the files that an uplink may have moved.") {
		return nil
	}
	return r.requestResend(ctx, unrequestedIDs)
}

func (r *recovery) requestResend(ctx context.Context, ids []string) error {
	isRequested := map[string]bool{}
	// IsUnarchived adds the superseded versions of which a station keeps a copy.
	for _, isUnarchived := range []bool{true, false} {
		files, err := r.client.ChangeRequests(ctx, api.FileRequest{Action: api.RequestResend, IsUnarchived: isUnarchived, IDs: ids})
		if err != nil {
			return err
		}
		for _, file := range files {
			isRequested[file.ID] = true
		}
	}
	var superseded []api.File
	for _, id := range ids {
		if !isRequested[id] {
			superseded = append(superseded, api.File{ID: id})
		}
	}
	r.printFiles("lost", "no station can send %s again, because the path has a newer version", superseded)
	if len(isRequested) > 0 {
		r.printLine("did", "requested %s", display.FormatCount(len(isRequested), "file"))
		r.deferWork("repeat this command after a round trip")
	}
	return nil
}

// verifyFiles returns the results, by ID, of the delivered files that are not intact.
func (r *recovery) verifyFiles(ctx context.Context) (map[string]api.VerifyResult, error) {
	resultsByID, intactCount := map[string]api.VerifyResult{}, 0
	r.printLine("note", "verifying the delivered files; --since limits that")
	// The verification omits a superseded version that is gone, although the hook may not have uploaded it.
	err := r.client.ListFiles(ctx, api.FileQuery{State: fleet.FileDelivered, Since: r.Since}, func(file api.File) error {
		if file.AwaitsArchive && !file.Duplicate {
			resultsByID[file.ID] = api.VerifyMissing
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = api.VerifyEndpoint.Stream(ctx, r.client, api.FileQuery{Since: r.Since}, func(file api.Verification) error {
		if file.Result == api.VerifyIntact {
			intactCount++
			delete(resultsByID, file.ID)
		} else {
			resultsByID[file.ID] = file.Result
		}
		return nil
	})
	if err == nil {
		r.printLine("found", "%s", display.FormatCount(intactCount, "intact file"))
	}
	return resultsByID, err
}

func (r *recovery) listAbsentFiles(ctx context.Context) (absent []absentFile, err error) {
	resultsByID, err := r.verifyFiles(ctx)
	if err != nil {
		return nil, err
	}
	type contentKey struct {
		station, sha256 string
		path            api.Path
	}
	duplicateIDs := map[contentKey][]string{}
	isHistoryIncomplete := r.hasWarning("history_incomplete")
	err = r.client.ListFiles(ctx, api.FileQuery{State: fleet.FileDelivered}, func(file api.File) error {
		if key := (contentKey{file.Station, file.SHA256, file.Path}); file.Duplicate {
			duplicateIDs[key] = append(duplicateIDs[key], file.ID)
		}
		result := resultsByID[file.ID]
		if file.SHA256 == "" && (isHistoryIncomplete || file.AwaitsArchive) { // A catalogue may still have its path.
			result = api.VerifyUnrecorded
		}
		isDamaged := result == api.VerifyChanged || result == api.VerifyUnreadable
		isUploaded := !file.ArchivedAt.IsZero() || r.IgnoresMissing
		if isDamaged || result != "" && !isUploaded {
			file.Reason = string(result)
			absent = append(absent, absentFile{File: file})
		}
		return nil
	})
	for index, file := range absent {
		absent[index].ids = append([]string{file.ID}, duplicateIDs[contentKey{file.Station, file.SHA256, file.Path}]...)
	}
	return absent, err
}
