// Package link keeps the rules and the byte budgets of metered links.
//
// A [Link] is an address with [Limits]. Its owner is the node that has configured it, and tells the peer
// its [Terms] in the handshake. Both nodes then count the contact's bytes in a durable account, through a
// [Session], and each enforces the limits by itself.
//
// An account is a sliding window of 24 hours. It measures time by the uptime of the daemon, summed over its
// runs, so neither a restart nor a step of the clock refills it.
package link

import (
	"cmp"
	"errors"
	"math"
	"time"

	"courier/internal/scheduler"
)

// ErrBudgetExhausted is wrapped by the error of a dial or a contact for which the budget has no room.
var ErrBudgetExhausted = errors.New("the link's max_bytes_per_day is used up")

const (
	day = 24 * time.Hour

	// contactBytes is about the least that a contact costs: a handshake, two hellos, an ack and a health report.
	contactBytes = 8_000
	// handshakeBytes is about the most that a dial costs before its session begins.
	handshakeBytes = 6_000
	// MinBytesPerDay is the smallest budget.
	MinBytesPerDay = 20_000
	// unlimitedBytes is what remains without a budget. Sums of it do not overflow.
	unlimitedBytes = math.MaxInt64 / 4

	maxReserveBytes = 5_000_000
	// defaultTimeout applies on every link. Its heartbeats cost 0.75 MB a day.
	defaultTimeout = 5 * time.Minute
	maxTimeout     = time.Hour
	// timeoutBytes is what the heartbeats of both nodes cost in one timeout, with their TCP acknowledgements.
	timeoutBytes = 10 * 2 * 131
)

// Limits restrict what a link carries. The zero value restricts nothing.
type Limits struct {
	MinPriority scheduler.MinPriority `json:"min_priority"`
	// MaxBytesPerDay counts both directions, with the headers of TLS, TCP and IP. 0 means no budget.
	MaxBytesPerDay int64 `json:"max_bytes_per_day,omitempty"`
}

// IsRestrictive reports whether some file cannot count on the link.
func (l Limits) IsRestrictive() bool { return l != Limits{} }

// IsStricterThan orders two ways to one peer: first by priority, then by budget.
func (l Limits) IsStricterThan(other Limits) bool {
	return cmp.Or(cmp.Compare(l.MinPriority, other.MinPriority), cmp.Compare(other.getBudgetBytes(), l.getBudgetBytes())) > 0
}

// combine returns the stricter value of each limit.
func (l Limits) combine(other Limits) Limits {
	if l.MinPriority = max(l.MinPriority, other.MinPriority); other.getBudgetBytes() < l.getBudgetBytes() {
		l.MaxBytesPerDay = other.MaxBytesPerDay
	}
	return l
}

func (l Limits) getBudgetBytes() int64 {
	return min(max(cmp.Or(l.MaxBytesPerDay, unlimitedBytes), 0), unlimitedBytes)
}

// getReserveBytes returns the part of the budget that files, the catalogue and hints leave to acks, health and requests.
func (l Limits) getReserveBytes() int64 { return min(l.getBudgetBytes()/5, maxReserveBytes) }

// GetUrgentBytes returns what other files leave, beyond the reserve, for an urgent file later in the day.
func (l Limits) GetUrgentBytes() int64 { return l.getReserveBytes() / 2 }

// getTimeout returns a contact timeout whose heartbeats take at most a quarter of the reserve, as far as maxTimeout permits.
func (l Limits) getTimeout() time.Duration {
	return min(max(day/time.Duration(max(l.getReserveBytes()/4/timeoutBytes, 1)), defaultTimeout), maxTimeout).Truncate(time.Second)
}

// AddOverhead returns what byteCount bytes of the stream cost on a slow link, with their headers and acknowledgements.
func AddOverhead(byteCount int64) int64 { return byteCount + byteCount/7 }

// EstimateTransferBytes also counts the offer, the request, the confirmation and the ack of a file.
func EstimateTransferBytes(payloadBytes int64) int64 { return AddOverhead(payloadBytes) + 2000 }

// Options describes a [Link].
type Options struct {
	// Address is the HOST:PORT to dial.
	Address string `json:"address"`
	Limits
	// DialInterval, unless 0, makes the owner hang up when a contact is done, and dial again after this time.
	DialInterval time.Duration `json:"dial_interval_ns,omitempty"`
}
