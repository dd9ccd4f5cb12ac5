// Package bundling decides which files of a station share a bundle, and when a bundle closes. It does no I/O, so the
// station and the simulator apply the same rule. journal/bundle-size.md has the alternatives.
//
// An accepted file either travels alone or becomes a member. Members wait in one [Queue] for each [Class], and a
// closed bundle takes the oldest of them.
package bundling

import (
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

const (
	// relayShareDivisor keeps a bundle to a small part of a relay, or the deadlock rules would become the normal case.
	relayShareDivisor = 8
	// backlogShareDivisor keeps the wait for the rest of a bundle short beside the wait in the backlog.
	backlogShareDivisor = 64
	// scarceLinkDivisor makes bundles that much smaller while the contacts limit the station. The younger members of a bundle overtake
	// other files, which then wait for a later contact.
	scarceLinkDivisor = 4
	// payloadsPerInterval keeps a lasting contact without acks from closing a bundle every second for weeks.
	payloadsPerInterval = 256
	// MinRelayBytes is the capacity below which a relay has no influence on bundles, because it carries next to nothing.
	MinRelayBytes = 64 << 10
	// recentVisitCount contacts show whether the station's contacts are short.
	recentVisitCount = 8
	// shortContactBundleCount is the number of offered bundles that fills over a hundred short contacts.
	shortContactBundleCount = 1024
	// MemberOverheadBytes is about what a member adds to the member table, without its path.
	MemberOverheadBytes = 48
)

// Policy has the limits of the rule.
type Policy struct {
	// MaxSingleCount is the number of pending files that travel alone before any becomes a member. A short backlog
	// costs little, and each of its files keeps its own custody and its own name at the base.
	MaxSingleCount int
	// MaxMemberBytes is the size above which a file always travels alone.
	MaxMemberBytes int64
	// MaxBundleBytes and MaxMemberCount limit the size of a bundle and the number of its members.
	MaxBundleBytes int64
	MaxMemberCount int
	// FullBytes is the size from which a bundle takes no further member, unless MaxBundleBytes is less. It grows with the backlog.
	FullBytes int64
	// MaxOfferedCount, unless it is 0, is the number of offered bundles from which no other closes.
	MaxOfferedCount int
	// MinInterval and MinUrgentInterval separate the bundles of one class that close during a contact before they are full.
	MinInterval, MinUrgentInterval time.Duration
	// isLinkScarce is true if most of the recent contacts were cut.
	isLinkScarce bool
}

// NewPolicy returns the policy of a station whose relays are large.
func NewPolicy() Policy {
	return Policy{
		MaxSingleCount: 64, MaxMemberBytes: 4 << 20, MaxBundleBytes: 64 << 20, MaxMemberCount: 1 << 14, FullBytes: 1 << 20,
		MinInterval: time.Second, MinUrgentInterval: 100 * time.Millisecond,
	}
}

// LimitToRelay returns p for a station that has a relay of capacityBytes. It may be applied for each relay in any order.
func (p Policy) LimitToRelay(capacityBytes int64) Policy {
	return p.limitToShare(capacityBytes, relayShareDivisor)
}

// LimitToBase returns p for a base that can stage capacityBytes. It refuses a larger bundle, although each member would fit.
func (p Policy) LimitToBase(capacityBytes int64) Policy { return p.limitToShare(capacityBytes, 2) }

func (p Policy) limitToShare(capacityBytes, divisor int64) Policy {
	if capacityBytes >= MinRelayBytes {
		p.MaxBundleBytes = min(p.MaxBundleBytes, capacityBytes/divisor)
		p.MaxMemberBytes = min(p.MaxMemberBytes, p.MaxBundleBytes/2)
	}
	return p
}

// LimitToContacts returns p for a station whose contacts were visits. If most of the recent ones were cut, a bundle is
// as small a part of the longest as of a relay, because no member arrives before its whole bundle. Only some of those small
// bundles close, so that the others can still be large if the link improves.
func (p Policy) LimitToContacts(visits []custody.Visit) Policy {
	var linkBytes int64
	var endedCount, cutCount int
	for _, visit := range slices.Backward(visits) {
		if linkBytes = max(linkBytes, visit.LinkBytes); visit.LinkBytes > 0 && endedCount < recentVisitCount {
			if endedCount++; visit.IsCut {
				cutCount++
			}
		}
	}
	if cutCount > 0 { // Contact time is scarce, so smaller bundles are worth their cost.
		p.FullBytes = min(p.FullBytes, manifest.DefaultMinPieceBytes)
	}
	p.isLinkScarce = 2*cutCount > endedCount
	if limitBytes := max(linkBytes, MinRelayBytes) / relayShareDivisor; p.isLinkScarce && limitBytes < p.MaxBundleBytes {
		p.MaxBundleBytes, p.MaxOfferedCount = limitBytes, shortContactBundleCount
	}
	return p
}

// FitToBacklog returns p for a station that offers offeredCount payloads of offeredBytes in all. No member arrives before its whole bundle, so
// a bundle is a small part of those. The number of bundles then grows with the logarithm of the backlog.
func (p Policy) FitToBacklog(offeredBytes int64, offeredCount int) Policy {
	p.MinInterval *= time.Duration(1 + offeredCount/payloadsPerInterval)
	p.FullBytes = max(p.FullBytes, offeredBytes/backlogShareDivisor)
	if p.isLinkScarce {
		p.FullBytes /= scarceLinkDivisor
	}
	p.MaxMemberBytes = min(p.MaxMemberBytes, p.FullBytes/2)
	return p
}

func (p Policy) getLimitBytes() int64 { return min(p.FullBytes, p.MaxBundleBytes) }

// IsMember reports whether a file of sizeBytes becomes a member at a station that has pendingCount pending files.
func (p Policy) IsMember(sizeBytes int64, pendingCount int) bool {
	return sizeBytes <= p.MaxMemberBytes && pendingCount >= p.MaxSingleCount
}

// IsOversize reports whether a closed bundle must give way to smaller ones, because one of its pieces would take
// half of the smallest relay or of the longest contact.
func (p Policy) IsOversize(bundle manifest.Header, memberCount int64) bool {
	return memberCount > 1 && bundle.PlainPieceBytes() > p.MaxBundleBytes*relayShareDivisor/2
}

// Class is what the members of a bundle have in common.
type Class struct {
	Priority      manifest.Priority
	LossTolerance uint8
}

// Queue sums members of one class.
type Queue struct {
	MemberCount int
	// PayloadBytes includes what they add to the member table.
	PayloadBytes int64
}

// HasRoom reports whether a bundle with the members in bundle may take another of payloadBytes. An empty one takes any.
func (p Policy) HasRoom(bundle Queue, payloadBytes int64) bool {
	return bundle.MemberCount == 0 || bundle.MemberCount < p.MaxMemberCount && bundle.PayloadBytes+payloadBytes <= p.getLimitBytes()
}

// Contact is what the rule knows about the station's links.
type Contact struct {
	// IsOpen reports that a peer could take a bundle now, and IsStarting that it has just arrived.
	IsOpen, IsStarting bool
	// IgnoredPriorities are those for which IsOpen does not hold, because only limited links are connected.
	IgnoredPriorities []manifest.Priority
}

// IsDue reports whether a bundle of the members in waiting closes now. sinceLastClose is the time since the previous
// bundle of class. The caller repeats the question with the members that found no room.
func (p Policy) IsDue(class Class, waiting Queue, contact Contact, sinceLastClose time.Duration) bool {
	interval := p.MinInterval
	if class.Priority == manifest.PriorityUrgent {
		interval = p.MinUrgentInterval
	}
	isFull := waiting.MemberCount >= p.MaxMemberCount || waiting.PayloadBytes >= p.getLimitBytes()
	isAwaited := contact.IsOpen && !slices.Contains(contact.IgnoredPriorities, class.Priority)
	return waiting.MemberCount > 0 && (isFull || contact.IsStarting || isAwaited && sinceLastClose >= interval)
}
