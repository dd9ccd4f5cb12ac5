package station

import (
	"fmt"

	"courier/internal/node"
)

// baseSupport says whether the base reads a format.
type baseSupport int

const (
	baseUnknown baseSupport = iota
	baseUnsupported
	baseSupported
)

// getBaseSupport compares the release in the base's health report with 0.firstMinor. Relays of every release carry that
// report, and a base that is rolled back replaces it.
func getBaseSupport(state *node.State, firstMinor int) baseSupport {
	health := state.Ledger.GetHealth(state.Scheduler.BaseID())
	if health == nil {
		return baseUnknown
	}
	var major, minor int
	switch _, err := fmt.Sscanf(health.SoftwareVersion, "%d.%d", &major, &minor); {
	case err != nil:
		return baseUnknown
	case major == 0 && minor < firstMinor:
		return baseUnsupported
	}
	return baseSupported
}
