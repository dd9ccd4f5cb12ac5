package api

// Recoverability says whether other nodes can still deliver a file that its station has lost.
type Recoverability struct {
	File File `json:"file"`
	// IsUnrecoverable states that the base and every relay in service have answered two queries, with too few pieces in total.
	IsUnrecoverable bool `json:"unrecoverable,omitempty"`
	// RecoveryNote says why any other file may still be delivered.
	RecoveryNote string `json:"recovery_note,omitempty"`
}

// RecoverabilityEndpoint describes each source-lost file of a station.
var RecoverabilityEndpoint = Endpoint[Empty, Recoverability]{Name: "recoverability"}
