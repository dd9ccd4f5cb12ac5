package station

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/station/store"
	"courier/internal/storage/history"
)

// coveredSettledCount is how many of the last settled files a version list covers. A restored base may
// have acked them without knowing whether they are the newest versions.
const coveredSettledCount = 10_000

// ListVersions implements [node.VersionLister]. The list covers the pending and the recently settled files.
func (r offerReporter) ListVersions() (*custody.VersionList, error) {
	type version struct {
		id, resendOf manifest.FileID
		number       uint64
		content      history.ContentKey
	}
	var known []manifest.FileID
	versionsByPath, oldestNumbers := map[string][]version{}, map[string]uint64{}
	pending := r.ListPending(history.Filter{})
	addFile := func(file *store.File) {
		known = append(known, file.ID)
		oldestNumber, hasPath := oldestNumbers[file.Path]
		if !hasPath || file.Version < oldestNumber {
			if len(known) > len(pending)+coveredSettledCount {
				return
			}
			oldestNumbers[file.Path] = file.Version
		}
		versionsByPath[file.Path] = append(versionsByPath[file.Path], version{file.ID, file.ResendOf, file.Version, file.ContentKey()})
	}
	for _, file := range pending {
		addFile(file)
	}
	err := r.ListSettled(context.Background(), history.Filter{IsNewestFirst: true, SkipsVersionLookup: true}, pending, func(file *store.File) error {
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
		slices.SortFunc(versions, func(a, b version) int { return cmp.Or(cmp.Compare(b.number, a.number), a.resendOf.Compare(b.resendOf)) })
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
	if own := r.node.Lineage.GetState(); !own.RestoredAt.IsZero() {
		list.WasRestored = true
		list.SinceRestore = custody.NewIDSet(slices.DeleteFunc(known, func(id manifest.FileID) bool { return !own.HasRun(id.Epoch) })...)
	}
	return list, nil
}
