package api

import (
	"fmt"
	"strings"
	"time"

	"courier/internal/push/bundle"
)

// The operations through which the base takes a push. [PublishEndpoint] then announces it.
var (
	// PreparePushEndpoint takes the certificates of the intended recipients.
	PreparePushEndpoint = Endpoint[[][]byte, PushPlan]{Name: "push"}
	PushPieceEndpoint   = Endpoint[bundle.Piece, Empty]{Name: "push-piece"}
)

// PushPlan is what the base knows that a new push depends on.
type PushPlan struct {
	LastSequence uint32   `json:"last_sequence"`
	RevokedNodes []string `json:"revoked_nodes,omitempty"`
}

// Push is files or settings that some recipient has not acked yet.
type Push struct {
	ID        string    `json:"id"`
	Sequence  uint32    `json:"sequence"`
	SizeBytes int64     `json:"size_bytes"`
	CreatedAt time.Time `json:"created_at"`
	// AwaitedNodes are the recipients whose ack has not reached this node.
	AwaitedNodes []string `json:"awaited_nodes"`
}

// PushOutcome has the sequence numbers of the newest pushes that a node has processed.
type PushOutcome struct {
	FilesSequence  uint32 `json:"files_sequence,omitempty"`
	ConfigSequence uint32 `json:"config_sequence,omitempty"`
	// TrialSequence is a push of settings that the node is still trying.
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
	addPart("trying config %d", o.TrialSequence)
	if o.FailedSequence > 0 {
		parts = append(parts, fmt.Sprintf("push %d failed (%s)", o.FailedSequence, o.Failure))
	}
	return strings.Join(parts, ", ")
}
