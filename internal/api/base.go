package api

// ChecksumQuery selects the delivered files of one directory.
type ChecksumQuery struct {
	FileQuery
	// Versions selects the versions directory instead of the output directory.
	Versions bool `json:"versions,omitempty"`
}

// Checksum is the hash of a delivered file, whose Path is relative to the queried directory.
type Checksum struct {
	Path   Path   `json:"path"`
	SHA256 string `json:"sha256"`
}

// VerifyResult is what reading a delivered file again has found.
type VerifyResult string

// The results of a [Verification].
const (
	VerifyIntact     VerifyResult = "intact"
	VerifyChanged    VerifyResult = "changed"
	VerifyMissing    VerifyResult = "missing"
	VerifyUnreadable VerifyResult = "unreadable"
	// VerifyUnrecorded stands for all of a station's deliveries that the history lacks.
	VerifyUnrecorded VerifyResult = "unrecorded"
)

// Verification is the result for one delivered file.
type Verification struct {
	ID          string       `json:"id"`
	Destination Path         `json:"destination"`
	Result      VerifyResult `json:"result"`
	Reason      string       `json:"reason,omitempty"`
	// IsSuperseded reports a missing file whose path has a newer version.
	IsSuperseded bool `json:"superseded,omitempty"`
	// MayBeUploaded reports a missing file that had left the base while the hook of release 0.2.0 or earlier ran.
	MayBeUploaded bool `json:"may_be_uploaded,omitempty"`
	// RetainedCopy is where the base keeps a duplicate of a missing file.
	RetainedCopy Path `json:"retained_copy,omitempty"`
}

// ExpectedFile is a delivered file that each member of a base group should have, or a gap in the history.
type ExpectedFile struct {
	Path      Path   `json:"path"`
	SizeBytes int64  `json:"size_bytes"`
	SHA256    []byte `json:"sha256"`
	// IsVersion reports that Path is relative to the versions directory.
	IsVersion bool `json:"is_version,omitempty"`
	// HasStub reports that a delivery hook has replaced the file on one member.
	HasStub bool `json:"has_stub,omitempty"`
	// IsRepeated reports a superseded file for which a later delivery stands, so that it may be absent.
	IsRepeated bool `json:"is_repeated,omitempty"`
	// IfMissing is the result for an absent file, without its Destination. That of a gap is [VerifyUnrecorded].
	IfMissing Verification `json:"if_missing"`
}

// Confirmation is the request of [ConfirmEndpoint].
type Confirmation struct {
	// AcceptsHistory ends the reports of the deliveries that the history now lacks.
	AcceptsHistory bool `json:"accepts_history,omitempty"`
	// AcceptsVersions delivers the files that may not be the newest versions, and ends the wait for the stations' answers.
	AcceptsVersions bool `json:"accepts_versions,omitempty"`
}

// The operations of the base.
var (
	ChecksumsEndpoint = Endpoint[ChecksumQuery, Checksum]{Name: "checksums", isBulk: true}
	VerifyEndpoint    = Endpoint[FileQuery, Verification]{Name: "verify"}
	// ExpectedFilesEndpoint lists what [VerifyEndpoint] would read.
	ExpectedFilesEndpoint = Endpoint[FileQuery, ExpectedFile]{Name: "expected-files"}
	// LostFilesEndpoint lists the IDs of the acked files that are not archived, and that the base lacks.
	LostFilesEndpoint = Endpoint[Empty, string]{Name: "lost-files"}
	// ConfirmEndpoint lets a restored base deliver every file, and returns whether it was restricted.
	ConfirmEndpoint = Endpoint[Confirmation, bool]{Name: "confirm"}
)

// BaseEndpointNames lists the endpoints that a station and a relay refuse with [ErrWrongRole].
var BaseEndpointNames = []string{
	ChecksumsEndpoint.Name, VerifyEndpoint.Name, ContactLogEndpoint.Name, ConfirmEndpoint.Name, RequestEndpoint.Name,
	HoldPushEndpoint.Name, SettingsEndpoint.Name, LogEndpoint.Name, FilteredRequestEndpoint.Name,
	PreparePushEndpoint.Name, PushPieceEndpoint.Name, PruneEndpoint.Name, ExportAckEndpoint.Name, LostFilesEndpoint.Name,
	EventsEndpoint.Name, ExpectedFilesEndpoint.Name,
}
