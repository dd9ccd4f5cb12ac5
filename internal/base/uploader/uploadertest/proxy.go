package uploadertest

import (
	"io"
	"net"
	"sync"
	"testing"
)

// A Proxy forwards loopback connections to a server, and simulates the faults of an uplink.
type Proxy struct {
	Address string

	mutex       sync.Mutex
	conns       map[net.Conn]bool
	isDown      bool
	sentBytes   int64
	interceptor func(data []byte, sentBytes int64)
}

// StartProxy runs until the test ends.
func StartProxy(t testing.TB, target string) *Proxy {
	p := &Proxy{conns: map[net.Conn]bool{}}
	p.Address = serveConnections(t, func(client net.Conn) {
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		p.mutex.Lock()
		isDown := p.isDown
		p.conns[client] = true
		p.mutex.Unlock()
		if !isDown {
			go func() {
				_, _ = io.Copy(client, server)
				_ = client.Close()
			}()
			_, _ = io.Copy(server, interceptedReader{client, p})
		}
	})
	t.Cleanup(func() { p.SetDown(true) })
	return p
}

type interceptedReader struct {
	io.Reader
	proxy *Proxy
}

func (r interceptedReader) Read(data []byte) (int, error) {
	count, err := r.Reader.Read(data)
	r.proxy.mutex.Lock()
	r.proxy.sentBytes += int64(count)
	interceptor, sentBytes := r.proxy.interceptor, r.proxy.sentBytes
	r.proxy.mutex.Unlock()
	if interceptor != nil {
		interceptor(data[:count], sentBytes)
	}
	return count, err
}

// Intercept lets interceptor change or delay the bytes that a client sends. It gets the result of [Proxy.CountSentBytes].
func (p *Proxy) Intercept(interceptor func(data []byte, sentBytes int64)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.interceptor = interceptor
}

// CountSentBytes counts the bytes of all clients.
func (p *Proxy) CountSentBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sentBytes
}

// SetDown cuts every connection. While isDown is set, it also cuts the new ones.
func (p *Proxy) SetDown(isDown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown = isDown
	for conn := range p.conns {
		_ = conn.Close()
	}
	clear(p.conns)
}

// serveConnections calls serve for each connection to the returned address, and then closes that connection.
func serveConnections(t testing.TB, serve func(net.Conn)) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
	return listener.Addr().String()
}
