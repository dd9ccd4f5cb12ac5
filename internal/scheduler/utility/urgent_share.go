package utility

import "courier/internal/scheduler"

// takeSharedFile is takeFile with a limit on urgent files, so that a constant stream of them does not
// starve the others. The account is the node's, so it also works across short contacts.
func (p *planner) takeSharedFile() (*scheduler.File, float64) {
	excessBytes := &p.policy.excessUrgentBytes[p.contact.Peer().Role]
	if *excessBytes > min(float64(p.getContactBytes()), maxUrgentBurstBytes) {
		if f := p.takeDisplaced(); f != nil {
			*excessBytes = max(*excessBytes-urgentBytesRatio*float64(f.Outline().SizeBytes()), 0)
			return f, urgentRank // a lower rank would yield to the peer's urgent files
		}
	}
	f, rank := p.takeFile()
	if f != nil && rank >= urgentRank {
		*excessBytes += float64(f.Outline().SizeBytes())
	} else {
		*excessBytes = 0
	}
	return f, rank
}

// takeDisplaced returns the best file that is not urgent, or nil.
func (p *planner) takeDisplaced() *scheduler.File {
	for {
		if f := p.takeDemanded(&p.displacedFiles); f != nil {
			return f
		}
		if p.displacedLoads.Len() == 0 {
			return p.takeDemanded(&p.arrivals)
		}
		index, _ := p.displacedLoads.Pop()
		p.displacedFiles = p.valuation.loads[index].listFiles()
	}
}
