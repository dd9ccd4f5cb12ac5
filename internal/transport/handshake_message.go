package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"courier/internal/identity"
	"courier/internal/transport/link"
)

// Reasons for refusing an authenticated peer.
var (
	ErrTooManyContacts = errors.New("contact limit reached")
	ErrClone           = errors.New("identity is in use by two machines")

	errDuplicate = errors.New("already in contact")
	errSelf      = errors.New("address belongs to this node")
	errStopped   = errors.New("node is stopping")
)

// instanceID is a random number that distinguishes the processes that have used one identity.
type instanceID uint64

// handshakeMessage is the first message in each direction after the TLS handshake. It exists because a
// TLS 1.3 client finishes its handshake before the server has judged its certificate.
type handshakeMessage struct {
	Instance instanceID
	// Code is dialAutomatic or dialExplicit from the dialer; from the listener, an index of verdicts.
	Code uint8
	// Terms are absent before minTermsVersion.
	Terms link.Terms
}

const minTermsVersion = 3

const (
	dialAutomatic = 0
	dialExplicit  = 1 // replaces the current contact even if that has only just begun
)

// verdicts maps the listener's code to its meaning. Indexes are part of the wire format.
var verdicts = []error{
	0: nil,
	1: errDuplicate,
	2: ErrTooManyContacts,
	3: identity.ErrRevoked,
	4: identity.ErrSuperseded,
	5: ErrClone,
	6: errSelf,
	7: errStopped,
	8: link.ErrBudgetExhausted,
}

const unknownVerdict = 255

func encodeVerdict(err error) uint8 {
	for code, verdict := range verdicts {
		if errors.Is(err, verdict) {
			return uint8(code)
		}
	}
	return unknownVerdict
}

func decodeVerdict(code uint8) error {
	if int(code) >= len(verdicts) {
		return fmt.Errorf("unknown refusal code %d", code)
	}
	return verdicts[code]
}

func writeHandshakeMessage(writer io.Writer, version int, message handshakeMessage) error {
	encoded := append(binary.BigEndian.AppendUint64(nil, uint64(message.Instance)), message.Code)
	if terms := message.Terms.Encode(); version >= minTermsVersion {
		encoded = append(append(encoded, byte(len(terms))), terms...)
	}
	if _, err := writer.Write(encoded); err != nil {
		return fmt.Errorf("send handshake message: %w", err)
	}
	return nil
}

func readHandshakeMessage(reader io.Reader, version int) (message handshakeMessage, err error) {
	readBytes := func(count int) []byte {
		data := make([]byte, count)
		if err == nil {
			_, err = io.ReadFull(reader, data)
		}
		return data
	}
	message.Instance, message.Code = instanceID(binary.BigEndian.Uint64(readBytes(8))), readBytes(1)[0]
	if version >= minTermsVersion {
		if terms := readBytes(int(readBytes(1)[0])); err == nil {
			message.Terms, err = link.DecodeTerms(terms)
		}
	}
	if err != nil {
		return message, fmt.Errorf("receive handshake message: %w", err)
	}
	return message, nil
}
