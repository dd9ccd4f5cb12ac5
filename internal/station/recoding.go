package station

import (
	"courier/internal/node"
	"courier/internal/station/store"
)

// firstRecodingRelease is the minor version from which a base decodes recoded JPEG files.
const firstRecodingRelease = 3

func (s *Service) getRecodingConditions() (conditions store.RecodingConditions) {
	s.Node.WithState(func(state *node.State) {
		support := getBaseSupport(state, firstRecodingRelease)
		conditions.IsBaseCapable, conditions.IsBaseOutdated = support == baseSupported, support == baseUnsupported
		conditions.IsConnected = state.Scheduler.HasContacts()
	})
	return conditions
}
