package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// ErrNoCommonVersion reports a peer that implements none of this node's protocol versions.
var ErrNoCommonVersion = errors.New("no common protocol version")

// formatProtocol returns the ALPN name of a contact protocol version.
func formatProtocol(version int) string { return "courier/" + strconv.Itoa(version) }

// listProtocols returns the ALPN names of versions, newest first: a Go server selects the first
// of its own names that the client offers.
func listProtocols(versions []int) []string {
	var protocols []string
	for _, version := range slices.Backward(slices.Sorted(slices.Values(versions))) {
		protocols = append(protocols, formatProtocol(version))
	}
	return protocols
}

// authenticatePeer runs the TLS handshake. It sets the handshake deadline, and closes conn on failure.
func (t *Transport) authenticatePeer(ctx context.Context, conn *Conn) error {
	newTLSConn := tls.Server
	if conn.isOutgoing() {
		newTLSConn = tls.Client
	}
	self := t.options.Identity
	protocols := listProtocols(t.options.Versions)
	var offeredProtocols []string
	stream := newTLSConn(&recordReader{Conn: conn.monitor}, &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{self.DER}, PrivateKey: self.GetTLSKey()}},
		NextProtos:   protocols,
		// The standard verification needs a host name and a correct clock. VerifyConnection replaces
		// it; crypto/tls still checks that the peer holds the certificate's private key.
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		VerifyConnection:            func(state tls.ConnectionState) error { return t.verifyConnection(conn, state) },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			offeredProtocols = hello.SupportedProtos
			return nil, nil
		},
	})
	_ = conn.TCP.SetDeadline(time.Now().Add(handshakeTimeout)) // fails only on a closed socket, as the handshake then does
	if err := stream.HandshakeContext(ctx); err != nil {
		conn.Close()
		isImplemented := func(protocol string) bool { return slices.Contains(protocols, protocol) }
		if len(offeredProtocols) > 0 && !slices.ContainsFunc(offeredProtocols, isImplemented) {
			return fmt.Errorf("%w: peer's newest is %q, this node has %q", ErrNoCommonVersion, offeredProtocols[0], protocols)
		}
		return fmt.Errorf("TLS handshake with protocols %q: %w", protocols, err)
	}
	conn.Conn = stream
	return nil
}

// verifyConnection sets conn.Peer and conn.Version, or refuses the handshake.
func (t *Transport) verifyConnection(conn *Conn, state tls.ConnectionState) (err error) {
	index := slices.IndexFunc(t.options.Versions, func(version int) bool { return formatProtocol(version) == state.NegotiatedProtocol })
	if index < 0 {
		return fmt.Errorf("%w: peer does not use ALPN", ErrNoCommonVersion)
	}
	conn.Version = t.options.Versions[index]
	conn.Peer, err = t.options.Keyring.AddCertificate(state.PeerCertificates[0].Raw)
	return err
}
