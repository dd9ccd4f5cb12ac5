package link

import (
	"sync"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const (
	minRetryDelay = time.Second
	// maxRetryDelay finds a link that is up for a few minutes a day. A small budget lengthens it.
	maxRetryDelay = 10 * time.Second
	// stableDuration is how long a contact must last for the next dial to be prompt.
	stableDuration = time.Minute
	// defaultRedialDelay keeps a peer from dialing an owner that dials the link itself.
	defaultRedialDelay = time.Hour
)

// Link is an address that this node dials under limits. It is safe for concurrent use.
type Link struct {
	Options
	account  *account
	schedule *schedule
}

// schedule decides when a link is dialed. Its times are uptimes.
type schedule struct {
	mutex sync.Mutex
	// lastStart is that of the latest connection, and lastEnd its end. hasTried is false before the first.
	lastStart, lastEnd time.Duration
	hasTried           bool
	// retryDelay follows lastEnd if that connection failed, and is 0 if it was done.
	retryDelay time.Duration
	// isDialRequested ends the dial interval.
	isDialRequested bool
}

func (s *Set) newLink(options Options) *Link {
	return &Link{options, s.getOwnAccount(options.Address), &schedule{}}
}

// Tighten returns l with the stricter of its limits and those of options. The two share their account and their schedule.
func (l *Link) Tighten(options Options) *Link {
	tightened := *l
	tightened.Limits, tightened.DialInterval = l.combine(options.Limits), max(l.DialInterval, options.DialInterval)
	return &tightened
}

// GetPeer returns the node that has last answered at the link's address, or 0.
func (l *Link) GetPeer() fleet.NodeID { return l.account.getState().Peer }

// CheckDial returns an error that wraps [ErrBudgetExhausted] if the budget has no room for a contact.
func (l *Link) CheckDial() error { return l.account.checkRoom(l.Limits) }

// IsDialDue reports whether the link should be dialed now.
func (l *Link) IsDialDue() bool {
	if l.CheckDial() != nil {
		return false
	}
	now, spacing, hasRoom := l.account.set.uptime.Uptime(), l.account.computeDialSpacing(l.Limits), l.HasRoomForFiles()
	s := l.schedule
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !s.hasTried:
		return true
	case s.retryDelay > 0:
		return now >= s.lastEnd+s.retryDelay
	}
	return now >= s.lastStart+max(l.DialInterval, spacing) || s.isDialRequested && hasRoom
}

// HasRoomForFiles reports whether a contact and a small file fit without the reserve.
func (l *Link) HasRoomForFiles() bool {
	return l.account.getRemainingBytes(l.Limits)-l.getReserveBytes() >= 2*contactBytes
}

// RequestUrgentDial ends the dial interval, if the link carries urgent files and has room for one.
func (l *Link) RequestUrgentDial() {
	l.schedule.mutex.Lock()
	defer l.schedule.mutex.Unlock()
	l.schedule.isDialRequested = l.MinPriority.Permits(manifest.PriorityUrgent)
}

// BeginDial must precede each dial, so that its handshake counts even if the process ends during it. The caller
// must call endDial once the handshake has been charged.
func (l *Link) BeginDial() (endDial func()) {
	l.account.dialBytes.Add(handshakeBytes)
	l.account.extendLease(l.Limits)
	return func() { l.account.dialBytes.Add(-handshakeBytes) }
}

// NoteFailedDial counts an attempt that has not led to a session.
func (l *Link) NoteFailedDial(spentBytes int64) {
	l.Spend(spentBytes)
	l.noteEnd(l.account.set.uptime.Uptime(), spentBytes, false)
}

// Spend counts bytes outside a session.
func (l *Link) Spend(byteCount int64) {
	if byteCount > 0 {
		l.account.spend(l.Limits, byteCount, 0)
	}
}

// noteStart lets a contact that goes silent be replaced, even within the dial interval.
func (l *Link) noteStart(now time.Duration) {
	s := l.schedule
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasTried, s.lastEnd, s.retryDelay = true, now, max(s.retryDelay, minRetryDelay/2)
}

// noteEnd schedules the next dial. Failures together may cost a tenth of the budget.
func (l *Link) noteEnd(start time.Duration, spentBytes int64, isDone bool) {
	maxDelay := max(maxRetryDelay, day/time.Duration(max(l.getBudgetBytes()/10/min(max(spentBytes, 1), 2*contactBytes), 1)))
	minDelay := time.Duration(float64(l.account.computeDialSpacing(l.Limits)) * min(float64(spentBytes)/contactBytes, 1))
	s := l.schedule
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasTried, s.lastStart, s.lastEnd = true, start, l.account.set.uptime.Uptime()
	switch {
	case isDone:
		s.retryDelay = 0
	case s.lastEnd-start >= stableDuration:
		s.retryDelay = max(minRetryDelay, minDelay)
	default:
		s.retryDelay = max(min(2*s.retryDelay, maxDelay), minRetryDelay, minDelay)
	}
}

// GetTerms returns what the owner tells its peer.
func (l *Link) GetTerms() Terms {
	l.account.set.ensureClockSaved()
	return Terms{
		IsOwner: true, Limits: l.Limits, key: computeKey(l.Address), RedialDelay: l.GetRedialDelay(),
		usedBytes: l.account.getUsage().totalBytes, clock: l.account.set.readClock(),
	}
}

// GetRedialDelay returns how long any other dialer of the link's route must wait after a connection.
func (l *Link) GetRedialDelay() time.Duration {
	return max(defaultRedialDelay, l.DialInterval, l.account.computeDialSpacing(l.Limits))
}
