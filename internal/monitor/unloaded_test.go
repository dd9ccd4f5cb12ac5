package monitor

import (
	"testing"
	"time"

	"courier/internal/api"
)

func TestDepartureIsUnloadedOnlyIfNothingElseIsTransferring(t *testing.T) {
	base := api.Contact{Peer: "base", IsUnloaded: true, AckWaitSeconds: 120}
	for name, test := range map[string]struct {
		other    api.Contact
		expected api.Departure
	}{
		"the other contact is done": {api.Contact{Peer: "truck", Done: true}, api.Departure{
			State: api.DepartureTransferring, IsUnloaded: true, RemainingSeconds: 120,
			Message: "transferring with base: all is unloaded, waiting for the acks, about 2 min left",
		}},
		"it is not": {api.Contact{Peer: "truck"}, api.Departure{
			State: api.DepartureTransferring, RemainingSeconds: 60, Message: "transferring with base, truck, up to 60 s left",
		}},
	} {
		if departure := describeDeparture(api.Status{Contacts: []api.Contact{base, test.other}}, time.Minute); departure != test.expected {
			t.Errorf("%s: departure = %+v, expected %+v", name, departure, test.expected)
		}
	}
}
