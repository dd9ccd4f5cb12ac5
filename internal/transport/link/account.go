package link

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/fleet"
)

const (
	// slotDuration is the resolution of the sliding window. Bytes count until a day after the end of their slot.
	slotDuration = 15 * time.Minute
	// leasesPerBudget sets how much an account writes off ahead, and so how often it is saved and what a crash costs.
	leasesPerBudget = 50
	// maxHosts bounds the addresses that an account remembers.
	maxHosts = 16
)

// clockReading is the uptime of one node, summed over its runs. ID changes when that sum is lost.
type clockReading struct {
	ID      uint64        `json:"id"`
	Runtime time.Duration `json:"runtime_ns"`
}

// slot has the bytes that were spent before End.
type slot struct {
	End        time.Duration `json:"end_ns"`
	TotalBytes int64         `json:"bytes"`
	HintBytes  int64         `json:"hint_bytes,omitempty"`
}

// accountState is the durable part of an [account]. Its times are this node's runtime plus Credit.
type accountState struct {
	// IsGuest is set if the peer owns the link. Address is then where this node has dialed it, if ever.
	IsGuest bool   `json:"guest,omitempty"`
	Address string `json:"address,omitempty"`
	// Limits are those of the latest contact.
	Limits Limits `json:"limits"`
	// Peer has answered last, and Hosts are the addresses at which it has, newest last.
	Peer     fleet.NodeID `json:"peer,omitempty"`
	PeerName string       `json:"peer_name,omitempty"`
	Hosts    []netip.Addr `json:"hosts,omitempty"`
	// DialedAddresses have led this node over the link, newest last. They are in lower case.
	DialedAddresses []string `json:"dialed_addresses,omitempty"`

	Slots []slot `json:"slots"` // oldest first
	// LeaseBytes may have been spent since SavedAt, which is a runtime. They count as spent after a crash.
	LeaseBytes int64         `json:"lease_bytes,omitempty"`
	SavedAt    time.Duration `json:"saved_at_ns"`

	// DebtBytes is how much more the peer had counted at the latest contact, for example because this node has lost its
	// disk. It counts until DebtEnd. It is never reported back, or the two nodes would renew it for ever.
	DebtBytes int64         `json:"debt_bytes,omitempty"`
	DebtEnd   time.Duration `json:"debt_end_ns,omitempty"`

	// Credit is the time for which this node was off, as far as the peer's runtime has shown it.
	Credit time.Duration `json:"credit_ns,omitempty"`
	// PeerClock was read at PeerClockAt.
	PeerClock   clockReading  `json:"peer_clock"`
	PeerClockAt time.Duration `json:"peer_clock_at_ns"`
}

// account counts the bytes of one link. It is safe for concurrent use.
type account struct {
	set  *Set
	name string
	// saveMutex orders the writes of the file. Readers do not wait for them.
	saveMutex    sync.Mutex
	sessionCount atomic.Int32
	// dialBytes may be spent by the handshakes in progress, which are counted only when they end.
	dialBytes atomic.Int64

	mutex        sync.Mutex
	state        accountState
	unsavedBytes int64
	saveErr      error
}

// getTime requires mutex. It also drops what has expired.
func (a *account) getTime() time.Duration {
	now := a.set.readClock().Runtime + a.state.Credit
	for len(a.state.Slots) > 0 && a.state.Slots[0].End+day <= now {
		a.state.Slots = a.state.Slots[1:]
	}
	if a.state.DebtEnd <= now {
		a.state.DebtBytes = 0
	}
	return now
}

func (s *accountState) addBytes(now time.Duration, totalBytes, hintBytes int64) {
	if end := now.Truncate(slotDuration) + slotDuration; len(s.Slots) == 0 || s.Slots[len(s.Slots)-1].End < end {
		s.Slots = append(s.Slots, slot{End: end})
	}
	last := &s.Slots[len(s.Slots)-1]
	last.TotalBytes += totalBytes
	last.HintBytes += hintBytes
}

// spend counts bytes, and saves the account if they exceed its lease. hintBytes are also counted as totalBytes, by another call.
func (a *account) spend(limits Limits, totalBytes, hintBytes int64) {
	a.mutex.Lock()
	a.state.addBytes(a.getTime(), totalBytes, hintBytes)
	a.unsavedBytes += totalBytes
	a.mutex.Unlock()
	a.extendLease(limits)
}

// extendLease saves the account unless its lease covers what is unsaved and the dials in progress.
func (a *account) extendLease(limits Limits) {
	a.mutex.Lock()
	needsLease := limits.MaxBytesPerDay > 0 && a.unsavedBytes+a.dialBytes.Load() > a.state.LeaseBytes
	a.mutex.Unlock()
	if needsLease {
		a.save(max(limits.MaxBytesPerDay/leasesPerBudget, contactBytes/2))
	}
}

// save makes the account durable, with leaseBytes that may be spent before the next save. If the disk is full,
// the link must still bring the acks that free it, so a failure is only reported. The peer's account remains.
func (a *account) save(leaseBytes int64) {
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	a.mutex.Lock()
	a.state.LeaseBytes, a.state.SavedAt, a.unsavedBytes = max(leaseBytes, a.dialBytes.Load()), a.set.readClock().Runtime, 0
	state := a.state
	state.Slots, state.Hosts, state.DialedAddresses = slices.Clone(state.Slots), slices.Clone(state.Hosts), slices.Clone(state.DialedAddresses)
	a.mutex.Unlock()
	err := a.set.writeFile(a.name, accountFormat, state)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.saveErr = err
}

// saveIfChanged also returns the lease.
func (a *account) saveIfChanged() {
	a.mutex.Lock()
	isChanged := a.unsavedBytes > 0 || a.state.LeaseBytes > 0
	a.mutex.Unlock()
	if isChanged {
		a.save(0)
	}
}

// usage sums the last 24 hours.
type usage struct {
	// hintBytes are those of totalBytes that were hints sent by this node.
	totalBytes, hintBytes, debtBytes int64
}

func (a *account) getUsage() usage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.getUsageLocked()
}

func (a *account) getUsageLocked() (u usage) {
	a.getTime()
	for _, s := range a.state.Slots {
		u.totalBytes, u.hintBytes = u.totalBytes+s.TotalBytes, u.hintBytes+s.HintBytes
	}
	u.debtBytes = a.state.DebtBytes
	return u
}

func (a *account) getRemainingBytes(limits Limits) int64 {
	u := a.getUsage()
	return limits.getBudgetBytes() - u.totalBytes - u.debtBytes
}

// measureRefillDelay returns the time until at least minBytes of the budget remain.
func (a *account) measureRefillDelay(limits Limits, minBytes int64) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, remainingBytes := a.getTime(), limits.getBudgetBytes()
	debt := slot{End: a.state.DebtEnd - day, TotalBytes: a.state.DebtBytes}
	index, _ := slices.BinarySearchFunc(a.state.Slots, debt, func(a, b slot) int { return cmp.Compare(a.End, b.End) })
	for _, s := range slices.Backward(slices.Insert(slices.Clone(a.state.Slots), index, debt)) {
		if remainingBytes -= s.TotalBytes; remainingBytes < minBytes {
			return s.End + day - now
		}
	}
	return 0
}

// computeDialSpacing returns the least time between two contacts. It is 0 until half of the reserve is spent.
// The rest then lasts until the budget refills.
func (a *account) computeDialSpacing(limits Limits) time.Duration {
	remainingBytes := a.getRemainingBytes(limits)
	if remainingBytes < contactBytes {
		return a.measureRefillDelay(limits, contactBytes)
	}
	return a.measureRefillDelay(limits, limits.getReserveBytes()/2) / time.Duration(remainingBytes/contactBytes)
}

// notePeer records who is at the other end of the link, the time that has passed there but not here, and
// the bytes that were counted there but not here.
func (a *account) notePeer(peer Peer, limits Limits, terms Terms) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s, peerClock := &a.state, terms.clock
	s.Peer, s.PeerName, s.Limits = peer.ID, peer.Name, limits
	hosts := slices.DeleteFunc(s.Hosts, func(host netip.Addr) bool { return host == peer.Address.Addr() })
	s.Hosts = append(hosts[max(len(hosts)+1-maxHosts, 0):], peer.Address.Addr())
	if s.IsGuest && peer.DialedAddress != "" {
		s.Address = peer.DialedAddress
	}
	if peerClock.ID == 0 {
		return
	}
	if peerClock.ID == s.PeerClock.ID {
		s.Credit += min(max(peerClock.Runtime-s.PeerClock.Runtime-(a.getTime()-s.PeerClockAt), 0), day+slotDuration)
	}
	s.PeerClock, s.PeerClockAt = peerClock, a.getTime()
	s.DebtBytes, s.DebtEnd = max(terms.usedBytes-a.getUsageLocked().totalBytes, 0), s.PeerClockAt+day
}

// getState returns a copy without the slots and the dialed addresses.
func (a *account) getState() accountState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	state := a.state
	state.Slots, state.DialedAddresses, state.Hosts = nil, nil, slices.Clone(state.Hosts)
	return state
}
