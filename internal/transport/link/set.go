package link

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"courier/internal/clock"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

const (
	// maxGuestAccounts bounds the links of one peer for which this node keeps accounts. Further ones share the last.
	maxGuestAccounts = 8
	lookupTimeout    = 2 * time.Second
)

// Set is the links of one node, and the accounts of the links that its peers own. It is safe for concurrent
// use. A nil Set has no links, and ignores those of peers.
type Set struct {
	fs           vfs.FS
	directory    string
	uptime       clock.Source
	clockAtStart clockReading // extrapolated to the uptime 0
	links        []*Link

	clockMutex   sync.Mutex
	isClockSaved bool

	spareMutex sync.Mutex
	hasSpare   bool

	mutex    sync.Mutex
	accounts map[string]*account
	// accountByAddress indexes [accountState.DialedAddresses].
	accountByAddress map[string]*account
}

// Open reads the accounts in directory, which need not exist. An error names damaged ones, and leaves the set usable.
func Open(fileSystem vfs.FS, directory string, uptime clock.Source, configured []Options) (*Set, error) {
	s := &Set{fs: fileSystem, directory: directory, uptime: uptime, accounts: map[string]*account{}, accountByAddress: map[string]*account{}}
	err := s.load()
	for _, options := range configured {
		s.links = append(s.links, s.newLink(options))
	}
	return s, err
}

// ListLinks returns the configured links.
func (s *Set) ListLinks() []*Link {
	if s == nil {
		return nil
	}
	return s.links
}

func (s *Set) listAccounts() []*account {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.accounts), func(a, b *account) int { return cmp.Compare(a.name, b.name) })
}

// computeKey identifies a link by its address.
func computeKey(address string) uint32 { return crc32.ChecksumIEEE([]byte(strings.ToLower(address))) }

func (s *Set) getOwnAccount(address string) *account {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name := fmt.Sprintf("own-%08x", computeKey(address))
	if s.accounts[name] == nil {
		s.accounts[name] = &account{set: s, name: name, state: accountState{Address: address}}
	}
	return s.accounts[name]
}

func (s *Set) getGuestAccount(peer fleet.NodeID, key uint32) *account {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	prefix := fmt.Sprintf("peer-%08x-", uint32(peer))
	name := fmt.Sprintf("%s%08x", prefix, key)
	if s.accounts[name] == nil {
		names := slices.DeleteFunc(slices.Collect(maps.Keys(s.accounts)), func(other string) bool { return !strings.HasPrefix(other, prefix) })
		if len(names) >= maxGuestAccounts {
			return s.accounts[slices.Max(names)]
		}
		s.accounts[name] = &account{set: s, name: name, state: accountState{IsGuest: true}}
	}
	return s.accounts[name]
}

// FindLink returns the configured link with this address, or nil.
func (s *Set) FindLink(address string) *Link {
	for _, l := range s.ListLinks() {
		if strings.EqualFold(l.Address, address) {
			return l
		}
	}
	return nil
}

// SelectLink returns the link for one dial with the limits of options, which can only tighten those of a
// configured link. It returns nil if neither restricts anything.
func (s *Set) SelectLink(options Options) *Link {
	l := s.FindLink(options.Address)
	switch {
	case s == nil || options == Options{Address: options.Address}:
		return l
	case l == nil:
		return s.newLink(options)
	}
	return l.Tighten(options)
}

func (a *account) checkRoom(limits Limits) error {
	if delay := a.measureRefillDelay(limits, contactBytes+a.dialBytes.Load()); delay > 0 {
		return fmt.Errorf("%w for %s", ErrBudgetExhausted, delay.Round(time.Minute))
	}
	return nil
}

// ExceedsBudgets reports whether a configured link would carry a file, but none has the budget for its payload.
func (s *Set) ExceedsBudgets(priority manifest.Priority, payloadBytes int64) (exceeds bool) {
	for _, l := range s.links {
		if l.MinPriority.Permits(priority) {
			neededBytes := EstimateTransferBytes(payloadBytes)
			if priority != manifest.PriorityUrgent {
				neededBytes += l.GetUrgentBytes()
			}
			if exceeds = neededBytes > l.account.getRemainingBytes(l.Limits)-l.getReserveBytes(); !exceeds {
				return false
			}
		}
	}
	return exceeds
}

// CarriesUrgentFiles reports whether one of the links of [Set.ListStatuses] permits them.
func (s *Set) CarriesUrgentFiles() bool {
	return slices.ContainsFunc(s.ListStatuses(), func(status Status) bool { return status.MinPriority.Permits(manifest.PriorityUrgent) })
}

// Peer is the authenticated node at the other end of a connection.
type Peer struct {
	ID   fleet.NodeID
	Name string
	Role fleet.Role
	// Address is the remote end of the socket. DialedAddress is empty if the peer has dialed.
	Address       netip.AddrPort
	DialedAddress string
}

// MatchLink returns the configured link whose route a connection takes although it was not dialed as that
// link, or nil: the peer has dialed, or was found by discovery or under another name.
func (s *Set) MatchLink(ctx context.Context, peer Peer) *Link {
	for _, l := range s.ListLinks() {
		if l.matchesPeer(ctx, peer) {
			return l
		}
	}
	return nil
}

func (l *Link) matchesPeer(ctx context.Context, peer Peer) bool {
	state, remoteHost := l.account.getState(), peer.Address.Addr().WithZone("")
	host, port, _ := net.SplitHostPort(l.Address) // The configuration is valid.
	// The ports of a loopback address are tunnels or nodes of their own, and tell nothing about the route.
	if remoteHost.IsLoopback() && peer.DialedAddress != "" && port != fmt.Sprint(peer.Address.Port()) {
		return false
	}
	isPossible := state.Peer == peer.ID || state.Peer == 0 && (peer.Role == fleet.RoleBase || !remoteHost.IsLoopback() || peer.DialedAddress != "")
	if !isPossible {
		return false
	}
	isRemoteHost := func(other netip.Addr) bool { return other.Unmap().WithZone("") == remoteHost }
	if slices.ContainsFunc(state.Hosts, isRemoteHost) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	hosts, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // Without an answer, the known hosts decide.
	return slices.ContainsFunc(hosts, isRemoteHost)
}

// Status describes the use of one link.
type Status struct {
	Options
	// IsGuest is set if the peer owns the link. Address may then be empty.
	IsGuest     bool
	IsConnected bool
	PeerName    string
	// UsedBytes are those of the last 24 hours, and FileBytes what files may still use of a budget.
	UsedBytes, FileBytes int64
	// SaveErr is the error of the latest attempt to save the account.
	SaveErr error
}

// ListStatuses returns the configured links, and then the others that were used in the last 24 hours.
func (s *Set) ListStatuses() (statuses []Status) {
	for _, l := range s.links {
		statuses = append(statuses, l.account.describe(l.Options))
	}
	for _, a := range s.listAccounts() {
		if state := a.getState(); state.IsGuest || s.FindLink(state.Address) == nil {
			if status := a.describe(Options{Address: state.Address, Limits: state.Limits}); status.UsedBytes > 0 {
				statuses = append(statuses, status)
			}
		}
	}
	return statuses
}

func (a *account) describe(options Options) Status {
	status := Status{Options: options, IsConnected: a.sessionCount.Load() > 0}
	u := a.getUsage()
	if status.UsedBytes = u.totalBytes + u.debtBytes; options.MaxBytesPerDay > 0 {
		status.FileBytes = max(options.MaxBytesPerDay-status.UsedBytes-options.getReserveBytes(), 0)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status.IsGuest, status.PeerName, status.SaveErr = a.state.IsGuest, a.state.PeerName, a.saveErr
	return status
}
