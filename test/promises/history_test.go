package promises

import (
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"sync"
	"time"
)

// An event is one thing that a client did or saw. Its index in the history is its logical time.
// Indexes start at 1, so 0 means "never".
type event interface {
	applyTo(c *checker)
}

// history passes events to the checker in one total order, and logs them as JSON lines. It is safe
// for concurrent use.
type history struct {
	mutex   sync.Mutex
	checker *checker
	log     io.Writer
}

// recordEvent returns the index of e.
func (h *history) recordEvent(e event) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checker.applyEvent(e)
	// The log only serves diagnosis, so a failed write does not change the verdict.
	_ = json.NewEncoder(h.log).Encode(map[string]any{"at": time.Now(), "event": h.checker.index, reflect.TypeOf(e).Name(): e})
	return h.checker.index
}

func (h *history) getLastIndex() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checker.index
}

// fileKey identifies one version of a path. The workload gives each version its own modification time.
type fileKey struct {
	Station, Path string
	ModTimeNanos  int64
}

func (k fileKey) String() string {
	return fmt.Sprintf("%s/%s (mtime %d)", k.Station, k.Path, k.ModTimeNanos)
}

// The states that docs/cli.md defines.
const (
	stateAccepted   = "accepted"
	stateProtected  = "protected"
	stateDelivered  = "delivered"
	stateExpired    = "expired"
	stateSourceLost = "source-lost"
	stateRefused    = "refused"
)

// fileLine is one line of "send --json" or "files --json".
type fileLine struct {
	ID             string    `json:"id,omitempty"`
	Station        string    `json:"station,omitempty"`
	Path           string    `json:"path,omitempty"`
	ModifiedAt     time.Time `json:"modified_at,omitzero"`
	SizeBytes      int       `json:"size_bytes,omitempty"`
	SHA256         string    `json:"sha256,omitempty"`
	State          string    `json:"state"`
	Reason         string    `json:"reason,omitempty"`
	RequiredPieces int       `json:"required_pieces,omitempty"`
	PieceIndexes   []int     `json:"piece_indexes,omitempty"`
	Holders        []holder  `json:"holders,omitempty"`
}

type holder struct {
	Name string `json:"name"`
}

func (l fileLine) getKey() fileKey { return fileKey{l.Station, l.Path, l.ModifiedAt.UnixNano()} }

func (l fileLine) isPending() bool { return l.State == stateAccepted || l.State == stateProtected }

// creationEvent precedes the first moment at which a station can read a file.
type creationEvent struct {
	fileKey
	SizeBytes int
	SHA256    string
	Version   int // counts the versions of the path
	IsWatched bool
	// IsRemovable is set in a directory with remove_when = "delivered".
	IsRemovable bool
}

// sendEvent follows a "courier send". A file without a line has an unknown outcome.
type sendEvent struct {
	StartIndex    int // the last event before the command started
	Files         []fileKey
	LossTolerance int
	Lines         []fileLine
	ExitCode      int
}

// listingEvent follows a "courier status" and a "courier files", and every appearance that preceded
// their end. Lines has a delivered ID only the first time that the node lists it.
type listingEvent struct {
	StartIndex            int
	Node, Role            string
	Lines                 []fileLine
	UsedBytes, QuotaBytes int64
	HasUnreadableSpool    bool
}

// appearanceEvent is a file that the uplink took from the output tree, or first saw in versions/.
type appearanceEvent struct {
	Station string
	// Path is the name in versions/ if InVersions is set.
	Path         string
	ModTimeNanos int64
	SHA256       string
	InVersions   bool
	Inode        uint64
}

// removalEvent is a watched source that no longer exists. It follows every earlier appearance.
type removalEvent struct{ fileKey }

// expiryEvent precedes a "courier expire" by an operator who is entitled to it.
type expiryEvent struct{ IDs []string }

// cleanupEvent is an [expiryEvent] for files that are already lost. It excuses no loss.
type cleanupEvent expiryEvent

// faultEvent follows the start of a fault. After the loss of a store, it precedes the restart.
type faultEvent struct {
	Node, Role string
	Kind       faultKind
	// SnapshotIndex is the last event before the copy that a rollback restores.
	SnapshotIndex int `json:",omitempty"`
	FlippedBytes  int `json:",omitempty"`
	// ExceedsParity reports that one payload file now has several flipped bytes.
	ExceedsParity bool `json:",omitempty"`
}

// intrusionEvent follows a command that used a stolen relay, and that the product must refuse.
type intrusionEvent struct {
	Description string
	ExitCode    int
}

// disclosureEvent is a file on a relay's disk that contains a path or content in plain text.
type disclosureEvent struct{ Path string }
