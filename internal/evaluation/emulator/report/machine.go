package report

import (
	"math"
	"slices"
	"sort"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/scenario"
)

// Machine is what one machine did.
type Machine struct {
	Index int `json:"index"`
	// Role is that of its base or, without one, of its stations or, without any, of its relays.
	Role               scenario.Role `json:"role"`
	NodeCount          int           `json:"node_count"`
	CoreCount          int           `json:"core_count"`
	HashBytesPerSecond float64       `json:"hash_bytes_per_s"`
	LinkBytes          int64         `json:"link_bytes"`
	ContactCount       int           `json:"contact_count"`
	UnfinishedContacts int           `json:"unfinished_contacts"`
	FaultCount         int           `json:"fault_count"`
	RestartCount       int           `json:"restart_count"`
	// LateStartSeconds is how long after the start the daemons were first ready.
	LateStartSeconds float64  `json:"late_start_s"`
	Lag              part.Lag `json:"lag"`
	// BehindSeconds is the time for which an action was overdue that began more than [MaxLagSeconds] late, and
	// FirstBehindSeconds is when the first one was due.
	BehindSeconds      float64 `json:"behind_s"`
	FirstBehindSeconds float64 `json:"first_behind_s,omitempty"`
	// Usage covers the time until the last delivery.
	Usage  part.Usage `json:"usage"`
	Shares Shares     `json:"shares"`
}

// MaxLagSeconds is the delay of a scheduled action above which its machine counts as behind.
const MaxLagSeconds = 1.0

// ShareNames names the elements of [Shares].
var ShareNames = [...]string{"computing", "emulator", "other CPU", "disk", "sending", "waiting for a peer", "waiting for work"}

// Shares divides a machine's time. In each sample, the first three are the shares of its cores that the daemons, the
// emulator and everything else used. The rest goes, in this order, to the time for which its disk was busy, to the airtime of
// its links, and to contacts that had work left at their cut. What remains is the wait for a contact or a file.
type Shares [len(ShareNames)]float64

// linkTime is the real time for which a machine's links were in use during one sample.
type linkTime struct{ airtimeSeconds, unfinishedSeconds float64 }

func (b *builder) measureMachines() {
	machines, linkTimes := make([]Machine, len(b.Parts)), make([][]linkTime, len(b.Parts))
	roles := []scenario.Role{"", scenario.RoleRelay, scenario.RoleStation, scenario.RoleBase}
	for index, node := range b.Scenario.Nodes {
		machine := &machines[b.Slots[index].MachineIndex]
		machine.NodeCount++
		machine.Role = roles[max(slices.Index(roles, machine.Role), slices.Index(roles, node.Role))]
	}
	for index, own := range b.Parts {
		if own != nil {
			linkTimes[index] = make([]linkTime, len(own.Samples))
		}
	}
	for _, event := range b.Events {
		if event.Fault != nil || event.Failure != nil {
			machines[b.getMachineIndex(event.Node)].FaultCount++
		}
		if event.Contact == nil {
			continue
		}
		for _, index := range slices.Compact([]int{b.getMachineIndex(event.Node), b.getMachineIndex(event.Contact.Peer)}) {
			machines[index].addContact(event.Contact)
			if own := b.Parts[index]; own != nil {
				b.spreadContact(event, own.Samples, linkTimes[index])
			}
		}
	}
	for index, own := range b.Parts {
		if machines[index].Index = index; own != nil {
			machines[index].measureSamples(own, linkTimes[index], b.table)
		}
	}
	b.table.Machines = machines
}

func (m *Machine) addContact(contact *audit.Contact) {
	m.LinkBytes += contact.LinkBytes
	m.ContactCount++
	if contact.IsUnfinished {
		m.UnfinishedContacts++
	}
}

// spreadContact adds a contact to the samples that it overlaps. Its airtime is taken to be spread evenly.
func (b *builder) spreadContact(event audit.Event, samples []part.Sample, times []linkTime) {
	start, end := event.Contact.StartSeconds/b.Plan.Speed, event.TimeSeconds/b.Plan.Speed
	index := sort.Search(len(samples), func(i int) bool { return samples[i].EndSeconds > start })
	for ; start < end && index < len(samples) && samples[index].StartSeconds < end; index++ {
		overlap := min(end, samples[index].EndSeconds) - max(start, samples[index].StartSeconds)
		times[index].airtimeSeconds += float64(event.Contact.AirtimeSeconds) / b.Plan.Speed * overlap / (end - start)
		if event.Contact.IsUnfinished {
			times[index].unfinishedSeconds += overlap
		}
	}
}

// measureLag takes each delay to have ended with its sample.
func (m *Machine) measureLag(samples []part.Sample) {
	behindSince := math.Inf(1)
	for _, sample := range slices.Backward(samples) {
		m.Lag = m.Lag.Merge(sample.Lag)
		delay := max(sample.Lag.LinkSeconds, sample.Lag.OfferSeconds, sample.Lag.FaultSeconds)
		if due := max(0, sample.EndSeconds-delay); delay > MaxLagSeconds && due < behindSince {
			m.BehindSeconds += min(behindSince, sample.EndSeconds) - due
			behindSince, m.FirstBehindSeconds = due, due
		}
	}
}

func (m *Machine) measureSamples(own *part.Part, times []linkTime, table *Table) {
	first := own.Launches[0]
	m.CoreCount, m.HashBytesPerSecond = first.CoreCount, first.HashBytesPerSecond
	m.RestartCount, m.LateStartSeconds = len(own.Launches)-1, max(0, first.ReadySeconds)
	m.measureLag(own.Samples)
	var totalSeconds float64
	for index, sample := range own.Samples {
		seconds := sample.EndSeconds - sample.StartSeconds
		if sample.StartSeconds < table.Seconds {
			m.Usage = m.Usage.Add(1, sample.Usage)
		}
		if sample.StartSeconds >= table.ShareSeconds {
			continue
		}
		cores := float64(m.CoreCount)
		demands := Shares{
			sample.DaemonCPUSeconds / cores, sample.EmulatorCPUSeconds / cores,
			(sample.MachineCPUSeconds - sample.DaemonCPUSeconds - sample.EmulatorCPUSeconds) / cores,
			sample.DiskBusySeconds, times[index].airtimeSeconds, times[index].unfinishedSeconds - times[index].airtimeSeconds, seconds,
		}
		totalSeconds += seconds
		for kind, demand := range demands {
			granted := min(max(demand, 0), seconds)
			m.Shares[kind] += granted
			seconds -= granted
		}
	}
	for kind := range m.Shares {
		m.Shares[kind] /= max(totalSeconds, 1e-9)
	}
}
