package api

import "time"

// Watch counts the paths in a watched directory that are not accepted, by state.
type Watch struct {
	Directory     Path `json:"directory"`
	ChangingFiles int  `json:"changing_files"`
	RefusedFiles  int  `json:"refused_files"`
	FailedFiles   int  `json:"failed_files"`
	IgnoredFiles  int  `json:"ignored_files"`
	// MissedFiles counts the contents that were overwritten or purged before their acceptance.
	MissedFiles int `json:"missed_files"`
	// UnacceptedFiles have UnacceptedBytes that exist only in the directory.
	UnacceptedFiles int   `json:"unaccepted_files"`
	UnacceptedBytes int64 `json:"unaccepted_bytes"`
}

// Instrument is whatever writes to one watched directory of a station.
type Instrument struct {
	Station string `json:"station"`
	Prefix  string `json:"prefix"`
	// NewestFileAt is when a file last appeared or changed, by the station's clock.
	NewestFileAt time.Time `json:"newest_file_at"`
}

// AnnounceSendEndpoint tells a station that the caller is about to offer files, for as long as the call lasts.
// It returns only when the station stops, so the caller cancels it.
var AnnounceSendEndpoint = Endpoint[Empty, Empty]{Name: "announce-send"}

// ScanEndpoint makes a station scan its watched directories now. It returns once the versions that are due
// are accepted and, if a peer is connected, the increments are stored. The emulator uses it when its clock jumps.
var ScanEndpoint = Endpoint[Empty, Empty]{Name: "scan"}
