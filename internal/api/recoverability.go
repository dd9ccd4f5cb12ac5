package api

// Recoverability says whether other nodes can still deliver a file that its station has lost.
type Recoverability struct {
	File File `json:"file"`
	// IsUnrecoverable states that the base and every relay in service have answered two queries, with too few pieces in total.
	// It is also true for a delta whose earlier bytes are lost in that way, or with the copies of the base.
	IsUnrecoverable bool `json:"unrecoverable,omitempty"`
	// RecoveryNote says why any other file may still be delivered.
	RecoveryNote string `json:"recovery_note,omitempty"`
}

// RecoverabilityEndpoint describes each source-lost file of a station.
var RecoverabilityEndpoint = Endpoint[Empty, Recoverability]{Name: "recoverability"}

// ReissueRequest selects pending files that a revoked key of their station has signed.
type ReissueRequest struct {
	IDs []string `json:"ids,omitempty"`
}

// ReissueEndpoint accepts the selected files again under new IDs, and expires and returns the old ones.
// Without IDs it only lists the files that can be selected.
var ReissueEndpoint = Endpoint[ReissueRequest, []File]{Name: "reissue"}
