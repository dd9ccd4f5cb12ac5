package api

// The operations behind "courier ack".
var (
	// ExportAckEndpoint returns the base's short ack for the station of the given name.
	ExportAckEndpoint = Endpoint[string, []byte]{Name: "ack-export"}
	// ImportAckEndpoint durably merges a short ack, and returns the number of files whose ack is new.
	ImportAckEndpoint = Endpoint[[]byte, int]{Name: "ack-import"}
)
