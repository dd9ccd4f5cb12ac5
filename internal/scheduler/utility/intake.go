package utility

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler/forecast"
)

// intake describes the unsettled files of one run of a station.
type intake struct {
	station                     fleet.NodeID
	epoch                       fleet.Epoch
	firstSequence, lastSequence uint32
	firstTime, lastTime         fleet.Time
	fileBytes                   forecast.Mean
}

// addIntake includes files of a chunk. The chunks of a run arrive in ascending order.
func (s *snapshot) addIntake(chunk custody.Chunk, offsets offsetSet, outlines *[custody.ChunkSize]custody.Outline) {
	position := slices.IndexFunc(s.intakes, func(i intake) bool { return i.station == chunk.Station && i.epoch == chunk.Epoch })
	for offset := range offsets.All() {
		sequence, outline := chunk.FileID(offset).Sequence, outlines[offset]
		if position < 0 {
			position = len(s.intakes)
			s.intakes = append(s.intakes, intake{station: chunk.Station, epoch: chunk.Epoch, firstSequence: sequence, firstTime: outline.AcceptedAt()})
		}
		i := &s.intakes[position]
		i.lastSequence, i.lastTime = sequence, outline.AcceptedAt()
		i.fileBytes.Add(outline.SizeBytes(), 1)
	}
}

// getBytesPerHour counts sequence numbers, which include the files that are already settled.
func (i *intake) getBytesPerHour(now fleet.Time, isCurrent bool) float32 {
	const minSpanHours = 12
	if !isCurrent {
		now = i.lastTime
	}
	return i.fileBytes.Get(0) * float32(i.lastSequence-i.firstSequence) / max(float32(now-i.firstTime)/secondsPerHour, minSpanHours)
}

// isLatest reports whether no other run of the station has newer files.
func (i *intake) isLatest(intakes []intake) bool {
	return !slices.ContainsFunc(intakes, func(other intake) bool { return other.station == i.station && other.lastTime > i.lastTime })
}

// forecastCohorts returns the files that the stations have accepted unknown to this node, and those of
// the next two time scales. They leave the rest of the horizon for their delivery.
func (m *market) forecastCohorts(intakes []intake) (cohorts []cohort) {
	const stepCount = 24
	for _, i := range intakes {
		station, isKnown := m.model.FindNode(i.station)
		if !isKnown || !i.isLatest(intakes) {
			continue
		}
		var startHours float32
		if station != m.self {
			startHours = max(min(convertToHours(i.lastTime-m.contact.Now()), 0), -m.getHorizonHours())
		}
		stepHours := (2*m.scaleHours - startHours) / stepCount
		c := cohort{priority: manifest.PriorityNormal, members: []member{{node: station, count: 1}}, missingCount: 1}
		c.missingBytes = stepHours * i.getBytesPerHour(m.contact.Now(), station == m.self)
		for step := 0; step < stepCount && c.missingBytes > 0; step++ {
			c.ageHours = -startHours - (float32(step)+0.5)*stepHours
			cohorts = append(cohorts, c)
		}
	}
	return cohorts
}

// measureQueueHours returns how many hours of this station's intake are on no relay that may go to the base.
func (m *market) measureQueueHours(s *snapshot) float32 {
	var queuedBytes, bytesPerHour float32
	for i := range s.cohorts {
		c := &s.cohorts[i]
		if !slices.ContainsFunc(c.members, func(holder member) bool {
			return m.model.Nodes[holder.node].MayMeetBase()
		}) && c.priority != manifest.PriorityBulk {
			queuedBytes += c.missingBytes
		}
	}
	for _, i := range s.intakes {
		if i.station == m.model.Nodes[m.self].ID {
			bytesPerHour = max(bytesPerHour, i.getBytesPerHour(m.contact.Now(), true))
		}
	}
	return queuedBytes / max(bytesPerHour, 1)
}
