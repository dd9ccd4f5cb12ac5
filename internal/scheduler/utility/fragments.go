package utility

import (
	"slices"

	"courier/internal/format/piece"
	"courier/internal/scheduler/forecast"
)

// completionWeight is the share of a file's cost that remains until its last piece arrives. The rest falls
// with every piece, because later contacts then have less to send.
const completionWeight = 0.5

// fragment is the pieces of a file that have the same holders.
type fragment struct {
	indexes piece.IndexSet
	// risk is the probability that no holder has brought them to the base.
	risk forecast.Curve
}

// fragments divides the partial holdings of a file into disjoint sets, which it treats as independent.
type fragments struct {
	held []fragment
	// withPeer and countShares are the buffers of computeShortfall.
	withPeer    []fragment
	countShares []forecast.Curve
}

func (f *fragments) reset() { f.held = f.held[:0] }

func (f *fragments) addHolding(indexes piece.IndexSet, arrival *forecast.Curve) {
	f.held = addHolding(f.held, indexes, arrival)
}

// addHolding splits the fragments that indexes overlap, and lowers the risk of those within them.
func addHolding(list []fragment, indexes piece.IndexSet, arrival *forecast.Curve) []fragment {
	for i := range list {
		shared := list[i].indexes.Intersect(indexes)
		if shared.IsEmpty() {
			continue
		}
		if shared != list[i].indexes {
			list = append(list, fragment{list[i].indexes.Subtract(shared), list[i].risk})
			list[i].indexes = shared
		}
		for k, probability := range arrival {
			list[i].risk[k] *= 1 - probability
		}
		indexes = indexes.Subtract(shared)
	}
	if indexes.IsEmpty() {
		return list
	}
	added := fragment{indexes: indexes}
	for k, probability := range arrival {
		added.risk[k] = 1 - probability
	}
	return append(list, added)
}

// computeShortfall returns the expected share of a file's cost that the fragments and the peer's pieces leave,
// if the base lacks missingCount pieces.
func (f *fragments) computeShortfall(missingCount int, peerIndexes piece.IndexSet, peerArrival *forecast.Curve) forecast.Curve {
	if peerIndexes.Len() < missingCount {
		f.withPeer = addHolding(append(f.withPeer[:0], f.held...), peerIndexes, peerArrival)
		return f.sumShortfall(f.withPeer, missingCount)
	}
	shortfall := f.sumShortfall(f.held, missingCount)
	for k, probability := range peerArrival {
		shortfall[k] *= 1 - probability
	}
	return shortfall
}

func (f *fragments) sumShortfall(list []fragment, missingCount int) (shortfall forecast.Curve) {
	// shares[n] is the probability that exactly n pieces have arrived.
	shares := append(f.countShares[:0], forecast.Curve{1, 1, 1, 1, 1, 1, 1, 1})
	for i := range list {
		pieceCount, previousLength := list[i].indexes.Len(), len(shares)
		length := min(previousLength+pieceCount, missingCount)
		shares = slices.Grow(shares, length)[:length]
		clear(shares[previousLength:])
		for count := previousLength - 1; count >= 0; count-- {
			for k, risk := range &list[i].risk {
				if count+pieceCount < length {
					shares[count+pieceCount][k] += shares[count][k] * (1 - risk)
				}
				shares[count][k] *= risk
			}
		}
	}
	f.countShares = shares
	for count := range shares {
		cost := 1 - (1-completionWeight)*float32(count)/float32(missingCount)
		for k, share := range &shares[count] {
			shortfall[k] += share * cost
		}
	}
	return shortfall
}
