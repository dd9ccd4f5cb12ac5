package promises

import (
	"fmt"
	"strings"
	"time"
)

// fileKey is what a user can see of a version of a path. A version that restores an earlier one has its key.
type fileKey struct {
	Station, Path string
	ModTimeNanos  int64
	SizeBytes     int
	SHA256        string
}

func (k fileKey) String() string {
	return fmt.Sprintf("%s/%s (mtime %d, %d bytes, %.8s)", k.Station, k.Path, k.ModTimeNanos, k.SizeBytes, k.SHA256)
}

// pathKey identifies a path by the end of its name, which is unique and which versions/ preserves.
type pathKey struct{ station, suffix string }

func newPathKey(station, path string) pathKey {
	return pathKey{station, strings.TrimSuffix(path[strings.LastIndex(path, "_")+1:], ".replaced")}
}

// The states that docs/cli.md defines.
const (
	stateAccepted   = "accepted"
	stateProtected  = "protected"
	stateDelivered  = "delivered"
	stateExpired    = "expired"
	stateSourceLost = "source-lost"
	statePartial    = "partial"
	stateRefused    = "refused"
)

// The values of remove_when, which are also the names of the watched directories.
const (
	removeNever     = "never"
	removeAccepted  = "accepted"
	removeDelivered = "delivered"
)

// priorities is in ascending order.
var priorities = []string{"bulk", "normal", "urgent"}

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
	ReasonCode     string    `json:"reason_code,omitempty"`
	Destination    string    `json:"destination,omitempty"`
	RequiredPieces int       `json:"required_pieces,omitempty"`
	PieceIndexes   []int     `json:"piece_indexes,omitempty"`
	Holders        []holder  `json:"holders,omitempty"`
}

type holder struct {
	Name       string `json:"name"`
	PieceCount int    `json:"piece_count"`
}

func (l fileLine) getKey() fileKey {
	return fileKey{l.Station, l.Path, l.ModifiedAt.UnixNano(), l.SizeBytes, l.SHA256}
}

func (l fileLine) isPending() bool { return l.State == stateAccepted || l.State == stateProtected }

// creationEvent precedes the first moment at which a station can read a version of a path.
type creationEvent struct {
	fileKey
	ContentSeed uint64
	Version     int    // counts the versions of the path
	RemoveWhen  string `json:",omitempty"` // empty unless the file is watched
	// IsWrittenInPlace reports that the station may also see any prefix of the content, with any modification time.
	IsWrittenInPlace bool `json:",omitempty"`
}

// sendOptions are the flags of a "courier send".
type sendOptions struct {
	Priority      int // an index of priorities
	LossTolerance int
}

// sendEvent follows a "courier send". A file without a line has an unknown outcome.
type sendEvent struct {
	StartIndex int // the last event before the command started
	sendOptions
	Files    []creationEvent
	Lines    []fileLine
	ExitCode int
}

// fileCounts are the figures of "status --json" that also follow from "files --json".
type fileCounts struct {
	PendingFiles     int `json:"pending_files"`
	UnprotectedFiles int `json:"unprotected_files"`
	DeliveredFiles   int `json:"delivered_files"`
	ExpiredFiles     int `json:"expired_files"`
	PieceCount       int `json:"piece_count"`
}

// listingEvent follows a "courier status" and a "courier files", and every appearance that preceded
// their end. Lines has a delivered ID only the first time that the node lists it.
type listingEvent struct {
	StartIndex                 int
	Node, Role                 string
	Lines                      []fileLine
	UsedBytes, QuotaBytes      int64
	StatusCounts, ListedCounts fileCounts
	RunsRelease                bool `json:",omitempty"`
	WarningCodes               []string
}

// auditEvent follows a listing of every node, during which no contact, fault or client was active.
type auditEvent struct{}

// appearanceEvent is a file that the uplink took from the output tree, or first saw in versions/.
type appearanceEvent struct {
	fileKey    // Path is the name in versions/ if InVersions is set
	InVersions bool
	Inode      uint64
}

// prefixEvent is the content of a file in growing/.
type prefixEvent struct{ fileKey }

// hookEvent is a run of the delivery hook.
type hookEvent struct {
	Station, Path, StatedSHA256 string
	// ActualSHA256 is that of COURIER_DESTINATION, or empty if the uplink had taken that file.
	ActualSHA256 string
}

// removalEvent is a watched source that no longer exists. It follows every earlier appearance.
type removalEvent struct {
	fileKey
	IsOpen bool `json:",omitempty"` // for writing
}

// expiryEvent precedes a "courier expire" by an operator who is entitled to it.
type expiryEvent struct {
	IDs []string
	// AreLost reports that the files were lost before, so their expiry excuses nothing.
	AreLost bool `json:",omitempty"`
}

// resendEvent precedes a "courier request resend", and is repeated with IsConfirmed if that succeeds.
type resendEvent struct {
	fileKey
	IsConfirmed bool
}

// confirmationEvent precedes a "courier confirm".
type confirmationEvent struct{}

// waitEvent follows a "courier wait --until delivered" at a station, and every earlier appearance.
type waitEvent struct {
	StartIndex int
	Station    string
	ExitCode   int
	// IsIsolated reports that the station has had no contact since it lost its store.
	IsIsolated bool `json:",omitempty"`
	// IsFinal reports that every file is settled and that the command had ample time.
	IsFinal bool `json:",omitempty"`
}

// contactDoneEvent follows a successful "courier wait --until contact-done" of a relay whose only peer was the base.
type contactDoneEvent struct {
	StartIndex int
	Relay      string
}

// verificationEvent follows a "courier verify --ignore-missing". Both maps have a result for each destination.
type verificationEvent struct {
	Results, ExpectedResults map[string]string
	ExitCode                 int
}

// pushEvent precedes a "courier push" to every node of Role, and is repeated with IsConfirmed if that succeeds.
type pushEvent struct {
	Name, Role, SHA256 string
	IsConfirmed        bool
}

// inboxEvent is a file that was taken from a node's inbox.
type inboxEvent struct{ Node, Role, Name, SHA256 string }

// faultEvent follows the start of a fault. After the loss of a store, it precedes the restart.
type faultEvent struct {
	Node, Role string
	Kind       faultKind
	// SnapshotIndex is the last event before the copy that a rollback or a restore brings back.
	SnapshotIndex int `json:",omitempty"`
	FlippedBytes  int `json:",omitempty"`
	// ExceedsParity reports that one payload file now has several flipped bytes.
	ExceedsParity bool `json:",omitempty"`
	// ClockStep is added to the node's wall clock.
	ClockStep time.Duration `json:",omitempty"`
}

// intrusionEvent follows a command that used a stolen relay, and that the product must refuse.
type intrusionEvent struct {
	Description string
	ExitCode    int
}

// disclosureEvent is a file on a relay's disk that contains a path or content in plain text.
type disclosureEvent struct{ Path string }
