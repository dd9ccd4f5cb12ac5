package statuspage

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/format/display"
)

// timelineWidth is the width of the SVG view box of a member's contacts.
const timelineWidth = 300

// dashboard is the data of dashboard.html.
type dashboard struct {
	api.Status
	// Files is nil on a relay, which knows neither paths nor deliveries.
	Files                        *fileSummary
	Charts                       []chart
	RelayCount, ActiveRelayCount int
	// Timelines holds SVG path data by member name and by the role of the other node.
	Timelines map[string]map[string]string
}

// ListNewestPushes returns the push history in descending order.
func (d dashboard) ListNewestPushes() []api.Push {
	pushes := slices.Clone(d.PushHistory)
	slices.Reverse(pushes)
	return pushes
}

func (h *handler) renderDashboard(request *http.Request, output io.Writer, status api.Status) error {
	ctx, page := request.Context(), dashboard{Status: status}
	for _, member := range status.Fleet {
		if member.Role == "relay" {
			page.RelayCount++
			if member.State == api.MemberActive {
				page.ActiveRelayCount++
			}
		}
	}
	var visits []api.Visit
	earliest := status.Time.Unix()
	err := h.source.ListVisits(ctx, func(visit api.Visit) error {
		if status.Time.Sub(visit.StartedAt) < maxWindow {
			visits, earliest = append(visits, visit), min(earliest, visit.StartedAt.Unix())
		}
		return nil
	})
	if err != nil {
		return err
	}
	if status.Role != "relay" {
		page.Files = h.files.getSummary(ctx, h.source, status)
		for _, span := range page.Files.spans {
			earliest = min(earliest, span.acceptedAt)
		}
	}
	axis := newTimeAxis(earliest, status.Time.Unix())
	visits = slices.DeleteFunc(visits, func(visit api.Visit) bool { return !axis.containsTime(visit.StartedAt.Unix()) })
	if page.Files != nil {
		page.Charts = []chart{newBacklogChart(axis, page.Files.spans), newLatencyChart(axis, page.Files.spans, status.Role)}
	}
	page.Charts, page.Timelines = append(page.Charts, newContactChart(axis, visits)), drawTimelines(axis, visits)
	return h.templates.ExecuteTemplate(output, "dashboard.html", page)
}

func newBacklogChart(axis timeAxis, spans []fileSpan) chart {
	values := make([]float64, axis.bucketCount)
	for _, span := range spans {
		values[axis.findBucket(span.acceptedAt)] += float64(span.sizeBytes)
		if span.deliveredAt != 0 {
			values[axis.findBucket(max(span.deliveredAt, span.acceptedAt))] -= float64(span.sizeBytes)
		}
	}
	for index := 1; index < len(values); index++ {
		values[index] += values[index-1]
	}
	return newChart("Backlog", "at the end of each "+formatBucket(axis), axis, display.ByteUnits,
		series{Name: "accepted, not yet delivered", Class: "primary", values: values})
}

func newLatencyChart(axis timeAxis, spans []fileSpan, role string) chart {
	latenciesByBucket := make([][]float64, axis.bucketCount)
	for _, span := range spans {
		if span.deliveredAt != 0 && axis.containsTime(span.deliveredAt) {
			bucket := axis.findBucket(span.deliveredAt)
			latenciesByBucket[bucket] = append(latenciesByBucket[bucket], float64(max(span.deliveredAt-span.acceptedAt, 1)))
		}
	}
	medians, tails := make([]float64, axis.bucketCount), make([]float64, axis.bucketCount)
	for bucket, latencies := range latenciesByBucket {
		if len(latencies) > 0 {
			slices.Sort(latencies)
			medians[bucket] = latencies[(len(latencies)-1)/2]
			tails[bucket] = latencies[int(math.Ceil(0.99*float64(len(latencies))))-1]
		}
	}
	caption := "from acceptance to delivery"
	if role == "station" {
		caption = "from acceptance to ack"
	}
	return newChart("Latency", caption, axis, display.SecondUnits,
		series{Name: "99th percentile", Class: "secondary", values: tails}, series{Name: "median", Class: "primary", values: medians})
}

func newContactChart(axis timeAxis, visits []api.Visit) chart {
	// Each series includes the later ones, which stacks the bars.
	stack := []series{{Name: "between relays", Class: "relay"}, {Name: "at a station", Class: "station"}, {Name: "at the base", Class: "base"}}
	for index := range stack {
		stack[index].values = make([]float64, axis.bucketCount)
	}
	for _, visit := range visits {
		weight := 1.0
		if visit.PeerRole == "relay" {
			weight = 0.5 // Both relays record it.
		}
		depth := slices.IndexFunc(stack, func(s series) bool { return s.Class == visit.PeerRole })
		for _, s := range stack[:depth+1] {
			s.values[axis.findBucket(visit.StartedAt.Unix())] += weight
		}
	}
	return newChart("Contacts", "in the fleet, per "+formatBucket(axis), axis, display.CountUnits, stack...)
}

func formatBucket(axis timeAxis) string {
	return display.FormatDuration(time.Duration(axis.bucketSeconds) * time.Second)
}

func drawTimelines(axis timeAxis, visits []api.Visit) map[string]map[string]string {
	type tick struct {
		member, role string
		x            int64
	}
	timelines, isDrawn := map[string]map[string]string{}, map[tick]bool{}
	for _, visit := range visits {
		x := (visit.StartedAt.Unix() - axis.start) * timelineWidth / axis.getSeconds()
		for _, member := range []string{visit.Relay, visit.Peer} {
			if timelines[member] == nil {
				timelines[member] = map[string]string{}
			}
			if key := (tick{member, visit.PeerRole, x}); !isDrawn[key] {
				isDrawn[key] = true
				timelines[member][visit.PeerRole] += fmt.Sprintf("M%d 0v16", x)
			}
		}
	}
	return timelines
}
