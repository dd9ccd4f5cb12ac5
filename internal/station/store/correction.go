package store

import (
	"cmp"
	"crypto/sha256"

	"courier/internal/format/manifest"
)

// describeCorrection returns [manifest.Secret.Correction] for an input with the hash digest. Release 0.4.0 would reject it.
func (s *Station) describeCorrection(a *acceptance, digest [sha256.Size]byte) (correction manifest.Correction) {
	switch conditions := s.members.bundling.Load(); {
	case conditions == nil || conditions.IsOnTrial || conditions.IsBaseIncapable:
	case a.ResendOf != manifest.FileID{}:
		correction = a.latest.Correction
	case a.PredatesStore && a.latest.CorrectedDigest == 0: // A watcher that knows the correction offers only a revert.
		correction.PredatesStore = true
	case a.MayCorrect && a.latest.Origin != "":
		corrected := a.latest.CorrectedDigest
		if a.latest.GetSourcePath() != a.SourcePath {
			corrected = cmp.Or(corrected, manifest.ShortenDigest(a.latest.SHA256))
		}
		if corrected != manifest.ShortenDigest(digest) {
			correction.CorrectedDigest = corrected
		}
	}
	return correction
}

// omitCorrection reports whether it has changed secret for a base that has turned out to run release 0.4.0.
func (s *Station) omitCorrection(secret *manifest.Secret) bool {
	if conditions := s.members.bundling.Load(); conditions == nil || !conditions.IsBaseIncapable || secret.Correction == (manifest.Correction{}) {
		return false
	}
	secret.Correction = manifest.Correction{}
	return true
}
