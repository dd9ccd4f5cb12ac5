package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

const (
	// MaxPushResultCount limits [PushResults.Results] and [PushReplay.Pushes].
	MaxPushResultCount = 256
	// maxPushTimestamp keeps a forged [PushResults.NewestTimestamp] from overflowing that of the next push.
	maxPushTimestamp = 1 << 44
)

// PushState is what a recipient has done with a push. The values are part of the wire and disk formats.
type PushState uint8

// The states.
const (
	PushApplied     PushState = iota
	PushOnTrial               // its settings or its binary have not passed their trial yet
	PushHookPending           // its files are in the inbox, and the hook has not succeeded for all of them
	PushFailed                // the node has refused it, or has rolled it back
)

// PushResult is the result of one push at one node.
type PushResult struct {
	Push  manifest.FileID
	State PushState
	// Failure is the reason for [PushFailed], as in [PushOutcome].
	Failure string
}

// PushResults has the results of the newest pushes that its author has processed.
type PushResults struct {
	// Results ascend by [ComparePushIDs].
	Results []PushResult
	// NewestTimestamp is the highest timestamp of a push that the author has applied.
	NewestTimestamp int64
}

// FindResult returns the result of a push.
func (r *PushResults) FindResult(id manifest.FileID) (_ PushResult, isFound bool) {
	index, isFound := slices.BinarySearchFunc(r.Results, id, func(result PushResult, id manifest.FileID) int { return ComparePushIDs(result.Push, id) })
	if !isFound {
		return PushResult{}, false
	}
	return r.Results[index], true
}

// LacksPush reports whether the author certainly has not processed a push.
func (r *PushResults) LacksPush(id manifest.FileID) bool {
	_, isFound := r.FindResult(id)
	return !isFound && (len(r.Results) < MaxPushResultCount || ComparePushIDs(id, r.Results[0].Push) > 0)
}

// Kind implements [Body].
func (*PushResults) Kind() Kind { return KindPushResults }

// IsAuthorized implements [Body].
func (*PushResults) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role != fleet.RoleAuthority
}

// Subject implements [Hint].
func (*PushResults) Subject() Chunk { return Chunk{} }

func (*PushResults) isObsolete(IDSet) bool { return false }

func (r *PushResults) appendTo(b []byte) []byte {
	b = wire.AppendList(b, r.Results, func(b []byte, result PushResult) []byte {
		return wire.AppendBytes(append(manifest.AppendFileID(b, result.Push), byte(result.State)), result.Failure)
	})
	return wire.AppendUvarint(b, min(max(r.NewestTimestamp, 0), maxPushTimestamp))
}

func readPushResults(d *wire.Decoder) Body {
	results := wire.ReadBoundedList(d, MaxPushResultCount, func(d *wire.Decoder) PushResult {
		return PushResult{manifest.ReadFileID(d), PushState(d.ReadBounded(uint64(PushFailed))), readPushFailure(d)}
	})
	return &PushResults{results, int64(d.ReadBounded(maxPushTimestamp))}
}

// GetPushResults returns a node's results. It returns nil if there are none, or if they are older than the
// node's [PushReport]. A relay may have withheld the newer ones.
func (l *Ledger) GetPushResults(node fleet.NodeID) *PushResults {
	results, isKnown := l.GetHint(node, KindPushResults, Chunk{}).(*PushResults)
	if !isKnown {
		return nil
	}
	var newestSequence uint32
	if count := len(results.Results); count > 0 {
		newestSequence = results.Results[count-1].Push.Sequence
	}
	if report := l.GetPushReport(node); max(report.FilesSequence, report.ConfigSequence, report.TrialSequence, report.FailedSequence) > newestSequence {
		return nil
	}
	return results
}

// PushReplay makes settled pushes pending again, for the recipients that have lost them in a restore. It
// grants the base nothing, because a recipient verifies the fleet key's signature of the manifest.
type PushReplay struct {
	// Pushes list only those recipients.
	Pushes    []*Push
	StartedAt fleet.Time
}

// Kind implements [Body].
func (*PushReplay) Kind() Kind { return KindPushReplay }

// IsAuthorized implements [Body].
func (r *PushReplay) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleBase && !slices.ContainsFunc(r.Pushes, func(push *Push) bool { return !push.ID.IsPush() })
}

// Subject implements [Hint].
func (*PushReplay) Subject() Chunk { return Chunk{} }

func (*PushReplay) isObsolete(IDSet) bool { return false }

func (r *PushReplay) appendTo(b []byte) []byte {
	b = wire.AppendList(b, r.Pushes, func(b []byte, push *Push) []byte { return push.appendTo(b) })
	return wire.AppendVarint(b, r.StartedAt)
}

func readPushReplay(d *wire.Decoder) Body {
	pushes := wire.ReadBoundedList(d, MaxPushResultCount, func(d *wire.Decoder) *Push { return readPush(d).(*Push) })
	return &PushReplay{pushes, fleet.Time(d.ReadVarint())}
}

// GetPushReplay returns the replay of base, which is empty if it has none.
func (l *Ledger) GetPushReplay(base fleet.NodeID) PushReplay {
	if replay, ok := l.GetHint(base, KindPushReplay, Chunk{}).(*PushReplay); ok {
		return *replay
	}
	return PushReplay{}
}
