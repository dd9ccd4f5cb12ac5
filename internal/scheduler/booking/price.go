package booking

import "slices"

// ComputePrices differentiates the total cost of all bookings with respect to each capacity.
//
// One more byte of a resource would let the load that filled it move one byte there from its last
// path. That frees the resources of the last path and takes the others on this one. All of those filled
// up later, if at all, so one pass in reverse order yields every price. A price thus includes the
// delay of the whole queue behind a contact.
func (n *Network) ComputePrices(costs *Costs) {
	for i, load := range slices.Backward(n.loads) {
		var pathStart int32
		if i > 0 {
			pathStart = n.loads[i-1].pathEnd
		}
		lastCost := min(n.computePathCost(costs, load.urgency, n.paths[load.pathEnd-1]), costs.ComputeCost(load.urgency, Never))
		for _, path := range slices.Backward(n.paths[pathStart : load.pathEnd-1]) {
			if path.filled != Unlimited {
				n.resources[path.filled].price = max(lastCost-n.computePathCost(costs, load.urgency, path), 0)
			}
		}
	}
}

func (n *Network) computePathCost(costs *Costs, u Urgency, path bookedPath) float32 {
	hopCount := (path.end - path.start) / 2 // each hop has a link and a disk
	cost := costs.ComputeCost(u, path.arrivalHours) + costs.HopPrice*float32(hopCount)
	for _, r := range n.pathResources[path.start:path.end] {
		cost += n.resources[r].price
	}
	return cost
}

// GetPrice returns the price of a byte of a resource.
func (n *Network) GetPrice(r Resource) float32 { return n.resources[r].price }
