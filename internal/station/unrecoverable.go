package station

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/scheduler"
)

// hasEnoughPieces is mayArrive for a payload whose k only its holders know.
func hasEnoughPieces(s *scheduler.Scheduler, id manifest.FileID) bool {
	chunk, offset := custody.LocateFile(id)
	holdings := []custody.Holding{s.GetBaseHolding(id)}
	for holder := range s.Holders(id) {
		holdings = append(holdings, s.Ledger().GetHoldings(holder.ID, chunk).Find(offset))
	}
	return slices.ContainsFunc(holdings, func(holding custody.Holding) bool {
		return !holding.Indexes.IsEmpty() && mayArrive(s, manifest.Header{ID: id, K: holding.Outline.K})
	})
}

// ListRecoverability implements [api.RecoverabilityEndpoint]. Holdings can be stale, so it queries the fleet for each
// payload of which they show too few pieces.
func (s *Service) ListRecoverability(ctx context.Context, _ api.Empty, emit func(api.Recoverability) error) error {
	var files []api.File
	var payloadIDs, retriedIDs, allCarrierIDs []manifest.FileID
	// A file that has left its bundle can still arrive in it.
	bundles, carrierIDs := s.store.Members().ListBundles(), map[manifest.FileID][]manifest.FileID{}
	hasUnreadableSpool := len(s.store.GetStatistics().UnreadableSpools) > 0 // It may contain any unknown file.
	err := s.ListFiles(ctx, api.FileQuery{State: fleet.FileSourceLost}, func(file api.File) error {
		payloadID, err := manifest.ParseFileID(cmp.Or(file.ReplacementID, file.ID))
		files, payloadIDs = append(files, file), append(payloadIDs, payloadID)
		id, idErr := manifest.ParseFileID(file.ID)
		for _, bundle := range bundles {
			if bundle.Members.Contains(id) {
				carrierIDs[payloadID] = append(carrierIDs[payloadID], bundle.ID)
				allCarrierIDs = append(allCarrierIDs, bundle.ID)
			}
		}
		if s.store.MayRecoverFile(id) || hasUnreadableSpool && file.Path == "" {
			retriedIDs = append(retriedIDs, payloadID)
		}
		return cmp.Or(err, idErr)
	})
	if err != nil {
		return err
	}
	_, partIDs := s.listUnknownIDs() // Any of them may replace any unknown file.
	var candidates custody.IDSet
	retried := custody.NewIDSet(retriedIDs...)
	s.Node.WithState(func(state *node.State) {
		// The base reports only increments, and the replacements of expired versions.
		partIDs = slices.DeleteFunc(partIDs, custody.NewIDSet(listReportedDeltas(state.Ledger, s.Identity.ID)...).Contains)
		isComplete := func(id manifest.FileID) bool { return hasEnoughPieces(state.Scheduler, id) }
		candidates = custody.NewIDSet(slices.DeleteFunc(slices.Concat(payloadIDs, partIDs, allCarrierIDs), isComplete)...)
	})
	lost := custody.NewIDSet(slices.Concat(payloadIDs, partIDs)...)
	waiting := s.findWaitingDeltas(lost)
	incomplete, awaitedNames := s.queryPieces(candidates.Union(s.selectCompleteAtBase(lost)).Union(s.listNeededPayloads(waiting)).Subtract(retried))
	parts := custody.NewIDSet(slices.DeleteFunc(partIDs, waiting.containsID)...) // A replacement waits for nothing.
	hasCompletePart, hasUncountedPart := !parts.Subtract(candidates).IsEmpty(), !parts.Subtract(incomplete).IsEmpty()
	// Any payload that is still to arrive may have the bytes that a delta lacks, as a resend or a replacement.
	isArriving := func(id manifest.FileID) bool { return !candidates.Contains(id) && !waiting.containsID(id) }
	unusable := s.selectUnusableDeltas(waiting, incomplete, hasUnreadableSpool || hasUncountedPart || slices.ContainsFunc(payloadIDs, isArriving))
	for index, file := range files {
		result := api.Recoverability{File: file}
		carriers := custody.NewIDSet(carrierIDs[payloadIDs[index]]...)
		switch isUnknown := file.Path == "" && !payloadIDs[index].IsBundle(); {
		case unusable.Contains(payloadIDs[index]) && !retried.Contains(payloadIDs[index]):
			result.IsUnrecoverable = true
		case !candidates.Contains(payloadIDs[index]) || !carriers.Subtract(candidates).IsEmpty():
			result.RecoveryNote = "other nodes have enough pieces"
		case retried.Contains(payloadIDs[index]):
			result.RecoveryNote = "the station may still read or repair its copy; check the disk and restart the station"
		case isUnknown && hasCompletePart:
			result.RecoveryNote = "other nodes have enough pieces of a payload that may replace it"
		case !incomplete.Contains(payloadIDs[index]) || !carriers.Subtract(incomplete).IsEmpty() || isUnknown && hasUncountedPart:
			result.RecoveryNote = "its pieces may be on nodes that have not answered the station's query: " + strings.Join(awaitedNames, ", ")
		default:
			result.IsUnrecoverable = true
		}
		if err := emit(result); err != nil {
			return err
		}
	}
	return nil
}
