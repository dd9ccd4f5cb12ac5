package station

import (
	"fmt"

	"courier/internal/node"
	"courier/internal/station/store"
)

// recodingSupport says whether the base decodes recoded JPEG files.
type recodingSupport int

const (
	recodingUnknown recodingSupport = iota
	recodingUnsupported
	recodingSupported
)

// getRecodingSupport reads the release in the base's health report, which relays of every release carry.
// A base that is rolled back replaces that report. Release 0.3.0 added the decoder.
func getRecodingSupport(state *node.State) recodingSupport {
	health := state.Ledger.GetHealth(state.Scheduler.BaseID())
	if health == nil {
		return recodingUnknown
	}
	var major, minor int
	switch _, err := fmt.Sscanf(health.SoftwareVersion, "%d.%d", &major, &minor); {
	case err != nil:
		return recodingUnknown
	case major == 0 && minor < 3:
		return recodingUnsupported
	}
	return recodingSupported
}

func (s *Service) getRecodingConditions() (conditions store.RecodingConditions) {
	s.Node.WithState(func(state *node.State) {
		support := getRecodingSupport(state)
		conditions.IsBaseCapable, conditions.IsBaseOutdated = support == recodingSupported, support == recodingUnsupported
		conditions.IsConnected = state.Scheduler.HasContacts()
	})
	return conditions
}
