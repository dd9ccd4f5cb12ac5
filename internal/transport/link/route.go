package link

import (
	"slices"
	"strings"
)

// maxDialedAddresses bounds the addresses by which an account is found before a dial.
const maxDialedAddresses = 16

// FindRoute returns the link that pays for a dial of address, or nil: the configured one, or the one that the latest
// answer from address has come over, which the peer may own. A handshake is charged before it shows who has answered.
func (s *Set) FindRoute(address string) *Link {
	if l := s.FindLink(address); l != nil || s == nil {
		return l
	}
	s.mutex.Lock()
	a := s.accountByAddress[strings.ToLower(address)]
	s.mutex.Unlock()
	if a == nil {
		return nil
	}
	state := a.getState()
	if !state.IsGuest {
		return s.FindLink(state.Address)
	}
	return &Link{Options{Address: address, Limits: state.Limits}, a, &schedule{}}
}

// ForgetRoute records that address has answered over no link.
func (s *Set) ForgetRoute(address string) {
	if s != nil {
		s.recordRoute(address, nil)
	}
}

// NoteAlias records that address has answered over l.
func (l *Link) NoteAlias(address string) { l.account.set.recordRoute(address, l.account) }

// recordRoute durably moves address to the account next, which may be nil.
func (s *Set) recordRoute(address string, next *account) {
	address = strings.ToLower(address)
	s.mutex.Lock()
	previous := s.accountByAddress[address]
	if delete(s.accountByAddress, address); next != nil {
		s.accountByAddress[address] = next
	}
	s.mutex.Unlock()
	for _, a := range []*account{previous, next} {
		if a == nil || previous == next {
			continue
		}
		a.mutex.Lock()
		addresses := slices.DeleteFunc(a.state.DialedAddresses, func(other string) bool { return other == address })
		if a == next {
			addresses = append(addresses[max(len(addresses)+1-maxDialedAddresses, 0):], address)
		}
		a.state.DialedAddresses = addresses
		leaseBytes := a.state.LeaseBytes
		a.mutex.Unlock()
		a.save(leaseBytes)
	}
}
