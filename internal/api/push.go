package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/push/bundle"
)

// The operations through which the base takes a push. [PublishEndpoint] then announces it.
var (
	// PreparePushEndpoint takes the certificates of the intended recipients.
	PreparePushEndpoint = Endpoint[[][]byte, PushPlan]{Name: "push"}
	PushPieceEndpoint   = Endpoint[bundle.Piece, Empty]{Name: "push-piece"}
	// HoldPushEndpoint takes the place of [PublishEndpoint] for a second stage.
	HoldPushEndpoint = Endpoint[SecondStage, Empty]{Name: "push-hold"}
	// LabelPushEndpoint follows the announcement.
	LabelPushEndpoint = Endpoint[PushLabel, Empty]{Name: "push-label"}
)

// The operations that open what nodes have sealed to the base. No page may show their results.
var (
	// SettingsEndpoint takes node names, and returns the settings of each node that has reported any.
	SettingsEndpoint = Endpoint[[]string, map[string]ReportedSettings]{Name: "settings"}
	// LogEndpoint takes a node's name, and returns its newest log that has arrived.
	LogEndpoint = Endpoint[string, []byte]{Name: "log"}
)

// ReportedSettings is how a node runs.
type ReportedSettings struct {
	// Platform names the binary that the node needs, such as "linux-arm64".
	Platform string `json:"platform"`
	// Document has the keys of courier.toml that differ from their defaults.
	Document string `json:"document"`
}

// SecondStage has two records that the fleet key has signed. The base publishes Announcement once the only
// recipient of FirstStage has applied it, and Expiry if it will not.
type SecondStage struct {
	FirstStage   manifest.FileID `json:"first_stage"`
	Announcement []byte          `json:"announcement"`
	Expiry       []byte          `json:"expiry"`
}

// PushLabel sets [Push.Label].
type PushLabel struct {
	Push  manifest.FileID `json:"push"`
	Label string          `json:"label"`
}

// PushPlan is what the base knows that a new push depends on.
type PushPlan struct {
	LastSequence  uint32   `json:"last_sequence"`
	LastTimestamp int64    `json:"last_timestamp"`
	RevokedNodes  []string `json:"revoked_nodes,omitempty"`
	// ExpiredPushes were given up. ReleasedPushes are the others that have been announced.
	ExpiredPushes  []manifest.FileID `json:"expired_pushes,omitempty"`
	ReleasedPushes []manifest.FileID `json:"released_pushes,omitempty"`
	// IsGroup reports that the base is a group, which is no recipient.
	IsGroup bool `json:"is_group,omitempty"`
}

// Push is files or settings that the base sends to other nodes.
type Push struct {
	ID        string    `json:"id"`
	Sequence  uint32    `json:"sequence"`
	SizeBytes int64     `json:"size_bytes"`
	CreatedAt time.Time `json:"created_at"`
	// AwaitedNodes are the recipients whose ack has not reached this node.
	AwaitedNodes []string `json:"awaited_nodes"`
	// FirstStageSequence is the push that must be applied before the base sends this one.
	FirstStageSequence uint32 `json:"first_stage_sequence,omitempty"`
	// Label says what the push contains, such as "settings". It has no path and no value of a setting.
	Label string `json:"label,omitempty"`
	// Results has an entry for each recipient. It is set only in [Status.PushHistory].
	Results []PushResult `json:"results,omitempty"`
}

// PushState is what has become of a push at one recipient.
type PushState string

// The states.
const (
	PushHeld        PushState = "held" // it is a second stage
	PushPending     PushState = "pending"
	PushReceived    PushState = "received" // the node has acked it, and the result has not arrived
	PushOnTrial     PushState = "trial"
	PushHookPending PushState = "hook-pending"
	PushApplied     PushState = "applied"
	PushFailed      PushState = "failed"
	PushAbandoned   PushState = "abandoned" // the node lacks it, and the base no longer sends it
	PushRevoked     PushState = "revoked"   // the node is revoked, and its result is unknown
)

// PushResult is the result of a push at one node.
type PushResult struct {
	Node    string    `json:"node"`
	State   PushState `json:"state"`
	Failure string    `json:"failure,omitempty"`
	// HoldReason says what a push in the state [PushHeld] awaits.
	HoldReason string `json:"hold_reason,omitempty"`
}

// PushResultGroup is the recipients of a push that have one result.
type PushResultGroup struct {
	State      PushState
	Failure    string
	HoldReason string
	Nodes      []string
}

// GroupResults returns p.Results by their state and failure.
func (p Push) GroupResults() (groups []PushResultGroup) {
	for _, result := range p.Results {
		index := slices.IndexFunc(groups, func(group PushResultGroup) bool {
			return group.State == result.State && group.Failure == result.Failure && group.HoldReason == result.HoldReason
		})
		if index < 0 {
			index, groups = len(groups), append(groups, PushResultGroup{State: result.State, Failure: result.Failure, HoldReason: result.HoldReason})
		}
		groups[index].Nodes = append(groups[index].Nodes, result.Node)
	}
	return groups
}

// PushOutcome has the sequence numbers of the newest pushes that a node has processed.
type PushOutcome struct {
	FilesSequence  uint32 `json:"files_sequence,omitempty"`
	ConfigSequence uint32 `json:"config_sequence,omitempty"`
	// TrialSequence is a push of settings or of a binary that the node is still trying.
	TrialSequence  uint32 `json:"trial_sequence,omitempty"`
	FailedSequence uint32 `json:"failed_sequence,omitempty"`
	Failure        string `json:"failure,omitempty"`
}

// Describe returns a summary such as "files 3, config 5", or "" if the node has processed no push.
func (o PushOutcome) Describe() string {
	var parts []string
	addPart := func(format string, sequence uint32) {
		if sequence > 0 {
			parts = append(parts, fmt.Sprintf(format, sequence))
		}
	}
	addPart("files %d", o.FilesSequence)
	addPart("config %d", o.ConfigSequence)
	addPart("trying push %d", o.TrialSequence)
	if o.FailedSequence > 0 {
		parts = append(parts, fmt.Sprintf("push %d failed (%s)", o.FailedSequence, o.Failure))
	}
	return strings.Join(parts, ", ")
}
