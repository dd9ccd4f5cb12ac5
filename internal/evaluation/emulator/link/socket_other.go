//go:build !linux

package link

import "net"

func hasUnsentBytes(net.Conn) bool { return false }
