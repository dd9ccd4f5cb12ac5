package report

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
)

// Limit is the least time that one resource needs for the files that were delivered.
type Limit struct {
	Resource string  `json:"resource"`
	Seconds  float64 `json:"seconds"`
	Method   string  `json:"method"`
}

// load is the content that a node or a machine has accepted or delivered, and its payload.
type load struct{ contentBytes, payloadBytes float64 }

func (b *builder) computeLimits() {
	limits := map[string]Limit{}
	raiseLimit := func(resource string, seconds float64, format string, arguments ...any) {
		if seconds > limits[resource].Seconds {
			limits[resource] = Limit{resource, seconds, fmt.Sprintf(format, arguments...)}
		}
	}
	nodeLoads, baseIndex, lastOfferSeconds := make([]load, len(b.Scenario.Nodes)), b.Scenario.BaseIndex(), 0.0
	for index, file := range b.Scenario.Files {
		if isFinite(b.delivered[index]) {
			lastOfferSeconds = max(lastOfferSeconds, file.TimeSeconds)
			for _, nodeIndex := range []int{file.Station, baseIndex} {
				nodeLoads[nodeIndex].contentBytes += float64(file.SizeBytes)
				nodeLoads[nodeIndex].payloadBytes += float64(file.SizeBytes) / b.table.CompressionRatio
			}
		}
	}
	raiseLimit("schedule", lastOfferSeconds/b.Plan.Speed, "the offer time of the last delivered file")

	contacts := make([][]scenario.Contact, len(nodeLoads))
	for _, contact := range b.Scenario.ListUsableContacts() {
		for _, nodeIndex := range contact.Pair() {
			contacts[nodeIndex] = append(contacts[nodeIndex], contact)
		}
	}
	hashedBytes, diskBytes := make([]float64, len(b.Parts)), make([]float64, len(b.Parts))
	for index, own := range nodeLoads {
		raiseLimit("links", b.findTransferSeconds(contacts[index], own.payloadBytes)/b.Plan.Speed,
			"the contacts of %s carry its %s of payload once", b.Scenario.Nodes[index].Name, display.FormatBytes(int64(own.payloadBytes)))
		machineIndex, storedBytes := b.Slots[index].MachineIndex, own.payloadBytes
		if index == baseIndex {
			storedBytes = own.contentBytes
		}
		hashedBytes[machineIndex] += own.contentBytes
		diskBytes[machineIndex] += 2 * storedBytes
	}
	for index, machine := range b.table.Machines {
		if rate := machine.HashBytesPerSecond * float64(machine.CoreCount); rate > 0 {
			raiseLimit("CPU", hashedBytes[index]/rate, "machine %d hashes %s once, on %s at a measured %s/s each", index,
				display.FormatBytes(int64(hashedBytes[index])), display.FormatCount(machine.CoreCount, "core"), display.FormatBytes(int64(machine.HashBytesPerSecond)))
		}
		if b.DiskBytesPerSecond > 0 {
			raiseLimit("disk", diskBytes[index]/b.DiskBytesPerSecond, "machine %d writes %s and reads it once, at %s/s", index,
				display.FormatBytes(int64(diskBytes[index]/2)), display.FormatBytes(int64(b.DiskBytesPerSecond)))
		}
	}
	for _, limit := range limits {
		b.table.Limits = append(b.table.Limits, limit)
	}
	slices.SortFunc(b.table.Limits, func(x, y Limit) int {
		return cmp.Or(cmp.Compare(y.Seconds, x.Seconds), cmp.Compare(x.Resource, y.Resource))
	})
}

// findTransferSeconds returns the last whole second of the scenario before contacts have had room for sizeBytes.
func (b *builder) findTransferSeconds(contacts []scenario.Contact, sizeBytes float64) float64 {
	return float64(sort.Search(int(b.Plan.EndSeconds), func(seconds int) bool {
		capacityBytes := 0.0
		for _, contact := range contacts {
			capacityBytes += max(0, min(contact.EndSeconds, float64(seconds+1))-contact.StartSeconds) * contact.BytesPerSecond()
		}
		return capacityBytes >= sizeBytes
	}))
}
