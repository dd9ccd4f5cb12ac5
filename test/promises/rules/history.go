// Package rules judges what the clients of a fleet did and saw by the promises of docs/promises.md.
//
// The real-process check and the simulation both record their events in a [History], so they share every
// rule and every exemption. The package imports nothing from the product.
package rules

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"
)

// An Event is one thing that a client did or saw. Its index in the history is its logical time.
// Indexes start at 1, so 0 means "never".
type Event interface {
	applyTo(c *checker)
}

// History passes events to the checker in one total order. It is safe for concurrent use.
type History struct {
	mutex   sync.Mutex
	checker *checker
	log     io.Writer
}

// NewHistory returns an empty history. Unless log is nil, it receives each event as a line of JSON.
// A case that needs one of deniedExemptions is a violation.
func NewHistory(log io.Writer, deniedExemptions ...Exemption) *History {
	h := &History{checker: newChecker(), log: log}
	h.checker.deniedExemptions = deniedExemptions
	return h
}

var eventTypes = []Event{
	CreationEvent{}, DeletionEvent{}, SendEvent{}, ListingEvent{}, AuditEvent{}, AppearanceEvent{}, PrefixEvent{}, ParkingEvent{}, ChainEvent{}, HookEvent{},
	RemovalEvent{}, ExpiryEvent{}, CleanupEvent{}, ResendEvent{}, EarlierResendEvent{}, ConfirmationEvent{}, WaitEvent{}, ContactDoneEvent{},
	VerificationEvent{}, PushEvent{}, InboxEvent{}, SettingEvent{}, FaultEvent{}, IntrusionEvent{}, DisclosureEvent{}, FailureEvent{},
	RecoveryEvent{}, CopyDropEvent{}, BundleEvent{}, BundleExpiryEvent{}, HookAbsenceEvent{}, ReadbackEvent{},
}

// ReadHistory records the events in the log of an earlier history.
func ReadHistory(log io.Reader) (*History, error) {
	h := NewHistory(nil)
	for decoder := json.NewDecoder(log); decoder.More(); {
		var line map[string]json.RawMessage
		if err := decoder.Decode(&line); err != nil {
			return nil, err
		}
		index := slices.IndexFunc(eventTypes, func(e Event) bool { return line[reflect.TypeOf(e).Name()] != nil })
		if index < 0 {
			return nil, fmt.Errorf("line %d has an event that is not in eventTypes", h.GetLastIndex()+1)
		}
		eventType := reflect.TypeOf(eventTypes[index])
		decoded := reflect.New(eventType).Interface().(Event)
		if err := json.Unmarshal(line[eventType.Name()], decoded); err != nil {
			return nil, err
		}
		h.RecordEvent(decoded)
	}
	return h, nil
}

// RecordEvent returns the index of e.
func (h *History) RecordEvent(e Event) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.appendEvent(e)
}

func (h *History) appendEvent(e Event) int {
	h.checker.applyEvent(e)
	if h.log != nil { // It only serves diagnosis, so a failed write does not change the verdict.
		_ = json.NewEncoder(h.log).Encode(map[string]any{"at": time.Now(), "event": h.checker.index, reflect.TypeOf(e).Name(): e})
	}
	return h.checker.index
}

// GetLastIndex returns the index of the latest event.
func (h *History) GetLastIndex() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checker.index
}

// IncrementCount adds 1 to a figure of the verdict.
func (h *History) IncrementCount(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checker.Counts[name]++
}

// ListOutstanding returns what the fleet has yet to do, according to the latest listings. Each item
// becomes a violation if contacts continue without faults and it remains.
func (h *History) ListOutstanding() []Violation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	v := Verdict{Counts: Counts{}, deniedExemptions: h.checker.deniedExemptions}
	h.checker.checkProgress(&v)
	return v.Violations
}

// GetPartialVerdict judges a history that was interrupted, and so requires no progress.
func (h *History) GetPartialVerdict() Verdict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checker.Verdict
}

// ComputeVerdict judges a history that has ended.
func (h *History) ComputeVerdict() Verdict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checker.computeVerdict()
}

// HasWarning reports whether the latest listing of a node had a warning.
func (h *History) HasWarning(node, code string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Contains(h.checker.getNode(node).listing.WarningCodes, code)
}

// ListIDs returns the IDs that have one of the undelivered states in the latest listing of a node.
func (h *History) ListIDs(node string, states ...string) []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lines := h.checker.getNode(node).lines
	return slices.DeleteFunc(slices.Sorted(maps.Keys(lines)), func(id string) bool { return !slices.Contains(states, lines[id].State) })
}

// PrepareRepair returns the file of an ID that is source-lost because of flipped bytes, or nil if an
// operator need not send it again. Sending an older version reverts its path, which is recorded here.
// An older version of a watched path must be expired instead.
func (h *History) PrepareRepair(text string) (file *CreationEvent, mustExpire bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	id := h.checker.getID(text)
	if id.file == nil || id.isStoreLost || id.file.isWatchedNow() {
		return nil, false
	}
	repaired, path := id.file.CreationEvent, id.file.path
	repaired.Version = len(path.versions) - 1
	if id.file != path.getNewest() {
		if repaired.RemoveWhen != "" {
			return &repaired, true
		}
		repaired.Version++
		h.appendEvent(repaired)
	}
	return &repaired, false
}

// HasUnrecordedOccupant reports whether a restored base knows the file at a path only by its ID.
func (h *History) HasUnrecordedOccupant(station, path string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	occupant := h.checker.paths[newPathKey(station, path)].occupant
	return occupant != nil && occupant.isUnrecorded
}
