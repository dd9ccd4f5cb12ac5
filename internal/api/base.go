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
)

// Verification is the result for one delivered file.
type Verification struct {
	ID          string       `json:"id"`
	Destination Path         `json:"destination"`
	Result      VerifyResult `json:"result"`
	Reason      string       `json:"reason,omitempty"`
}

// The operations of the base.
var (
	ChecksumsEndpoint = Endpoint[ChecksumQuery, Checksum]{Name: "checksums"}
	VerifyEndpoint    = Endpoint[FileQuery, Verification]{Name: "verify"}
	// ConfirmEndpoint resumes delivery after the loss of the history, and returns whether it was suspended.
	ConfirmEndpoint = Endpoint[Empty, bool]{Name: "confirm"}
)

// BaseEndpointNames lists the endpoints that a station and a relay refuse with [ErrWrongRole].
var BaseEndpointNames = []string{ChecksumsEndpoint.Name, VerifyEndpoint.Name, ConfirmEndpoint.Name, RequestEndpoint.Name}
