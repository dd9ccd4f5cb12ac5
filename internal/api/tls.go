package api

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
)

const loopbackHost = "127.0.0.1"

// DialFunc has the contract of [net.Dialer.DialContext].
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// keyedListener serves TLS on a free loopback port, with a key that exists only in its memory.
type keyedListener struct {
	net.Listener
	port      int
	serverKey string // public, in hexadecimal
}

func listenWithNewKey() (*keyedListener, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	listener, err := tls.Listen("tcp", net.JoinHostPort(loopbackHost, "0"), &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		MinVersion:   tls.VersionTLS13,
	})
	if err != nil {
		return nil, err
	}
	return &keyedListener{listener, listener.Addr().(*net.TCPAddr).Port, hex.EncodeToString(publicKey)}, nil
}

// Accept hides the type of the connection, because net/http prints each failed handshake of a
// [tls.Conn], such as that of an interrupted client, to standard error.
func (l *keyedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return struct{ net.Conn }{conn}, err
}

// newHTTPClient returns a client for the URLs of [access.formatURL]. It sends a request only to a
// loopback listener that has proved possession of the key in the URL, and it uses no proxy.
func newHTTPClient(dial DialFunc) *http.Client {
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		serverKey, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		tcpConn, err := dial(ctx, network, net.JoinHostPort(loopbackHost, port))
		if err != nil {
			return nil, err
		}
		conn := tls.Client(tcpConn, newPinnedConfig(serverKey))
		if err := conn.HandshakeContext(ctx); err != nil {
			return nil, errors.Join(fmt.Errorf("authenticate the process on port %s: %w", port, err), tcpConn.Close())
		}
		return conn, nil
	}
	return &http.Client{Transport: &http.Transport{DialTLSContext: dialTLS, MaxIdleConnsPerHost: 8, IdleConnTimeout: idleTimeout / 2}}
}

func newPinnedConfig(serverKey string) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection checks the key instead of a certificate chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); hex.EncodeToString(key) != serverKey {
				return errors.New("its key is not that of " + AccessFileName)
			}
			return nil
		},
	}
}
