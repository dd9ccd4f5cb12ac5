package rules

import (
	"fmt"
	"strings"
	"time"

	"courier/test/promises/workload"
)

// FileKey is what a user can see of a version of a path. A version that restores an earlier one has its key.
type FileKey struct {
	Station, Path string
	ModTimeNanos  int64
	SizeBytes     int
	SHA256        string
}

// NewFileKey returns the key of a file at the base, whose location has the form STATION/PATH.
func NewFileKey(location string, modTime time.Time, content []byte) FileKey {
	station, path, _ := strings.Cut(location, "/")
	return FileKey{station, path, modTime.UnixNano(), len(content), workload.ComputeSHA256(content)}
}

func (k FileKey) String() string {
	return fmt.Sprintf("%s/%s (mtime %d, %d bytes, %.8s)", k.Station, k.Path, k.ModTimeNanos, k.SizeBytes, k.SHA256)
}

// pathKey identifies a path by the end of its name, which is unique and which versions/ preserves.
type pathKey struct{ station, suffix string }

func newPathKey(station, path string) pathKey {
	return pathKey{station, strings.TrimSuffix(path[strings.LastIndex(path, "_")+1:], ".replaced")}
}

// The roles of the nodes. The base also has its role as its name.
const (
	RoleBase    = "base"
	RoleStation = "station"
	RoleRelay   = "relay"
	RoleDisk    = "disk" // a relay whose only contacts are those of "disk sync"
	RoleLink    = "link" // the target of a fault that strikes no node
)

// The exit codes of a command.
const (
	ExitFailure   = 1
	ExitQuotaFull = 3
)

// LargeQuotaBytes is a quota that no trial fills.
const LargeQuotaBytes = 1 << 30

// LatestPushName is the path that every push replaces. Each push also has a path of its own.
const LatestPushName = "latest"

// The states that docs/cli.md defines.
const (
	StateAccepted    = "accepted"
	StateProtected   = "protected"
	StateDelivered   = "delivered"
	StateExpired     = "expired"
	StateSourceLost  = "source-lost"
	StatePartial     = "partial"
	StateReconciling = "reconciling"
	StateRefused     = "refused"
)

// The values of remove_when, which are also the names of the watched directories.
const (
	RemoveNever     = "never"
	RemoveAccepted  = "accepted"
	RemoveDelivered = "delivered"
	RemoveArchived  = "archived"
)

// Priorities is in ascending order.
var Priorities = []string{"bulk", "normal", "urgent"}

// FileLine is one line of "send --json" or "files --json".
type FileLine struct {
	// OtherFileCount is the number of further files in a bundle that a relay lists.
	OtherFileCount int `json:"other_files,omitempty"`

	ID             string    `json:"id,omitempty"`
	Station        string    `json:"station,omitempty"`
	Path           string    `json:"path,omitempty"`
	ModifiedAt     time.Time `json:"modified_at,omitzero"`
	SizeBytes      int       `json:"size_bytes,omitempty"`
	SHA256         string    `json:"sha256,omitempty"`
	State          string    `json:"state"`
	BundleID       string    `json:"bundle_id,omitempty"`
	ReplacementID  string    `json:"replacement_id,omitempty"`
	IsExpedited    bool      `json:"expedited,omitempty"`
	Unfinished     bool      `json:"unfinished,omitempty"`
	Reason         string    `json:"reason,omitempty"`
	ReasonCode     string    `json:"reason_code,omitempty"`
	Destination    string    `json:"destination,omitempty"`
	RequiredPieces int       `json:"required_pieces,omitempty"`
	PieceIndexes   []int     `json:"piece_indexes,omitempty"`
	Holders        []Holder  `json:"holders,omitempty"`
}

type Holder struct {
	Name       string `json:"name"`
	PieceCount int    `json:"piece_count"`
}

// GetKey returns the version that the line describes.
func (l FileLine) GetKey() FileKey {
	return FileKey{l.Station, l.Path, l.ModifiedAt.UnixNano(), l.SizeBytes, l.SHA256}
}

func (l FileLine) isPending() bool { return l.State == StateAccepted || l.State == StateProtected }

// CreationEvent precedes the first moment at which a station can read a version of a path.
type CreationEvent struct {
	FileKey
	// ContentSeed selects the content. It stays the same when a file grows or is edited in place.
	ContentSeed uint64
	// Content, unless nil, replaces what ContentSeed selects.
	Content    []byte `json:"-"`
	Version    int    // counts the versions of the path
	RemoveWhen string `json:",omitempty"` // empty unless the file is watched
	// LossTolerance is that of the watched directory.
	LossTolerance int `json:",omitempty"`
	// IsWrittenInPlace reports that the station may also see any prefix of the content, with any modification time.
	IsWrittenInPlace bool `json:",omitempty"`
}

// GetContent returns the bytes of the version.
func (e CreationEvent) GetContent() []byte { return e.getPrefix(e.SizeBytes) }

func (e CreationEvent) getPrefix(sizeBytes int) []byte {
	if e.Content != nil {
		return e.Content[:sizeBytes]
	}
	return workload.GenerateContent(e.ContentSeed, sizeBytes)
}

// DeletionEvent precedes the moment at which an instrument deletes or renames its own file.
type DeletionEvent struct{ FileKey }

// SendOptions are the flags of a "courier send".
type SendOptions struct {
	Priority      int // an index of Priorities
	LossTolerance int
}

// SendEvent follows a "courier send". A file without a line has an unknown outcome.
type SendEvent struct {
	StartIndex int // the last event before the command started
	SendOptions
	Files    []CreationEvent
	Lines    []FileLine
	ExitCode int
}

// FileCounts are the figures of "status --json" that also follow from "files --json".
type FileCounts struct {
	PendingFiles     int `json:"pending_files"`
	UnprotectedFiles int `json:"unprotected_files"`
	DeliveredFiles   int `json:"delivered_files"`
	ExpiredFiles     int `json:"expired_files"`
	PieceCount       int `json:"piece_count"`
}

// addLine counts one line of a listing.
func (c *FileCounts) addLine(line FileLine) {
	c.PieceCount += len(line.PieceIndexes)
	switch line.State {
	case StateAccepted, StateReconciling:
		c.PendingFiles += 1 + line.OtherFileCount
		c.UnprotectedFiles += 1 + line.OtherFileCount
	case StateProtected, StatePartial:
		c.PendingFiles += 1 + line.OtherFileCount
	case StateDelivered:
		c.DeliveredFiles++
	case StateExpired:
		c.ExpiredFiles++
	}
}

// Status is the part of "status --json" that a trial reads.
type Status struct {
	ListenAddress string `json:"listen_address"`
	UsedBytes     int64  `json:"used_bytes"`
	ExposedFiles  int    `json:"exposed_files"`
	FileCounts
	Totals struct {
		ReceivedControlBytes int64 `json:"received_control_bytes"`
	} `json:"totals"`
	Warnings []Warning  `json:"warnings"`
	Contacts []struct{} `json:"contacts"`
}

// Warning is one warning of a [Status].
type Warning struct {
	Code string `json:"code"`
}

// ListingEvent follows a "courier status" and a "courier files", and every appearance that preceded
// their end. Lines has a delivered ID only the first time that the node lists it.
type ListingEvent struct {
	StartIndex int
	Node, Role string
	Lines      []FileLine
	// Parts has the lines of "files --state partial".
	Parts                      []FileLine `json:",omitempty"`
	UsedBytes, QuotaBytes      int64
	StatusCounts, ListedCounts FileCounts
	ExposedFiles               int  `json:",omitempty"`
	RunsRelease                bool `json:",omitempty"`
	HasContact                 bool `json:",omitempty"`
	WarningCodes               []string
}

// SetAnswers fills the event with the output of both commands. listedDelivered has the IDs that the node
// has listed as delivered before, and is updated.
func (e *ListingEvent) SetAnswers(status Status, lines []FileLine, listedDelivered map[string]bool) {
	e.UsedBytes, e.StatusCounts, e.ExposedFiles = status.UsedBytes, status.FileCounts, status.ExposedFiles
	e.HasContact = len(status.Contacts) > 0
	for _, warning := range status.Warnings {
		e.WarningCodes = append(e.WarningCodes, warning.Code)
	}
	for _, line := range lines {
		e.ListedCounts.addLine(line)
		if line.State != StateDelivered || !listedDelivered[line.ID] {
			e.Lines = append(e.Lines, line)
		}
	}
	clear(listedDelivered) // A restored node forgets IDs, and may then learn of them again.
	for _, line := range lines {
		listedDelivered[line.ID] = line.State == StateDelivered && line.SHA256 != ""
	}
}

// AuditEvent follows a listing of every node, during which no contact, fault or client was active.
type AuditEvent struct{}

// AppearanceEvent is a file that the uplink took from the output tree, or first saw in versions/.
type AppearanceEvent struct {
	FileKey    // Path is the name in versions/ if InVersions is set
	InVersions bool
	Inode      uint64
}

// PrefixEvent is the content of a file in growing/.
type PrefixEvent struct{ FileKey }

// ParkingEvent follows the listing of a relay that was empty, and then stayed at a station that got no ack.
// Each part of that station has one piece.
type ParkingEvent struct {
	Relay            string
	GrowingFileCount int
	Duration         time.Duration
}

// HookEvent is a run of the delivery hook.
type HookEvent struct {
	Station, Path, StatedSHA256 string
	// ActualSHA256 is that of COURIER_DESTINATION, or empty if the uplink had taken that file.
	ActualSHA256          string
	ID                    string
	IsCurrent, IsFinished bool
}

// RemovalEvent is a watched source that no longer exists. It follows every earlier appearance.
type RemovalEvent struct {
	FileKey
	IsOpen bool `json:",omitempty"` // for writing
}

// ExpiryEvent precedes a "courier expire" by an operator who is entitled to it.
type ExpiryEvent struct {
	IDs []string
	// AreLost reports that the files were lost before, so their expiry excuses nothing.
	AreLost bool `json:",omitempty"`
}

// CleanupEvent follows the expiry of every file that a station lists as source-lost.
type CleanupEvent struct{}

// ResendEvent precedes a "courier request resend", and is repeated with IsConfirmed if that succeeds.
type ResendEvent struct {
	FileKey
	IsConfirmed bool
}

// EarlierResendEvent follows a "courier request resend" that may have selected an earlier version of the path.
type EarlierResendEvent struct{ FileKey }

// ConfirmationEvent precedes a "courier confirm".
type ConfirmationEvent struct {
	// AcceptsVersions reports --accept-versions, which the operator passes only after several round trips with a warning.
	AcceptsVersions bool `json:",omitempty"`
}

// WaitEvent follows a "courier wait --until delivered" at a station, and every earlier appearance.
type WaitEvent struct {
	StartIndex int
	Station    string
	ExitCode   int
	// IsIsolated reports that the station has had no contact since it lost its store.
	IsIsolated bool `json:",omitempty"`
	// IsFinal reports that every file is settled and that the command had ample time.
	IsFinal bool `json:",omitempty"`
}

// ContactDoneEvent follows a successful "courier wait --until contact-done" of a relay whose only peer was the base.
type ContactDoneEvent struct {
	StartIndex int
	Relay      string
}

// VerificationEvent follows a "courier verify --ignore-missing". Both maps have a result for each destination.
type VerificationEvent struct {
	Results, ExpectedResults map[string]string
	ExitCode                 int
}

// PushEvent precedes a "courier push" to every node of Role, and is repeated with IsConfirmed if that succeeds.
type PushEvent struct {
	Name, Role, SHA256 string
	// Setting is the value of a pushed setting, or 0 in a push of files. After a restore of the fleet directory, a
	// later push can have a lower value.
	Setting     int64 `json:",omitempty"`
	IsStaged    bool  `json:",omitempty"` // one relay must apply it first
	IsConfirmed bool
}

// InboxEvent is a file that was taken from a node's inbox.
type InboxEvent struct{ Node, Role, Name, SHA256 string }

// SettingEvent is the value that the courier.toml of a node has for the pushed setting.
type SettingEvent struct {
	Node    string
	Setting int64
}

// ReadbackEvent compares a node with what "status --fleet" and "config show" say of it at the base.
type ReadbackEvent struct {
	Node, ShownVersion, ActualVersion string
	HasActualSettings                 bool
}

// IntrusionEvent follows a command that used a stolen relay, and that the product must refuse.
type IntrusionEvent struct {
	Description string
	ExitCode    int
}

// DisclosureEvent is a file on a relay's disk that contains a path or content in plain text.
type DisclosureEvent struct{ Path string }

// FailureEvent is a daemon that exited, a request that failed or a contact that did not end, without a fault as its cause.
type FailureEvent struct{ Description string }
