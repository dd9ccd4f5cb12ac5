//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"

	"github.com/quic-go/quic-go"

	"courier/internal/netlab"
)

// measureQUIC counts the bytes that quic-go delivers on one stream per connection, with flow
// control windows that exceed the bandwidth-delay product.
func (e *experiment) measureQUIC(ctx context.Context) (result, error) {
	var ends [2]*quic.Transport
	for end, namespace := range []*netlab.Namespace{e.sender, e.receiver} {
		if err := namespace.Do(func() error {
			socket, err := net.ListenPacket("udp4", ":"+port)
			ends[end] = &quic.Transport{Conn: socket}
			return err
		}); err != nil {
			return result{}, err
		}
	}
	tlsConfig, err := generateTLSConfig()
	if err != nil {
		return result{}, err
	}
	const windowBytes = 32 << 20
	config := &quic.Config{
		InitialStreamReceiveWindow: windowBytes, MaxStreamReceiveWindow: windowBytes,
		InitialConnectionReceiveWindow: windowBytes, MaxConnectionReceiveWindow: windowBytes,
	}
	listener, err := ends[1].Listen(tlsConfig, config)
	if err != nil {
		return result{}, err
	}
	link, window, err := e.openWindow(ctx)
	if err != nil {
		return result{}, err
	}
	var receivedBytes atomic.Int64
	go func() {
		for conn, err := listener.Accept(window); err == nil; conn, err = listener.Accept(window) {
			go func(conn *quic.Conn) {
				if stream, err := conn.AcceptUniStream(window); err == nil {
					countBytes(stream, &receivedBytes)
				}
			}(conn)
		}
	}()
	address := &net.UDPAddr{IP: link.Addresses[1].AsSlice(), Port: listener.Addr().(*net.UDPAddr).Port}
	for range e.connectionCount {
		conn, err := ends[0].Dial(window, address, tlsConfig, config)
		if err != nil {
			return result{}, err
		}
		stream, err := conn.OpenUniStream()
		if err != nil {
			return result{}, err
		}
		go sendBytes(stream)
	}
	<-window.Done()
	return result{payloadBytes: receivedBytes.Load()}, ctx.Err()
}

func generateTLSConfig() (*tls.Config, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	return &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: privateKey}},
		NextProtos:         []string{"goodput"},
		InsecureSkipVerify: true,
	}, err
}
