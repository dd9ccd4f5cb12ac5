package simulator

import (
	"slices"

	"courier/internal/evaluation/scenario"
)

const (
	// dropoutOfferSeconds is the period after a dropout whose files are measured.
	dropoutOfferSeconds = 2 * scenario.Day
	// dropoutSilenceSeconds is the least time for which a relay that is part of a dropout has no contact.
	dropoutSilenceSeconds = 3 * scenario.Day
)

// Dropout measures the files that the simultaneous loss of several relays affects.
type Dropout struct {
	TimeSeconds float64 `json:"time_s"`
	RelayCount  int     `json:"relay_count"`
	// OfferedByteP99 is over the files offered in the following 48 hours.
	OfferedByteP99 scenario.Latency `json:"offered_byte_p99_s"`
	// HeldByteP99 is over the HeldFiles undelivered files of which the relays held pieces.
	HeldByteP99 scenario.Latency `json:"held_byte_p99_s"`
	HeldFiles   int              `json:"held_files"`

	relays []int
	isHeld map[*scenario.File]bool
}

// findDropout returns the time at which the most relays are destroyed, or nil if it is never more
// than one. As in the dropout preset, as many again are taken to be away: the dropout's relays are
// the last to have left a station among those that then fall silent.
func findDropout(s *scenario.Scenario) *Dropout {
	dropout := &Dropout{isHeld: map[*scenario.File]bool{}}
	destroyed := map[float64][]int{}
	for _, fault := range s.Faults {
		if fault.Kind == scenario.FaultDestroy && s.Nodes[fault.Node].Role == scenario.RoleRelay {
			destroyed[fault.TimeSeconds] = append(destroyed[fault.TimeSeconds], fault.Node)
			if relays := destroyed[fault.TimeSeconds]; len(relays) > len(dropout.relays) {
				dropout.TimeSeconds, dropout.relays = fault.TimeSeconds, relays
			}
		}
	}
	destroyedCount := len(dropout.relays)
	if destroyedCount < 2 {
		return nil
	}
	isActive := make([]bool, len(s.Nodes))
	for _, contact := range slices.Backward(s.Contacts) {
		station, relay := contact.NodeA, contact.NodeB
		if s.Nodes[station].Role != scenario.RoleStation {
			station, relay = relay, station
		}
		switch {
		case contact.StartSeconds >= dropout.TimeSeconds+dropoutSilenceSeconds:
		case contact.EndSeconds > dropout.TimeSeconds:
			isActive[station], isActive[relay] = true, true
		case s.Nodes[station].Role == scenario.RoleStation && s.Nodes[relay].Role == scenario.RoleRelay &&
			!isActive[relay] && !slices.Contains(dropout.relays, relay) && len(dropout.relays) < 2*destroyedCount:
			dropout.relays = append(dropout.relays, relay)
		}
	}
	dropout.RelayCount = len(dropout.relays)
	return dropout
}

func (d *Dropout) recordHeldFiles(sim *simulation) {
	for _, relay := range d.relays {
		for stored := range sim.nodes[relay].store.iterateFiles {
			for _, offered := range stored.file.listOffered() {
				if !offered.isDelivered() {
					d.isHeld[offered.File] = true
				}
			}
		}
	}
}

func (d *Dropout) measureLatencies(files []scenario.File, deliverySeconds []float64) {
	offered := scenario.NewDistribution(files, deliverySeconds, func(index int) bool {
		return files[index].TimeSeconds >= d.TimeSeconds && files[index].TimeSeconds < d.TimeSeconds+dropoutOfferSeconds
	})
	held := scenario.NewDistribution(files, deliverySeconds, func(index int) bool { return d.isHeld[&files[index]] })
	d.OfferedByteP99, d.HeldByteP99, d.HeldFiles = offered.ByteQuantile(0.99), held.ByteQuantile(0.99), held.Len()
}
