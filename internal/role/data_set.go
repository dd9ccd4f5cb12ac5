package role

import (
	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/dataset"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// maxListedProblems bounds the lookups for one marker.
const maxListedProblems = 10

// AddDataSet completes the description of a marker. missing has the required files that the base lacks, and problems
// the files that need an operator, which describeMember looks up.
func AddDataSet(file *api.File, set dataset.Set, missing, problems custody.IDSet, describeMember func(manifest.FileID) api.MissingMember) {
	problems = problems.Intersect(missing)
	file.Set = &api.DataSet{MemberCount: set.MemberCount, DeliveredCount: set.CountPresent(missing), ProblemCount: int(problems.Len())}
	for id := range problems.All() {
		if len(file.Set.Problems) == maxListedProblems {
			break
		}
		member := describeMember(id)
		member.ID = id.String()
		file.Set.Problems = append(file.Set.Problems, member)
	}
	isPending := file.State == fleet.FileAccepted || file.State == fleet.FileProtected
	if isPending && !missing.IsEmpty() && (file.ReasonCode == api.ReasonAtBase || !problems.IsEmpty()) {
		file.ReasonCode, file.Arrival = api.ReasonAwaitsMembers, nil
	}
}
