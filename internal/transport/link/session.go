package link

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/fleet"
	"courier/internal/scheduler"
)

const (
	// closingBytes are left for the packets that end a connection.
	closingBytes = 300
	// minThirdPartyBudget is the smallest budget that is worth the hints of third nodes. Those of 60 relays are
	// about 4 MB a day.
	minThirdPartyBudget = 20_000_000
	// nominalBudget paces the records of a link without a budget.
	nominalBudget = 8_000_000
)

// Session is one contact over a link. It is safe for concurrent use.
type Session struct {
	// Limits are the stricter ones of both nodes.
	Limits
	// link is nil unless this node owns the link.
	link    *Link
	account *account
	start   time.Duration
	// bytesAtStart is the account's count without this connection, which the peer can compare with its own.
	bytesAtStart int64

	spentBytes atomic.Int64
	isDone     atomic.Bool
	endOnce    sync.Once
}

// Begin starts counting a connection, given the link that this node owns, if any, and the peer's terms. It
// returns nil if neither node has a link. The caller must call [Session.End].
func (s *Set) Begin(own *Link, peer Peer, peerTerms Terms) *Session {
	if s == nil || own == nil && !peerTerms.IsOwner {
		return nil
	}
	session := &Session{Limits: peerTerms.Limits, link: own, start: s.uptime.Uptime()}
	if own == nil {
		session.account = s.getGuestAccount(peer.ID, peerTerms.key)
	} else {
		session.Limits, session.account = own.combine(peerTerms.Limits), own.account
		own.noteStart(session.start)
	}
	session.account.sessionCount.Add(1)
	session.account.notePeer(peer, session.Limits, peerTerms)
	if peer.DialedAddress != "" && (own == nil || !strings.EqualFold(own.Address, peer.DialedAddress)) {
		s.recordRoute(peer.DialedAddress, session.account)
	}
	session.bytesAtStart = session.account.getUsage().totalBytes
	return session
}

// GetTerms returns what this node tells a peer that has dialed.
func (s *Session) GetTerms() Terms {
	s.account.set.ensureClockSaved()
	terms := Terms{clock: s.account.set.readClock(), RedialDelay: s.account.computeDialSpacing(s.Limits)}
	if s.link != nil {
		terms = s.link.GetTerms()
	}
	terms.usedBytes = s.bytesAtStart
	return terms
}

// CheckRoom returns an error that wraps [ErrBudgetExhausted] unless the rest of a contact fits after its handshake.
func (s *Session) CheckRoom() error {
	if s.GetRemainingBytes() < contactBytes/4 {
		return ErrBudgetExhausted
	}
	return nil
}

// GetTimeout returns the contact timeout of the link.
func (s *Session) GetTimeout() time.Duration { return s.getTimeout() }

// Spend counts bytes that the link has carried. It may write to the disk.
func (s *Session) Spend(byteCount int64) {
	s.spentBytes.Add(byteCount)
	s.account.spend(s.Limits, byteCount, 0)
}

// CheckBytes returns an error that wraps [ErrBudgetExhausted] unless the budget has room for byteCount more.
func (s *Session) CheckBytes(byteCount int64) error {
	if s.GetRemainingBytes()-closingBytes < byteCount {
		return fmt.Errorf("%w: %d bytes in 24 hours", ErrBudgetExhausted, s.MaxBytesPerDay)
	}
	return nil
}

// GetRemainingBytes returns the rest of the budget, including the reserve.
func (s *Session) GetRemainingBytes() int64 { return s.account.getRemainingBytes(s.Limits) }

// GetFileBytes returns what new transfers may use.
func (s *Session) GetFileBytes() int64 { return s.GetRemainingBytes() - s.getReserveBytes() }

// GetOverdraftBytes returns what running transfers may use. Retransmissions can exceed their estimate, and an
// aborted transfer would waste what it has cost.
func (s *Session) GetOverdraftBytes() int64 { return s.GetRemainingBytes() - s.getReserveBytes()/2 }

// GetHintBytes returns what a node with this role may still send of the catalogue and of hints. Both directions
// together get a quarter of the budget, and most of that goes towards the base.
func (s *Session) GetHintBytes(role fleet.Role) int64 {
	if s.MaxBytesPerDay == 0 && s.MinPriority == scheduler.MinPriorityNone {
		return 0
	}
	shareBytes := s.getBudgetBytes() / 5
	if role == fleet.RoleBase {
		shareBytes /= 4
	}
	return min(shareBytes-s.account.getUsage().hintBytes, s.GetFileBytes())
}

// NoteHints attributes bytes to the catalogue and hints. [Session.Spend] counts them when they are on the link.
func (s *Session) NoteHints(byteCount int64) { s.account.spend(s.Limits, 0, byteCount) }

// CarriesThirdPartyHints reports whether the link is cheap enough for what other relays hold and where they have been.
func (s *Session) CarriesThirdPartyHints() bool {
	return s.MaxBytesPerDay >= minThirdPartyBudget || s.MaxBytesPerDay == 0 && s.MinPriority < scheduler.MinPriorityUrgent
}

// GetPacingBytes returns the daily bytes over which a lasting contact spreads its records.
func (s *Session) GetPacingBytes() int64 {
	if s.MaxBytesPerDay == 0 {
		return nominalBudget
	}
	return s.MaxBytesPerDay
}

// ShouldHangUp reports whether this node ends the contact when it is done: it dials at intervals, or
// cannot afford the heartbeats.
func (s *Session) ShouldHangUp() bool {
	return s.link != nil && (s.link.DialInterval > 0 || s.GetOverdraftBytes() < 0)
}

// TryHangUp calls isDone, and reports its result. If that is true, the next dial waits for the interval,
// unless it is requested after this call.
func (s *Session) TryHangUp(isDone func() bool) bool {
	s.link.schedule.mutex.Lock()
	s.link.schedule.isDialRequested = false
	s.link.schedule.mutex.Unlock()
	s.isDone.Store(isDone())
	return s.isDone.Load()
}

// End saves the account. It may be called repeatedly.
func (s *Session) End() {
	s.endOnce.Do(func() {
		s.account.save(0)
		s.account.sessionCount.Add(-1)
		if s.link != nil {
			s.link.noteEnd(s.start, s.spentBytes.Load(), s.isDone.Load())
		}
	})
}
