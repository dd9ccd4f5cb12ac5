package recovery

import (
	"cmp"
	"context"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

// missingVersion replaces [api.VerifyMissing] for a superseded file. Unless it awaits the hook, no station has it.
const missingVersion api.VerifyResult = "missing version"

// absentFile is an acked file that is damaged, or that is neither uploaded nor known to be at the base.
type absentFile struct {
	api.File
	// ids includes those of its duplicates, because a station that has lost its store knows only those.
	ids []string
	// lostIDs are those of ids that await the hook. A station may keep its copy under any one of them.
	lostIDs []string
}

// requestAbsentFiles reports the absent files, and proposes a resend of those that have no open request.
func (r *recovery) requestAbsentFiles(ctx context.Context) error {
	absent, err := r.listAbsentFiles(ctx)
	if err != nil || len(absent) == 0 {
		return err
	}
	if err := r.reportBlockedPaths(ctx, absent); err != nil {
		return err
	}
	requests, err := api.RequestEndpoint.Call(ctx, r.client, api.FileRequest{Action: api.RequestList})
	if err != nil {
		return err
	}
	isRequested, failuresByID := map[string]bool{}, map[string]string{}
	for _, request := range requests {
		isRequested[request.ID] = true
		failuresByID[request.ID] = request.Reason
	}
	var unrequested, awaited, unanswered, unavailable []api.File
	var proposed []absentFile
	for _, file := range absent {
		// The base refuses a request for a superseded ID, unless it is in lostIDs.
		requestedIDs := slices.DeleteFunc(slices.Clone(file.ids), func(id string) bool { return !isRequested[id] })
		switch {
		case len(requestedIDs) == 0 || slices.ContainsFunc(file.lostIDs, func(id string) bool { return !isRequested[id] }):
			unrequested = append(unrequested, file.File)
			proposed = append(proposed, file)
		case !slices.ContainsFunc(requestedIDs, func(id string) bool { return failuresByID[id] == "" }):
			file.Reason = failuresByID[requestedIDs[len(requestedIDs)-1]]
			unavailable = append(unavailable, file.File)
		case r.isUnreachable(file.Station):
			unanswered = append(unanswered, file.File)
		default:
			awaited = append(awaited, file.File)
		}
	}
	r.printFiles("lost", "no station can send %s again", unavailable)
	r.printFiles("lost", "%s of a station that is overdue or revoked; the request stays open", unanswered)
	if len(awaited) > 0 {
		r.deferWork("repeat this command after a round trip, which brings %s", display.FormatCount(len(awaited), "requested file"))
	}
	r.printFiles("lost", "the base has no verified copy of %s", unrequested)
	if len(unrequested) == 0 || !r.proposeStep(StepResend, "ask the stations for those files. Each is delivered a second time, "+
		"also if an uplink has already taken it; --ignore-missing leaves out the files that an uplink may have moved, unless the hook still awaits them.") {
		return nil
	}
	return r.requestResend(ctx, proposed)
}

// reportBlockedPaths reports each changed file that keeps the newest version of its path in versions/. The base replaces no
// such file, because a user may have edited it.
func (r *recovery) reportBlockedPaths(ctx context.Context, absent []absentFile) error {
	changed := slices.DeleteFunc(slices.Clone(absent), func(file absentFile) bool { return file.Reason != string(api.VerifyChanged) })
	if len(changed) == 0 {
		return nil
	}
	conflictIDs := map[[2]string]string{}
	err := r.client.ListFiles(ctx, api.FileQuery{State: fleet.FileDelivered}, func(file api.File) error {
		if file.Reason == api.ConflictReason {
			conflictIDs[[2]string{file.Station, string(file.Path)}] = file.ID
		}
		return nil
	})
	var blocking []api.File
	for _, file := range changed {
		if id, exists := conflictIDs[[2]string{file.Station, string(file.Path)}]; exists && id != file.ID {
			blocking = append(blocking, file.File)
		}
	}
	if len(blocking) > 0 {
		r.printFiles("found", "a newer version is in versions/, because its path has %s whose content has changed", blocking)
		r.deferWork("move each of them out of the output directory, and run 'courier request resend' for its path")
	}
	return err
}

func (r *recovery) isUnreachable(name string) bool {
	return slices.ContainsFunc(r.status.Fleet, func(member api.Member) bool {
		return member.Name == name && (member.State == api.MemberOverdue || member.State == api.MemberRevoked)
	})
}

func (r *recovery) requestResend(ctx context.Context, absent []absentFile) error {
	var ids []string
	for _, file := range absent {
		ids = append(ids, file.ids...)
	}
	isRequested := map[string]bool{}
	// IsUnarchived adds the superseded versions of which a station keeps a copy.
	for _, isUnarchived := range []bool{true, false} {
		files, err := api.RequestEndpoint.Call(ctx, r.client, api.FileRequest{Action: api.RequestResend, IsUnarchived: isUnarchived, IDs: ids})
		if err != nil {
			return err
		}
		for _, file := range files {
			isRequested[file.ID] = true
		}
	}
	var superseded []api.File
	for _, file := range absent {
		if !slices.ContainsFunc(file.ids, func(id string) bool { return isRequested[id] }) {
			superseded = append(superseded, file.File)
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
	resultsByID, intactCount, movedCount, retainedCount := map[string]api.VerifyResult{}, 0, 0, 0
	r.printLine("note", "verifying the delivered files; --since limits that")
	err := api.VerifyEndpoint.Stream(ctx, r.client, api.FileQuery{Since: r.Since}, func(file api.Verification) error {
		if file.Result == api.VerifyIntact {
			intactCount++
		} else if file.RetainedCopy != "" {
			retainedCount++
			r.printLine("found", "%q is missing, and %q has its content", file.Destination, file.RetainedCopy)
		} else if file.MayBeUploaded {
			movedCount++
		} else if file.IsSuperseded {
			resultsByID[file.ID] = missingVersion
		} else {
			resultsByID[file.ID] = file.Result
		}
		return nil
	})
	if err == nil {
		r.printLine("found", "%s", display.FormatCount(intactCount, "intact file"))
	}
	if retainedCount > 0 && !r.IgnoresMissing {
		r.deferWork("move %s from duplicates/ into place, or delete those that an uplink has", display.FormatCount(retainedCount, "file"))
	}
	if movedCount > 0 {
		r.printLine("found", "%s had left the base before its upgrade, from a release that does not record which ones the delivery hook uploaded; "+
			"compare the remote with 'courier checksums', and fetch any that it lacks with 'courier request resend'", display.FormatCount(movedCount, "file"))
	}
	return resultsByID, err
}

// findLostIDs returns the files that await the hook and that the base lacks. Only the base can tell them from
// those that its hook is moving.
func (r *recovery) findLostIDs(ctx context.Context) (map[string]bool, error) {
	isLost := map[string]bool{}
	if r.status.UnarchivedFiles == 0 {
		return isLost, nil
	}
	if r.hasWarning("history_lost") { // Acks can arrive without the news of their uploads, which older relays drop.
		r.printLine("note", "lost uploads are listed once delivery has resumed, because relays may still bring news of them")
		return isLost, nil
	}
	return isLost, api.LostFilesEndpoint.Stream(ctx, r.client, api.Empty{}, func(id string) error {
		isLost[id] = true
		return nil
	})
}

func (r *recovery) listAbsentFiles(ctx context.Context) (absent []absentFile, err error) {
	resultsByID, err := r.verifyFiles(ctx)
	if err != nil {
		return nil, err
	}
	isLost, err := r.findLostIDs(ctx)
	if err != nil {
		return nil, err
	}
	type contentKey struct {
		station, sha256 string
		path            api.Path
	}
	duplicateIDs, isResent, isRewritten := map[contentKey][]string{}, map[string]bool{}, map[string]bool{}
	var lostVersions []api.File
	isHistoryIncomplete, archivedMissingCount := r.hasWarning("history_incomplete"), 0
	err = r.client.ListFiles(ctx, api.FileQuery{State: fleet.FileDelivered}, func(file api.File) error {
		if file.ResendOf != "" {
			isResent[file.ResendOf] = true
			isRewritten[file.ResendOf] = isRewritten[file.ResendOf] || !file.Duplicate
		}
		if key := (contentKey{file.Station, file.SHA256, file.Path}); file.Duplicate {
			duplicateIDs[key] = append(duplicateIDs[key], file.ID)
			return nil
		}
		if file.Reason == api.ResentReason {
			return nil
		}
		result := resultsByID[file.ID]
		if result == missingVersion {
			if result = ""; !file.AwaitsArchive && file.ArchivedAt.IsZero() && !r.IgnoresMissing {
				file.Reason = string(api.VerifyMissing)
				lostVersions = append(lostVersions, file)
			}
		}
		if file.SHA256 == "" && (isHistoryIncomplete || isLost[file.ID]) { // A catalogue may still have its path.
			result = api.VerifyUnrecorded
		}
		isDamaged := result == api.VerifyChanged || result == api.VerifyUnreadable
		isMissing := result != "" && file.ArchivedAt.IsZero() && !r.IgnoresMissing
		if file.AwaitsArchive {
			isMissing = isLost[file.ID]
		}
		if isDamaged || isMissing {
			file.Reason = string(cmp.Or(result, api.VerifyMissing))
			absent = append(absent, absentFile{File: file})
		} else if result == api.VerifyMissing && !file.ArchivedAt.IsZero() {
			archivedMissingCount++
		}
		return nil
	})
	r.printFiles("lost", "no station can send %s again, because the path has a newer version", lostVersions)
	if archivedMissingCount > 0 {
		r.printLine("found", "the base no longer has %s that the upload or the delivery hook had archived; if the archive has no copy, "+
			"fetch them with 'courier request resend'", display.FormatCount(archivedMissingCount, "file"))
	}
	// A resend stands for its original. A duplicate has no file, and only shows that a recorded copy stands for an unrecorded one.
	absent = slices.DeleteFunc(absent, func(file absentFile) bool { return isRewritten[file.ID] || isResent[file.ID] && file.SHA256 == "" })
	for index, file := range absent {
		absent[index].ids = append([]string{file.ID}, duplicateIDs[contentKey{file.Station, file.SHA256, file.Path}]...)
		absent[index].lostIDs = slices.DeleteFunc(slices.Clone(absent[index].ids), func(id string) bool { return !isLost[id] })
	}
	return absent, err
}
