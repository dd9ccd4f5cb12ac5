package discovery

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// membership is the part of the API that ipv4.PacketConn and ipv6.PacketConn share.
type membership interface {
	JoinGroup(*net.Interface, net.Addr) error
	LeaveGroup(*net.Interface, net.Addr) error
}

// groupSocket is a member of one multicast group on a changing set of interfaces.
type groupSocket struct {
	*net.UDPConn
	group      *net.UDPAddr
	membership membership
	writeTo    func(datagram []byte, interfaceIndex int) (int, error)
	joined     map[int]net.Interface // by interface index
}

// openGroupSocket binds group's port. Datagrams are sent from source, unless that is a wildcard.
func openGroupSocket(group netip.AddrPort, source netip.Addr) (*groupSocket, error) {
	network := "udp6"
	if group.Addr().Is4() {
		network = "udp4"
	}
	// For a multicast address, package net binds the wildcard with SO_REUSEADDR, so several nodes
	// can share a host.
	groupAddress := net.UDPAddrFromAddrPort(group)
	conn, err := net.ListenUDP(network, groupAddress)
	if err != nil {
		return nil, err
	}
	var sourceIP net.IP
	if !source.IsUnspecified() {
		sourceIP = source.AsSlice()
	}
	socket := &groupSocket{UDPConn: conn, group: groupAddress, joined: map[int]net.Interface{}}
	if group.Addr().Is4() {
		packets := ipv4.NewPacketConn(conn)
		socket.membership = packets
		socket.writeTo = func(datagram []byte, interfaceIndex int) (int, error) {
			return packets.WriteTo(datagram, &ipv4.ControlMessage{IfIndex: interfaceIndex, Src: sourceIP}, groupAddress)
		}
	} else {
		packets := ipv6.NewPacketConn(conn)
		socket.membership = packets
		socket.writeTo = func(datagram []byte, interfaceIndex int) (int, error) {
			return packets.WriteTo(datagram, &ipv6.ControlMessage{IfIndex: interfaceIndex, Src: sourceIP}, groupAddress)
		}
	}
	return socket, nil
}

// setInterfaces joins the group on each of interfaces and leaves it on all others.
func (s *groupSocket) setInterfaces(interfaces []net.Interface) error {
	for index, joined := range s.joined {
		if !slices.ContainsFunc(interfaces, func(current net.Interface) bool { return current.Index == index }) {
			// This frees one of the socket's limited memberships. An error means that it is already free.
			_ = s.membership.LeaveGroup(&joined, s.group)
			delete(s.joined, index)
		}
	}
	var failures []error
	for _, current := range interfaces {
		if _, isJoined := s.joined[current.Index]; isJoined {
			continue
		}
		if err := s.membership.JoinGroup(&current, s.group); err != nil {
			failures = append(failures, fmt.Errorf("join multicast group on %s: %w", current.Name, err))
			continue
		}
		s.joined[current.Index] = current
	}
	return errors.Join(failures...)
}

// sendDatagram multicasts datagram, with the default hop limit of 1, on every joined interface.
func (s *groupSocket) sendDatagram(datagram []byte) {
	for index := range s.joined {
		_, _ = s.writeTo(datagram, index) // fails while a radio has no carrier or address, which is most of the time
	}
}
