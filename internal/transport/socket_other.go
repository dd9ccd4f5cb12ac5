//go:build !linux

package transport

import (
	"errors"
	"net"
)

func enlargeSendBuffer(int) error { return nil }

func selectBBR(int) error { return errors.ErrUnsupported }

func allowAbsentAddress(int) error { return nil }

func countAckedBytes(net.Conn) uint64 { return 0 }

// HasUnreadBytes is known only on Linux.
func (*Conn) HasUnreadBytes() bool { return false }
