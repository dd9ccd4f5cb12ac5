package simulator

import (
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/evaluation/scenario"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// thirdPartyShare is the part of a metered contact's bytes up to which it carries the hints of third nodes, as in a daemon.
const thirdPartyShare = 0.25

var minPriorities = map[scenario.Priority]scheduler.MinPriority{
	scenario.PriorityBulk:   scheduler.MinPriorityBulk,
	scenario.PriorityNormal: scheduler.MinPriorityNormal,
	scenario.PriorityUrgent: scheduler.MinPriorityUrgent,
	scenario.PriorityNone:   scheduler.MinPriorityNone,
}

// meter is the account of a metered link.
type meter struct {
	limit    scheduler.LinkLimit
	maxBytes int64
	// spentBytes includes the payload that is queued.
	spentBytes int64
}

// findUrgentLinks sets hasUrgentLink at the ends of each metered contact that carries files.
func (sim *simulation) findUrgentLinks() {
	for _, c := range sim.scenario.MeteredContacts {
		if minPriorities[c.MinPriority].Permits(manifest.PriorityUrgent) {
			sim.nodes[c.NodeA].hasUrgentLink, sim.nodes[c.NodeB].hasUrgentLink = true, true
		}
	}
}

// beginMeteredContact opens a metered link, unless an end is down or the two already have a link.
func (sim *simulation) beginMeteredContact(scheduled *scenario.MeteredContact) {
	a, b := sim.nodes[scheduled.NodeA], sim.nodes[scheduled.NodeB]
	if a.stopCount+b.stopCount > 0 || scheduled.StartSeconds == scheduled.EndSeconds || slices.ContainsFunc(a.links, func(l *link) bool { return l.Pair() == scheduled.Pair() }) {
		return
	}
	m := &meter{maxBytes: scheduled.MaxBytes}
	if m.maxBytes == 0 {
		m.maxBytes = math.MaxInt64
	}
	m.limit = scheduler.LinkLimit{MinPriority: minPriorities[scheduled.MinPriority], CanAfford: func(header manifest.Header, _ piece.IndexSet, count int) bool {
		return estimateTransferBytes(header, count) <= m.maxBytes-m.spentBytes
	}}
	sim.openLink(new(scheduled.Contact), m)
}

func estimateTransferBytes(header manifest.Header, count int) int64 {
	const maxPathBytes = 4096
	return offerBytes + maxPathBytes + int64(count)*(header.PieceBytes()+pieceFramingBytes+frameBytes*int64(header.StripeCount()))
}

// getLimit returns nil for a link without a meter.
func (m *meter) getLimit() *scheduler.LinkLimit {
	if m == nil {
		return nil
	}
	return &m.limit
}

// spendBytes reports whether the link can afford byteCount. After one refusal it affords nothing, because records arrive in order.
func (m *meter) spendBytes(byteCount int64) bool {
	if m == nil {
		return true
	}
	if byteCount > m.maxBytes-m.spentBytes {
		m.spentBytes = m.maxBytes
		return false
	}
	m.spentBytes += byteCount
	return true
}

// limitThirdPartyHints returns the first of records that the link carries.
func (m *meter) limitThirdPartyHints(records []*custody.Record) []*custody.Record {
	if m == nil {
		return records
	}
	remainingBytes := thirdPartyShare*float64(m.maxBytes) - float64(m.spentBytes)
	for index, record := range records {
		if remainingBytes -= float64(frameBytes + record.SizeBytes()); remainingBytes < 0 {
			return records[:index]
		}
	}
	return records
}
