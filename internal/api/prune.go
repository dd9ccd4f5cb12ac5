package api

// PruneQuery selects superseded versions at the base.
type PruneQuery struct {
	FileQuery
	// Delete removes the versions. Without it they are only listed.
	Delete bool `json:"delete,omitempty"`
	// IgnoresMissing states that an uplink has taken the newest versions that the base lacks.
	IgnoresMissing bool `json:"ignore_missing,omitempty"`
}

// PrunedVersion is a superseded version that was deleted, or would be.
type PrunedVersion struct {
	ID        string `json:"id"`
	Station   string `json:"station"`
	Path      Path   `json:"path"`
	SizeBytes int64  `json:"size_bytes"`
	Deleted   bool   `json:"deleted"`
}

// PruneEndpoint is an operation of the base.
var PruneEndpoint = Endpoint[PruneQuery, PrunedVersion]{Name: "prune"}
