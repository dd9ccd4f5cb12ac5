package api

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"courier/internal/fleet"
	"courier/internal/format/display"
)

// DataSet describes the members of a marker.
type DataSet struct {
	MemberCount    int `json:"members"`
	DeliveredCount int `json:"delivered_members"`
	// Problems has the first members that will not arrive without an operator, of which there are ProblemCount.
	Problems     []MissingMember `json:"problems,omitempty"`
	ProblemCount int             `json:"problem_members,omitempty"`
}

// MissingMember is a member that is expired or source-lost, or delivered and not at its path.
type MissingMember struct {
	ID    string          `json:"id"`
	Path  Path            `json:"path"`
	State fleet.FileState `json:"state"`
	// HasPathConflict reports that the base or the upload's remote has the member only in its versions directory.
	HasPathConflict bool `json:"path_conflict,omitempty"`
}

// FormatProgress returns a text such as "data set: 9 of 12 members delivered; run/b.dat is expired".
func (s *DataSet) FormatProgress() string {
	clauses := []string{fmt.Sprintf("data set: %s of %s delivered", humanize.Comma(int64(s.DeliveredCount)), display.FormatCount(s.MemberCount, "member"))}
	for _, member := range s.Problems {
		name, state := member.Path.Quote(), string(member.State)
		if name == "" {
			name = member.ID
		}
		if member.HasPathConflict {
			state = "in versions/ after a path conflict"
		} else if member.State == fleet.FileDelivered {
			state = "missing at the base"
		}
		clauses = append(clauses, name+" is "+state)
	}
	if otherCount := s.ProblemCount - len(s.Problems); otherCount > 0 {
		clauses = append(clauses, fmt.Sprintf("%d more need an operator", otherCount))
	}
	return strings.Join(clauses, "; ")
}

// MarkerRequest offers the marker of a data set whose members are accepted.
type MarkerRequest struct {
	SendOptions
	Source
	// Members is the encoding of a [custody.IDSet].
	Members []byte `json:"members"`
	// EmptyModTime, unless it is zero, replaces the source with an empty file of that modification time.
	EmptyModTime time.Time `json:"empty_mod_time,omitzero"`
}

// SendMarkerEndpoint is [Node.AcceptFile] for a marker.
var SendMarkerEndpoint = Endpoint[MarkerRequest, File]{Name: "send-marker"}
