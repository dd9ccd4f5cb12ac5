package rules

import (
	"fmt"
	"slices"
	"strings"
)

// An Exemption names a situation in which a rule need not hold. The empty one means that it must.
// docs/testing.md gives the limit behind each.
type Exemption string

// The exemptions for lost and damaged data.
const (
	exemptionFlippedByte     Exemption = "flipped-byte"
	exemptionDamagedHolder   Exemption = "damaged-holder"
	exemptionUnnamedID       Exemption = "unnamed-id"
	exemptionUnorderedStores Exemption = "unordered-stores"
	exemptionLostRequest     Exemption = "lost-request"
	exemptionUnknownRequest  Exemption = "unknown-request"
	exemptionLostPush        Exemption = "lost-push"
	exemptionDamagedPush     Exemption = "damaged-push"
	exemptionLostUnprotected Exemption = "lost-unprotected"
	exemptionLostPredecessor Exemption = "lost-predecessor"
	exemptionAbandonedParts  Exemption = "abandoned-parts"
)

// The exemptions for a restored base.
const (
	exemptionForgottenHook     Exemption = "forgotten-hook"
	exemptionForgottenID       Exemption = "forgotten-id"
	exemptionForgottenRepeat   Exemption = "forgotten-repeat"
	exemptionForgottenOccupant Exemption = "forgotten-occupant"
	exemptionUnackedVersion    Exemption = "unacked-version"
	exemptionAmbiguousRevert   Exemption = "ambiguous-revert"
	exemptionUnconfirmed       Exemption = "unconfirmed"
	exemptionExpiredSuccessor  Exemption = "expired-successor"
	exemptionExportQuota       Exemption = "export-quota"
)

// ExemptionForgottenVersion lets the uplink keep a version that both ends have forgotten, after the revert of a watched file.
const ExemptionForgottenVersion Exemption = "forgotten-version"

// The exemptions for a delta or an inquiry that the base cannot use.
const (
	exemptionOutdatedInquiry  Exemption = "outdated-inquiry"
	exemptionLostBasis        Exemption = "lost-basis"
	exemptionReplacedDelta    Exemption = "replaced-delta"
	exemptionReplacementQuota Exemption = "replacement-quota"
)

// exemptionReplacedBundle lets a station free the pieces of a bundle whose pending members travel in later ones, or alone.
const exemptionReplacedBundle Exemption = "replaced-bundle"

// exemptionUnfinishedRepeat lets a finished version repeat the bytes of an unfinished one.
const exemptionUnfinishedRepeat Exemption = "unfinished-repeat"

var allExemptions = []Exemption{
	exemptionFlippedByte, exemptionDamagedHolder, exemptionUnnamedID, exemptionUnorderedStores, exemptionLostRequest, exemptionUnknownRequest,
	exemptionLostPush, exemptionDamagedPush, exemptionLostUnprotected, exemptionLostPredecessor, exemptionAbandonedParts, exemptionUnfinishedRepeat,
	exemptionForgottenHook, exemptionForgottenID, exemptionForgottenRepeat, exemptionForgottenOccupant, ExemptionForgottenVersion,
	exemptionUnackedVersion, exemptionAmbiguousRevert, exemptionUnconfirmed, exemptionExpiredSuccessor, exemptionExportQuota,
	exemptionOutdatedInquiry, exemptionLostBasis, exemptionReplacedDelta, exemptionReplacementQuota, exemptionReplacedBundle,
}

// grantIf returns e if isGranted, and otherwise no exemption.
func (e Exemption) grantIf(isGranted bool) Exemption {
	if isGranted {
		return e
	}
	return ""
}

// Exemptions is a comma-separated list that implements [flag.Value].
type Exemptions []Exemption

func (e *Exemptions) String() string { return fmt.Sprint(*e) }

func (e *Exemptions) Set(list string) error {
	for name := range strings.SplitSeq(list, ",") {
		if !slices.Contains(allExemptions, Exemption(name)) {
			return fmt.Errorf("unknown exemption %q: expected one of %v", name, allExemptions)
		}
		*e = append(*e, Exemption(name))
	}
	return nil
}

func formatExemptionCount(e Exemption) string { return "exemption used: " + string(e) }

// ListUsedExemptions returns the exemptions without which a rule would have failed.
func (c Counts) ListUsedExemptions() []Exemption {
	return slices.DeleteFunc(slices.Clone(allExemptions), func(e Exemption) bool { return c[formatExemptionCount(e)] == 0 })
}

// checkRuleUnless is checkRule, except that a case with an exemption is only counted as such.
func (v *Verdict) checkRuleUnless(exemption Exemption, rule Rule, isMet bool, format string, arguments ...any) {
	switch {
	case exemption == "":
		v.checkRule(rule, isMet, format, arguments...)
	case slices.Contains(v.deniedExemptions, exemption):
		v.checkRule(rule, isMet, "without %s: "+format, append([]any{exemption}, arguments...)...)
	case !isMet:
		v.Counts[formatExemptionCount(exemption)]++
	}
}
