package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// A feature is a kind of workload, fault or fleet. Each trial has a random half of them, because a
// frequent fault hides the states that a fleet reaches only without it.
type feature string

// The fleet.
const (
	featureTwoStations    feature = "two-stations"
	featureSmallStation   feature = "small-station"
	featureSmallRelay     feature = "small-relay"
	featureSmallBase      feature = "small-base"
	featureUplink         feature = "uplink"
	featureMovingHook     feature = "moving-hook"
	featureGrowingHook    feature = "growing-hook" // the delivery hook also gets growing files
	featureConcurrentHook feature = "concurrent-hook"
	featureNoRoster       feature = "no-roster"    // as in a fleet that release 0.2.0 has enrolled
	featureSparseFiles    feature = "sparse-files" // the disks can punch holes
	// featureBaseGroup gives the base three to five members, with faults of their own. Only -enable selects it, and it needs the seeded runtime.
	featureBaseGroup feature = "base-group"
)

// The workload.
const (
	featureLargeFiles feature = "large-files"
	featureCopy       feature = "copy"
	featureRevert     feature = "revert"
	featureWatch      feature = "watch"
	featureGrowth     feature = "growth"
	featureDayFiles   feature = "day-files" // a growing file has no version for a day
	featureRewrite    feature = "rewrite"   // growing files are also edited, truncated, rotated and deleted
	featureEdits      feature = "edits"     // most versions are deltas that wait on relays
	featureRemoveWhen feature = "remove-when"
	featureRequest    feature = "request"
	featurePush       feature = "push"
	featureBundles    feature = "bundles" // most files are members, although the backlog is short
)

// The faults.
const (
	featureLinkFault    feature = "link-fault"
	featureCrash        feature = "crash"
	featureFullDisk     feature = "full-disk"
	featureBitRot       feature = "bit-rot"
	featureWrongClock   feature = "wrong-clock"
	featureHookFailure  feature = "hook-failure"
	featureBlackout     feature = "blackout"
	featureRelayLoss    feature = "relay-loss"
	featureStationLoss  feature = "station-loss"
	featureStationDeath feature = "station-death"
	featureBaseRestore  feature = "base-restore"
	featureBaseDiskLoss feature = "base-disk-loss"
	featureHookRemoval  feature = "hook-removal"
	featureNewRelay     feature = "new-relay" // a new computer with a new key replaces a relay
)

var allFeatures = []feature{
	featureTwoStations, featureSmallStation, featureSmallRelay, featureSmallBase, featureUplink, featureMovingHook,
	featureLargeFiles, featureCopy, featureRevert, featureWatch, featureGrowth, featureDayFiles, featureRewrite,
	featureRemoveWhen, featureRequest, featurePush,
	featureLinkFault, featureCrash, featureFullDisk, featureBitRot, featureWrongClock, featureBlackout, featureHookFailure,
	featureRelayLoss, featureStationLoss, featureStationDeath, featureBaseRestore,
	featureGrowingHook, featureBaseDiskLoss, featureHookRemoval, featureNewRelay, featureNoRoster, featureSparseFiles,
	featureEdits, featureBundles, featureConcurrentHook,
}

// drawFeatures returns the features that seed and the flags select.
func drawFeatures(t *testing.T, seed uint64) []feature {
	random, required, omitted := rand.New(rand.NewPCG(seed, 1)), parseFeatures(t, *enabled), parseFeatures(t, *disabled)
	var optional []feature
	if slices.Contains(required, featureBaseGroup) { // These faults are those of a single machine.
		optional, omitted = []feature{featureBaseGroup}, append(omitted, featureBaseRestore, featureBaseDiskLoss, featureHookRemoval)
	}
	return append(slices.DeleteFunc(slices.Clone(allFeatures), func(f feature) bool {
		return random.IntN(2) == 0 && !slices.Contains(required, f) || slices.Contains(omitted, f)
	}), optional...)
}

func parseFeatures(t *testing.T, list string) (features []feature) {
	for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		if !slices.Contains(allFeatures, feature(name)) && feature(name) != featureBaseGroup {
			t.Fatalf("unknown feature %q: expected one of %v", name, allFeatures)
		}
		features = append(features, feature(name))
	}
	return features
}

func (t *trial) hasFeature(f feature) bool { return slices.Contains(t.features, f) }
