package placement

import (
	"cmp"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Order orders the files of a station by their acceptance. The function is [custody.Ledger.CompareRuns].
type Order func(station fleet.NodeID, a, b fleet.Epoch) int

// compareIDs returns 1 if a was accepted after b, -1 if before, and 0 if they are equal or their order is unknown.
func (o Order) compareIDs(a, b manifest.FileID) int {
	if a.Epoch == b.Epoch {
		return cmp.Compare(a.Sequence, b.Sequence)
	}
	return o(a.Station, a.Epoch, b.Epoch)
}

// HasLaterPosition reports whether the position of a is known to follow that of b.
func (o Order) HasLaterPosition(a, b *history.Entry) bool {
	return o.compareIDs(a.GetPosition(), b.GetPosition()) > 0
}

// IsNewer reports whether a is a later version or increment of a path than b. Version numbers depend on the clock
// once a station has lost its store, so they decide only where the IDs have no known order.
// A resend has the position of the file that it repeats, and follows other copies of that version.
func (o Order) IsNewer(a, b *history.Entry) bool {
	x, y := a.GetPosition(), b.GetPosition()
	isCopy := a.Path == b.Path && a.SHA256 == b.SHA256 && (x == y || a.ModTime.Equal(b.ModTime))
	if isCopy || !a.ID.IsFile() || !b.ID.IsFile() {
		x, y = a.ID, b.ID
	}
	switch {
	case isCorrectionOf(a, b) || isCorrectionOf(b, a):
		return isCorrectionOf(a, b)
	case x.Epoch != y.Epoch || x.IsFile() == y.IsFile():
		return x != y && cmp.Or(o.compareIDs(x, y), cmp.Compare(a.Version, b.Version)) > 0
	case y.IsFile():
		return followsVersion(a, b)
	default:
		return !followsVersion(b, a)
	}
}

// isCorrectionOf reports whether sent has superseded the file that a restored store has accepted again as watched.
func isCorrectionOf(sent, watched *history.Entry) bool {
	return watched.PredatesStore && sent.CorrectedDigest == manifest.ShortenDigest(watched.SHA256) && sent.CorrectedDigest != 0 && sent.Path == watched.Path
}

// followsVersion orders an increment and a version of one run, whose IDs come from two sequences. A version has
// at least the number of the increments before it. The base may have raised the number of a restored store's version,
// and only then does the station's clock decide.
func followsVersion(increment, version *history.Entry) bool {
	mayBeRaised := version.Version > max(increment.Version, restoredVersionGap)
	return increment.Version > version.Version || mayBeRaised && increment.AcceptedAt > version.AcceptedAt
}

// restoredVersionGap is half the offset that a restored store adds to its version numbers. No clock causes such a difference.
const restoredVersionGap = 1 << 49

// isFromLaterStore reports whether only a is from a restored store, and the station's clock also says that it follows b.
func isFromLaterStore(a, b *history.Entry) bool {
	return a.Version > b.Version+restoredVersionGap && a.AcceptedAt > b.AcceptedAt && !a.IsResend()
}
