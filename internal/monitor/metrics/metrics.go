// Package metrics exposes a node's [api.Status] to Prometheus.
package metrics

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"courier/internal/api"
)

// NewHandler returns a handler that calls getStatus once per scrape.
func NewHandler(getStatus func(context.Context) (api.Status, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		status, err := getStatus(request.Context())
		if err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(statusCollector(status), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, request)
	}
}

// statusCollector labels every metric with the node that it describes, so that the same rule
// applies to the scraped node and to the nodes whose health was carried to it.
type statusCollector api.Status

// Describe sends nothing, which makes this an unchecked collector.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (s statusCollector) Collect(output chan<- prometheus.Metric) {
	self := api.Member{
		Name: s.Name, Role: s.Role, Kind: s.Kind, Version: s.Version, State: api.MemberActive, LastSeenAt: s.Time, ReportedAt: s.Time,
		UsedBytes: s.UsedBytes, QuotaBytes: s.QuotaBytes, DamagedPieces: s.DamagedPieces, ClockSkewSeconds: s.ClockSkewSeconds,
		WarningCodes: api.ListWarningCodes(s.Warnings), Backlog: &s.Backlog,
	}
	if s.Role == "base" {
		writer{output, self, s.Time}.writeGroup(cmp.Or(s.Group, new(api.NewSingleGroup(s.Name, s.Version))))
	}
	if s.IsWithoutBase { // Zeros would look like resets of the counters.
		for _, code := range self.WarningCodes {
			writer{output, self, s.Time}.writeWarning(code)
		}
		return
	}
	for _, member := range append([]api.Member{self}, s.Fleet...) {
		writer{output, member, s.Time}.writeMember()
	}
	for _, instrument := range s.Instruments {
		writer{output, api.Member{Name: instrument.Station, Role: "station"}, s.Time}.writeAge("newest_file_age_seconds",
			"Time since a file appeared or changed in a watched directory.", instrument.NewestFileAt, "prefix", instrument.Prefix)
	}

	w := writer{output, self, s.Time}
	w.writeGauge("pieces", "Complete pieces in the store.", float64(s.PieceCount))
	if s.Upload != nil {
		w.writeGauge("upload_backlog_bytes", "Bytes that the uploader of the base has yet to send.", float64(s.Upload.BacklogBytes))
	}
	w.writeGauge("unarchived_files", "Delivered files that the delivery hook of the base has yet to archive.", float64(s.UnarchivedFiles))
	w.writeGauge("retained_bytes", "Content that a station keeps in case the base lacks it.", float64(s.RetainedBytes))
	w.writeGauge("open_contacts", "Open contacts.", float64(len(s.Contacts)))
	w.writeGauge("stalled_files", "Pending files without progress despite contacts.", float64(s.StalledFiles))
	for _, total := range s.Waiting {
		w.writeGauge("waiting_files", "Pending files by reason.", float64(total.FileCount), "reason", string(total.Reason))
		w.writeGauge("waiting_bytes", "Size of the pending files by reason.", float64(total.SizeBytes), "reason", string(total.Reason))
	}
	for _, link := range s.Links {
		if !link.IsPeerOwned {
			w.writeGauge("link_used_bytes", "Bytes of a metered link in the last 24 hours.", float64(link.UsedBytes), "address", link.Address)
			w.writeGauge("link_budget_bytes", "The link's max_bytes_per_day, or 0.", float64(link.MaxBytesPerDay), "address", link.Address)
		}
	}
	if s.MissingJournal != "" {
		w.writeGauge("missing_journal", "1 if the output disk is ext4 without a journal, and otherwise absent.", 1)
	}
	w.writeGauge("departure", "Always 1.", 1, "state", string(s.Departure.State), "reason", string(s.Departure.ReasonCode))
	w.writeCounter("delivered_files_total", "Files known to be delivered.", int64(s.DeliveredFiles))
	w.writeCounter("delivered_bytes_total", "Size of the delivered files.", s.DeliveredBytes)
	w.writeCounter("saved_bytes_total", "Size of the accepted or delivered files, minus the size of what travels for them.", s.SavedBytes)
	const trafficHelp = "Bytes on links since the daemon started."
	w.writeCounter("link_bytes_total", trafficHelp, s.Totals.SentPayloadBytes, "direction", "sent", "content", "payload")
	w.writeCounter("link_bytes_total", trafficHelp, s.Totals.SentControlBytes, "direction", "sent", "content", "control")
	w.writeCounter("link_bytes_total", trafficHelp, s.Totals.ReceivedPayloadBytes, "direction", "received", "content", "payload")
	w.writeCounter("link_bytes_total", trafficHelp, s.Totals.ReceivedControlBytes, "direction", "received", "content", "control")
}

// writer emits the metrics of one node.
type writer struct {
	output chan<- prometheus.Metric
	member api.Member
	now    time.Time
}

func (w writer) writeMember() {
	member := w.member
	w.writeGauge("node_info", "Always 1.", 1, "kind", member.Kind, "version", member.Version, "state", string(member.State))
	w.writeAge("last_seen_age_seconds", "Time since the node's newest known contact.", member.LastSeenAt)
	if member.ReportedAt.IsZero() {
		return
	}
	w.writeAge("report_age_seconds", "Age of the report from which the node's other metrics come.", member.ReportedAt)
	w.writeGauge("used_bytes", "Disk space used by undelivered data.", float64(member.UsedBytes))
	w.writeGauge("quota_bytes", "The quota, or less if the file system has less space.", float64(member.QuotaBytes))
	w.writeGauge("clock_skew_seconds", "System clock minus fleet time.", float64(member.ClockSkewSeconds))
	w.writeCounter("damaged_pieces_total", "Stored pieces that failed verification since the daemon started.", int64(member.DamagedPieces))
	for _, code := range member.WarningCodes {
		w.writeWarning(code)
	}
	if member.Backlog != nil {
		w.writeBacklog(member.Backlog)
	}
	if member.NeededFiles > 0 {
		w.writeGauge("needed_files", "Pending files that lack pieces which this missing relay has.", float64(member.NeededFiles))
	}
	if delivery := member.Delivery; delivery != nil {
		w.writeGauge("undelivered_files", "The station's files that the base knows of and lacks.", float64(delivery.CountUndelivered()))
		w.writeCounter("station_delivered_bytes_total", "Size of the station's delivered files.", delivery.DeliveredBytes)
		if delivery.SlowLatencySeconds > 0 {
			const help = "Time from acceptance to delivery, in the last 30 days."
			w.writeGauge("latency_seconds", help, float64(delivery.MedianLatencySeconds), "percentile", "50")
			w.writeGauge("latency_seconds", help, float64(delivery.SlowLatencySeconds), "percentile", "90")
		}
	}
}

func (w writer) writeWarning(code string) {
	w.writeGauge("warning", "1 for each active warning.", 1, "code", code)
}

func (w writer) writeBacklog(backlog *api.Backlog) {
	w.writeGauge("pending_files", "Stored files without an ack or an expiry.", float64(backlog.PendingFiles))
	w.writeGauge("pending_bytes", "Size of the pending files.", float64(backlog.PendingBytes))
	w.writeAge("oldest_pending_age_seconds", "Time since the oldest pending file was accepted.", backlog.OldestPendingAt)
	if w.member.Role != "station" {
		return
	}
	w.writeGauge("unprotected_files", "Pending files that are not protected.", float64(backlog.UnprotectedFiles))
	w.writeGauge("unprotected_bytes", "Size of the unprotected files.", float64(backlog.UnprotectedBytes))
	w.writeGauge("exposed_files", "Pending files that would be lost with the station's disk.", float64(backlog.ExposedFiles))
	w.writeGauge("exposed_bytes", "Size of the exposed files.", float64(backlog.ExposedBytes))
	w.writeGauge("refused_files", "Watched files that wait for space.", float64(backlog.RefusedFiles))
	w.writeAge("oldest_refused_age_seconds", "Age of the oldest refused file.", backlog.OldestRefusedAt)
	w.writeAge("base_news_age_seconds", "Ack lag: age of the newest report from the base that has reached the station.", backlog.BaseNewsAt)
	if days := backlog.DaysUntilFull; days != nil {
		w.writeGauge("time_until_full_seconds", "Time until the quota is full if no ack arrives.", *days*24*3600)
	}
}

// writeAge emits nothing for the zero time.
func (w writer) writeAge(name, help string, event time.Time, labelPairs ...string) {
	if !event.IsZero() {
		w.writeGauge(name, help, max(w.now.Sub(event), 0).Seconds(), labelPairs...)
	}
}

func (w writer) writeGauge(name, help string, value float64, labelPairs ...string) {
	w.writeMetric(name, help, prometheus.GaugeValue, value, labelPairs)
}

func (w writer) writeCounter(name, help string, value int64, labelPairs ...string) {
	w.writeMetric(name, help, prometheus.CounterValue, float64(value), labelPairs)
}

func (w writer) writeMetric(name, help string, valueType prometheus.ValueType, value float64, labelPairs []string) {
	labels := prometheus.Labels{"node": w.member.Name, "role": w.member.Role}
	for pair := range slices.Chunk(labelPairs, 2) {
		labels[pair[0]] = pair[1]
	}
	w.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("courier_"+name, help, nil, labels), valueType, value)
}
