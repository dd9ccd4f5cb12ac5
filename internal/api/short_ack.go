package api

// ExportAckRequest names a station and the size of the longest message that it can receive.
type ExportAckRequest struct {
	Station  string `json:"station"`
	MaxBytes int    `json:"max_bytes"`
}

// The operations behind "courier ack".
var (
	// ExportAckEndpoint returns the base's short ack for a station.
	ExportAckEndpoint = Endpoint[ExportAckRequest, []byte]{Name: "ack-export"}
	// ImportAckEndpoint durably merges a short ack, and returns the number of files whose ack is new.
	ImportAckEndpoint = Endpoint[[]byte, int]{Name: "ack-import"}
)
