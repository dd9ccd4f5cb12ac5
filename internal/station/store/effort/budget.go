// Package effort decides when a station compresses. A [Budget] lets an acceptance compress as long as that delays neither
// a link nor the sender noticeably. What it refuses is stored as it is, and a [Backlog] improves those payloads in the
// background until they are offered. The package knows only IDs and sizes. journal/deferred-compression.md has the reasons.
package effort

import (
	"sync"
	"time"
)

// A Method is a class of compression methods of similar speed.
type Method int

// The methods, the one that saves more bytes per second first.
const (
	// Fast is all methods but the recoding of JPEG scans.
	Fast Method = iota
	Recoding
	// Refining replaces the light model of recoded scans with the full one. Only a [Backlog] does it.
	Refining
	methodCount
)

// methodProperties has fixed values, so that a decision does not depend on the computer's load.
var methodProperties = [methodCount]struct {
	// costPerByte is the time of one server core.
	costPerByte time.Duration
	// breakEvenRate is the bytes that one core of a Raspberry Pi 4 saves in a second. On a slower link, a file arrives
	// sooner if it waits for the method.
	breakEvenRate float64
}{
	Fast:     {20 * time.Nanosecond, 4e6},
	Recoding: {150 * time.Nanosecond, 0.4e6},
}

// A share limits compression to 1/divisor of the time, after a burst of at most maxBurst.
type share struct {
	divisor  time.Duration
	maxBurst time.Duration
}

var (
	scarceShare = share{20, 500 * time.Millisecond}
	// finalShare applies if there is no later chance, and no relay that may be about to leave waits.
	finalShare = share{2, 2 * time.Minute}
)

// A contact of minParkedAge has outlasted any passing relay. It takes each file at once, before an improvement could.
const minParkedAge = 20 * time.Minute

// Links is what a station knows about the way to the base.
type Links struct {
	IsConnected bool
	// ContactAge is the time since the last arrival.
	ContactAge time.Duration
	// SlowestRate is the bytes per second of the slowest known leg, or 0.
	SlowestRate float64
	// DiskRate is the bytes per second that the station's own disk takes, or 0.
	DiskRate float64
}

// A Budget meters the compression that acceptances wait for. It is safe for concurrent use.
type Budget struct {
	coderCount int

	mutex sync.Mutex
	// repaidAt is when the time that compression has taken will be within its share again.
	repaidAt time.Time
}

// NewBudget returns an unused budget for a codec with coderCount coders.
func NewBudget(coderCount int) *Budget { return &Budget{coderCount: coderCount} }

// Spend reports whether method may be applied to sizeBytes now, and if so charges for that. mayDefer states that a
// [Backlog] could do it later. refund returns the charge for some of the bytes, which turned out not to need the method.
func (b *Budget) Spend(method Method, sizeBytes int64, links Links, mayDefer bool) (refund func(sizeBytes int64), isAllowed bool) {
	properties, limit := methodProperties[method], scarceShare
	isLinkSlow := links.IsConnected && links.SlowestRate > 0 && links.SlowestRate < properties.breakEvenRate*float64(b.coderCount)
	// Coders that outrun the disk speed an acceptance up, and an improvement would use the disk twice more.
	// Beside a contact that is unknown: its reads slow the writes, and its buffers displace coders.
	isDiskSlow := !links.IsConnected && links.DiskRate > 0 && links.DiskRate*properties.costPerByte.Seconds() < float64(b.coderCount)
	if isLinkSlow || isDiskSlow {
		return func(int64) {}, true
	}
	if links.IsConnected && links.ContactAge >= minParkedAge || !links.IsConnected && !mayDefer {
		limit = finalShare
	}
	computeCharge := func(sizeBytes int64) time.Duration {
		return time.Duration(sizeBytes) * properties.costPerByte / time.Duration(b.coderCount) * limit.divisor
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	debt := max(b.repaidAt.Sub(now), 0) + computeCharge(sizeBytes)
	if debt > limit.maxBurst*limit.divisor {
		return nil, false
	}
	b.repaidAt = now.Add(debt)
	return func(sizeBytes int64) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.repaidAt = b.repaidAt.Add(-computeCharge(sizeBytes))
	}, true
}
