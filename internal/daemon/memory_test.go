package daemon

import (
	"testing"

	"courier/internal/fleet"
)

func TestNeededMemoryGrowsWithoutAStep(t *testing.T) {
	const stepBytes = 1 << 20
	for liveBytes := uint64(0); liveBytes < 1<<30; liveBytes += stepBytes {
		neededBytes, nextBytes := selectGarbageLimit(fleet.RoleStation).computeNeededBytes(liveBytes), selectGarbageLimit(fleet.RoleStation).computeNeededBytes(liveBytes+stepBytes)
		if nextBytes <= neededBytes || nextBytes > neededBytes+2*stepBytes {
			t.Fatalf("a live heap of %d bytes needs %d, and 1 MiB more needs %d", liveBytes, neededBytes, nextBytes)
		}
	}
	if neededBytes := selectGarbageLimit(fleet.RoleStation).computeNeededBytes(160 << 20); neededBytes > stationMemoryBytes {
		t.Errorf("a live heap of 160 MiB needs %d bytes, expected at most %d", neededBytes, stationMemoryBytes)
	}
}
