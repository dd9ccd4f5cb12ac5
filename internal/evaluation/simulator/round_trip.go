package simulator

import "courier/internal/fleet"

// roundTrip follows the news of one station to the base and back, by the fastest contacts. A file that is
// still undelivered when that news returns has waited for as long as an ack takes.
type roundTrip struct {
	station *node
	// outboundSeconds has, for each node, the latest time at the station that it has heard of. inboundSeconds
	// has the latest that it has heard of by way of the base.
	outboundSeconds, inboundSeconds map[*node]float64
	// files are those whose round trip has not ended, oldest first.
	files []*file
}

func (sim *simulation) listRoundTrips() (trips []*roundTrip) {
	tripByStation := map[int]*roundTrip{}
	for i := range sim.files {
		f := &sim.files[i]
		if tripByStation[f.Station] == nil {
			tripByStation[f.Station] = &roundTrip{sim.nodes[f.Station], map[*node]float64{}, map[*node]float64{}, nil}
			trips = append(trips, tripByStation[f.Station])
		}
		tripByStation[f.Station].files = append(tripByStation[f.Station].files, f)
	}
	return trips
}

// recordContact exchanges the news of a and b. It returns the bytes of the undelivered files whose round
// trip that ends.
func (r *roundTrip) recordContact(a, b *node, nowSeconds float64) (waitingBytes int64) {
	r.outboundSeconds[r.station] = nowSeconds
	outbound, inbound := max(r.outboundSeconds[a], r.outboundSeconds[b]), max(r.inboundSeconds[a], r.inboundSeconds[b])
	if a.role == fleet.RoleBase || b.role == fleet.RoleBase {
		inbound = outbound
	}
	for _, n := range [...]*node{a, b} {
		r.outboundSeconds[n], r.inboundSeconds[n] = outbound, inbound
	}
	for ; len(r.files) > 0 && r.files[0].TimeSeconds < r.inboundSeconds[r.station]; r.files = r.files[1:] {
		if !r.files[0].isDelivered() {
			waitingBytes += r.files[0].SizeBytes
		}
	}
	return waitingBytes
}
