package api

// RequestAction is what the base asks a station to do with a file.
type RequestAction string

// The actions of a [FileRequest].
const (
	// RequestExpedite makes every node rank an undelivered file as urgent.
	RequestExpedite RequestAction = "expedite"
	// RequestResend makes the station accept a settled file again from its source.
	RequestResend RequestAction = "resend"
	// RequestCancel withdraws either.
	RequestCancel RequestAction = "cancel"
	// RequestList changes nothing.
	RequestList RequestAction = "list"
)

// FileRequest applies an action to the files that match a query and to which it can apply.
type FileRequest struct {
	Action RequestAction `json:"action"`
	// IsStanding makes [RequestExpedite] also apply to future matches, until it is cancelled.
	IsStanding bool `json:"standing,omitempty"`
	// IsUnarchived limits [RequestResend] to the versions that are not archived and that the base lacks.
	IsUnarchived bool `json:"unarchived,omitempty"`
	// IDs, unless empty, limits the selection to these files.
	IDs []string `json:"ids,omitempty"`
	FileQuery
}

// RequestedFile is a file with an open request. Reason is set if the station cannot fulfil it.
type RequestedFile struct {
	File
	Request RequestAction `json:"request"`
	// IsStanding reports that Path is a standing pattern and not a file.
	IsStanding bool `json:"standing,omitempty"`
}

// RequestEndpoint durably changes the base's requests, and returns the files concerned.
var RequestEndpoint = Endpoint[FileRequest, []RequestedFile]{Name: "request"}

// FilteredRequestEndpoint is [RequestEndpoint] under the name that the commands of release 0.4.0 use with
// IsUnarchived or IDs. A pushed upgrade leaves those commands installed.
var FilteredRequestEndpoint = Endpoint[FileRequest, []RequestedFile]{Name: "filtered-request"}
