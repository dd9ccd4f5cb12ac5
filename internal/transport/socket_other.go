//go:build !linux

package transport

import (
	"errors"
	"net"
)

func enlargeSendBuffer(int) error { return nil }

func selectBBR(int) error { return errors.ErrUnsupported }

func allowAbsentAddress(int) error { return nil }

func readTCPProgress(*net.TCPConn) tcpProgress { return tcpProgress{} }

func readTCPTraffic(*net.TCPConn) tcpTraffic { return tcpTraffic{} }

// HasUnreadBytes is known only on Linux.
func (*Conn) HasUnreadBytes() bool { return false }
