package simulator

// HandshakeRoundTrips precede the payload of a contact: TCP, TLS, hello and the first offer.
const HandshakeRoundTrips = 4

// Costs of the contact protocol. Gossip records and summaries are charged at their encoded size;
// these are the sizes of what the simulator does not encode.
const (
	handshakeBytes   = 4500 // mutual TLS 1.3 and both hellos
	certificateBytes = 350

	frameBytes     = 5
	peerStateBytes = frameBytes + 14
	prefixBytes    = 16
	// offerBytes is an offer with its manifest, the answer and the confirmation, without the file's path.
	offerBytes = 3*frameBytes + 255
	// pieceFramingBytes is a piece's range in the answer, and its signature.
	pieceFramingBytes = frameBytes + 2 + 64

	// commitSeconds is the time from the last byte of a transfer to the receiver's confirmation.
	commitSeconds = 0.01
)
