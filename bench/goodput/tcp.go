//go:build linux

package main

import (
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	port        = "7420"
	bufferBytes = 256 << 10
)

// measureTCP counts the bytes that plain TCP connections deliver: no TLS, framing or disk.
func (e *experiment) measureTCP(ctx context.Context) (result, error) {
	var listener net.Listener
	if err := e.receiver.Do(func() (err error) {
		listener, err = net.Listen("tcp4", ":"+port)
		return err
	}); err != nil {
		return result{}, err
	}
	link, window, err := e.openWindow(ctx)
	if err != nil {
		return result{}, err
	}
	var receivedBytes atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go countBytes(conn, &receivedBytes)
		}
	}()
	dialer := net.Dialer{Control: e.setCongestionControl}
	for range e.connectionCount {
		if err := e.sender.Do(func() error {
			conn, err := dialer.DialContext(window, "tcp4", net.JoinHostPort(link.Addresses[1].String(), port))
			if err == nil {
				go sendBytes(conn)
			}
			return err
		}); err != nil {
			return result{}, err
		}
	}
	<-window.Done()
	return result{payloadBytes: receivedBytes.Load()}, ctx.Err()
}

func (e *experiment) setCongestionControl(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, e.congestionControl)
	})
	return cmp.Or(err, os.NewSyscallError("setsockopt TCP_CONGESTION "+e.congestionControl, optionError))
}

// sendBytes writes until the stream fails.
func sendBytes(stream io.Writer) {
	for buffer := make([]byte, bufferBytes); ; {
		if _, err := stream.Write(buffer); err != nil {
			return
		}
	}
}

// countBytes reads until the stream fails.
func countBytes(stream io.Reader, total *atomic.Int64) {
	for buffer := make([]byte, bufferBytes); ; {
		count, err := stream.Read(buffer)
		if total.Add(int64(count)); err != nil {
			return
		}
	}
}
