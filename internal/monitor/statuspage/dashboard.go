package statuspage

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/format/display"
)

const (
	// timelineWidth is the width of the SVG view box of a member's contacts.
	timelineWidth = 300
	// The dashboard lists this many stations and nodes.
	dashboardStationCount, dashboardNodeCount = 12, 20
)

// overview is the part of the dashboard whose cost grows with the files and the contacts.
type overview struct {
	// Files is nil on a relay, which knows neither paths nor deliveries.
	Files  *fileSummary
	Charts []chart
	axis   timeAxis
	visits []api.Visit
	err    error
}

// dashboard is the data of dashboard.html.
type dashboard struct {
	api.Status
	// overview is empty while it is being computed.
	overview
	RelayCount, ActiveRelayCount int
	// Stations is nil except at the base.
	Stations, Nodes *memberList
}

// CountUndelivered returns the pending files, whether or not the base has their names.
func (d dashboard) CountUndelivered() int {
	if d.Files == nil {
		return d.PendingFiles + d.UnnamedFiles
	}
	return d.Files.InTransitCount + d.UnnamedFiles
}

// SumUndeliveredBytes returns their size.
func (d dashboard) SumUndeliveredBytes() int64 {
	if d.Files == nil {
		return d.PendingBytes + d.UnnamedBytes
	}
	return d.Files.InTransitBytes + d.UnnamedBytes
}

// ListNewestPushes returns the push history in descending order.
func (d dashboard) ListNewestPushes() []api.Push {
	pushes := slices.Clone(d.PushHistory)
	slices.Reverse(pushes)
	return pushes
}

func (h *Handler) renderDashboard(request *http.Request, output io.Writer, status api.Status) error {
	ctx, page := request.Context(), dashboard{Status: status}
	for _, member := range status.Fleet {
		if member.Role == "relay" {
			page.RelayCount++
			if member.State == api.MemberActive {
				page.ActiveRelayCount++
			}
		}
	}
	var group sync.WaitGroup
	if status.Role == "base" {
		group.Go(func() { page.Stations = h.listStations(ctx, &status, nil, dashboardStationCount) })
	}
	latest := h.overview.getValue(ctx, &h.tasks, &status, func(ctx context.Context) *overview { return h.computeOverview(ctx, status) })
	group.Wait()
	page.Nodes = newMemberList(&status, "fleet", "", nil)
	if page.Nodes.selectPage(dashboardNodeCount); latest != nil {
		if page.overview = *latest; latest.err != nil {
			return latest.err
		}
		page.Nodes.addTimelines(latest.axis, latest.visits)
	}
	return h.templates.ExecuteTemplate(output, "dashboard.html", page)
}

// listRecentVisits also returns the Unix time of the first, or else of now.
func (h *Handler) listRecentVisits(ctx context.Context, now time.Time) (visits []api.Visit, earliest int64, err error) {
	earliest = now.Unix()
	err = h.source.ListVisits(ctx, func(visit api.Visit) error {
		if now.Sub(visit.StartedAt) < maxWindow {
			visits, earliest = append(visits, visit), min(earliest, visit.StartedAt.Unix())
		}
		return nil
	})
	return visits, earliest, err
}

func (h *Handler) computeOverview(ctx context.Context, status api.Status) *overview {
	visits, earliest, err := h.listRecentVisits(ctx, status.Time)
	o := &overview{err: err}
	if status.Role != "relay" {
		o.Files = summarizeFiles(ctx, h.source, status)
		for _, span := range o.Files.spans {
			earliest = min(earliest, span.acceptedAt)
		}
	}
	o.axis = newTimeAxis(earliest, status.Time.Unix())
	o.visits = slices.DeleteFunc(visits, func(visit api.Visit) bool { return !o.axis.containsTime(visit.StartedAt.Unix()) })
	if o.Files != nil {
		o.Charts = []chart{newBacklogChart(o.axis, o.Files.spans), newLatencyChart(o.axis, o.Files.spans, status.Role)}
		o.Charts[0].markUnreported(o.axis, status)
		o.Files.spans = nil
	}
	o.Charts = append(o.Charts, newContactChart(o.axis, o.visits))
	return o
}

// markUnreported shades the time since the oldest report of an active station, in which the base knows only a part of the backlog.
func (c *chart) markUnreported(axis timeAxis, status api.Status) {
	if status.UnnamedFiles > 0 {
		c.Series[0].Name = "named, not yet delivered"
	}
	since := status.Time
	for _, member := range status.Fleet {
		if member.Role == "station" && member.State == api.MemberActive && !member.ReportedAt.IsZero() && member.ReportedAt.Before(since) {
			since = member.ReportedAt
		}
	}
	if status.DescribeNews() != "" && since.Before(status.Time) {
		x := plotLeft + plotWidth*float64(max(since.Unix()-axis.start, 0))/float64(axis.getSeconds())
		shade := series{Name: "not all reported yet", Class: "unreported", Path: fmt.Sprintf("M%.1f %gv-%gH%gV%gz", x, plotBottom, plotHeight, plotLeft+plotWidth, plotBottom)}
		c.Series = append(c.Series, shade)
	}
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
	type observation struct {
		seconds   float64
		fileCount int
	}
	byBucket, counts := make([][]observation, axis.bucketCount), make([]int, axis.bucketCount)
	for _, span := range spans {
		if span.deliveredAt != 0 && axis.containsTime(span.deliveredAt) {
			bucket := axis.findBucket(span.deliveredAt)
			byBucket[bucket] = append(byBucket[bucket], observation{float64(max(span.deliveredAt-span.acceptedAt, 1)), 1 + span.otherCount})
			counts[bucket] += 1 + span.otherCount
		}
	}
	medians, tails := make([]float64, axis.bucketCount), make([]float64, axis.bucketCount)
	for bucket, observations := range byBucket {
		slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.seconds, b.seconds) })
		fasterCount := 0
		for _, o := range observations {
			if 2*fasterCount < counts[bucket] {
				medians[bucket] = o.seconds
			}
			if 100*fasterCount < 99*counts[bucket] {
				tails[bucket] = o.seconds
			}
			fasterCount += o.fileCount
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
