package fleet

// PlannedContact is a row of a contact plan. It names its ends, because a wrong plan may have nodes that do not exist.
type PlannedContact struct {
	StartSeconds  float64 `json:"start_s"`
	EndSeconds    float64 `json:"end_s"`
	NameA         string  `json:"node_a"`
	NameB         string  `json:"node_b"`
	MbitPerSecond float64 `json:"mbit_s"`
}
