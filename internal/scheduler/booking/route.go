package booking

// routeAges are the ages, in units of Costs.ScaleHours, for which routes are optimized. Older bytes
// pay more to arrive earlier.
var routeAges = [...]float32{0, 0.5, 1.2, 3}

// Routes has a node's cheapest route for each of routeAges.
type Routes [len(routeAges)]Route

// Route is a path from a node to the base.
type Route struct {
	ArrivalHours float32
	// Cost is the cost of the latency, plus price.
	Cost float32
	// Reliability is that of the riskiest hop. A product would make the first hops of a long chain worthless,
	// although each holder gets more chances.
	Reliability float32
	// price is the sum over the path's resources and hops.
	price float32
}

// newRoutes returns routes that arrive at arrivalHours without a price.
func (c *Costs) newRoutes(arrivalHours float32) (routes Routes) {
	for i, age := range routeAges {
		routes[i] = Route{ArrivalHours: arrivalHours, Cost: c.ComputeCost(Urgency{age * c.ScaleHours, 1}, arrivalHours), Reliability: 1}
	}
	return routes
}

// ChooseRoute returns the cheapest of routes for bytes with urgency u, with its cost for them.
func (c *Costs) ChooseRoute(u Urgency, routes *Routes) Route {
	best := routes[0]
	best.Cost = c.ComputeCost(u, best.ArrivalHours) + best.price
	for i := 1; i < len(routes); i++ {
		if r := routes[i]; r.ArrivalHours != routes[i-1].ArrivalHours {
			if r.Cost = c.ComputeCost(u, r.ArrivalHours) + r.price; r.Cost < best.Cost {
				best = r
			}
		}
	}
	return best
}

// FindRoutes sets prompt to the cheapest routes of each node, and delayed to those that begin at
// delayHours or later. It follows [Network.ComputePrices].
func (n *Network) FindRoutes(costs *Costs, delayHours float32, prompt, delayed []Routes) {
	none := costs.newRoutes(Never)
	for node := range prompt {
		prompt[node] = none
	}
	index := len(n.arcs) - 1
	for ; index > noArc && n.arcs[index].hours >= delayHours; index-- {
		n.relaxArc(costs, &n.arcs[index], prompt)
	}
	copy(delayed, prompt)
	for ; index > noArc; index-- {
		n.relaxArc(costs, &n.arcs[index], prompt)
	}
	prompt[n.base] = costs.newRoutes(0)
}

// relaxArc gives the sender of a each route of the receiver that is cheaper than its own.
func (n *Network) relaxArc(costs *Costs, a *arc, routes []Routes) {
	var onward *Routes
	switch a.afterCross {
	case noArc:
		return
	case atBase:
		arrival := costs.newRoutes(a.hours)
		onward = &arrival
	default:
		onward = &routes[n.arcs[a.afterCross].sender]
	}
	price, own := costs.HopPrice+n.resources[a.link].price+n.resources[a.disk].price, &routes[a.sender]
	for i := range own {
		if r := &onward[i]; r.Cost+price < own[i].Cost {
			own[i] = Route{ArrivalHours: r.ArrivalHours, Cost: r.Cost + price, Reliability: min(r.Reliability, 1-a.risk), price: r.price + price}
		}
	}
}
