package station

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/station/store"
	"courier/internal/storage/history"
)

// coveredSettledCount is how many of the last settled files a version list covers. A restored base may
// have acked them without knowing whether they are the newest versions.
const coveredSettledCount = 10_000

type listedVersion struct {
	id, resendOf manifest.FileID
	number       uint64
	content      history.ContentKey
}

// ListVersions implements [node.VersionLister]. The list covers the pending and the recently settled files.
func (r offerReporter) ListVersions() (*custody.VersionList, error) {
	var known []manifest.FileID
	versionsByPath, oldestNumbers := map[string][]listedVersion{}, map[string]uint64{}
	listing := r.StartListing(history.Filter{IsNewestFirst: true, SkipsVersionLookup: true})
	var pending []*store.File
	if err := listing.VisitPending(context.Background(), func(file *store.File) error {
		pending = append(pending, file)
		return nil
	}); err != nil {
		return nil, err
	}
	addFile := func(file *store.File) {
		known = append(known, file.ID)
		oldestNumber, hasPath := oldestNumbers[file.Path]
		if !hasPath || file.Version < oldestNumber {
			if len(known) > len(pending)+coveredSettledCount {
				return
			}
			oldestNumbers[file.Path] = file.Version
		}
		versionsByPath[file.Path] = append(versionsByPath[file.Path], listedVersion{file.ID, file.ResendOf, file.Version, file.ContentKey()})
	}
	for _, file := range slices.Backward(pending) {
		addFile(file)
	}
	err := listing.VisitSettled(context.Background(), func(file *store.File) error {
		addFile(file)
		return nil
	})
	if err != nil {
		return nil, err
	}

	var covered, repeats []manifest.FileID
	var successors []custody.Successor
	for _, path := range slices.Sorted(maps.Keys(versionsByPath)) {
		versions := versionsByPath[path]
		// The resend of an old version has the number of its original, and does not supersede it.
		slices.SortFunc(versions, func(a, b listedVersion) int {
			return cmp.Or(cmp.Compare(b.number, a.number), a.resendOf.Compare(b.resendOf))
		})
		covered = append(covered, versions[0].id)
		for i := 1; i < len(versions) && len(successors) < custody.MaxSuccessorCount; i++ {
			covered = append(covered, versions[i].id)
			successors = append(successors, custody.Successor{File: versions[i].id, Next: versions[i-1].id})
			if versions[i].content == versions[i-1].content {
				repeats = append(repeats, versions[i-1].id)
			}
		}
	}
	slices.SortFunc(successors, func(a, b custody.Successor) int { return a.File.Compare(b.File) })
	list := &custody.VersionList{Known: custody.NewIDSet(known...), Covered: custody.NewIDSet(covered...), Successors: successors, Repeats: custody.NewIDSet(repeats...)}
	displacements := r.listDisplacements(versionsByPath)
	list.Displacements = displacements[:min(len(displacements), custody.MaxSuccessorCount-len(successors))]
	if own := r.node.Lineage.GetState(); !own.RestoredAt.IsZero() {
		list.WasRestored = true
		list.SinceRestore = custody.NewIDSet(slices.DeleteFunc(known, func(id manifest.FileID) bool { return !own.HasRun(id.Epoch) })...)
	}
	return list, nil
}

// listDisplacements returns [custody.VersionList.Displacements]. Each value of versionsByPath has the newest first.
func (r offerReporter) listDisplacements(versionsByPath map[string][]listedVersion) (displacements []custody.Successor) {
	addDisplacements := func(displaced, displacing []listedVersion) {
		for _, later := range displacing {
			if index := slices.IndexFunc(displaced, func(earlier listedVersion) bool { return r.wasAcceptedBefore(earlier, later) }); index >= 0 {
				displacements = append(displacements, custody.Successor{File: displaced[index].id, Next: later.id})
			}
		}
	}
	for path, versions := range versionsByPath {
		for end, character := range path {
			if character != '/' {
				continue
			}
			if ancestorVersions, isFile := versionsByPath[path[:end]]; isFile {
				addDisplacements(ancestorVersions, versions)
				addDisplacements(versions, ancestorVersions)
			}
		}
	}
	slices.SortFunc(displacements, func(a, b custody.Successor) int { return cmp.Or(a.File.Compare(b.File), a.Next.Compare(b.Next)) })
	return displacements
}

// wasAcceptedBefore compares IDs, because version numbers order only the versions of one path.
func (r offerReporter) wasAcceptedBefore(a, b listedVersion) (isEarlier bool) {
	x, y := cmp.Or(a.resendOf, a.id), cmp.Or(b.resendOf, b.id)
	if x.Epoch == y.Epoch {
		return x.Sequence < y.Sequence
	}
	r.node.WithState(func(state *node.State) { isEarlier = state.Ledger.CompareRuns(x.Station, x.Epoch, y.Epoch) < 0 })
	return isEarlier
}
