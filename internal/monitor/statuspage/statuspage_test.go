package statuspage

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
)

func TestChartValues(t *testing.T) {
	axis := timeAxis{start: 100, bucketSeconds: 10, bucketCount: 3}
	spans := []fileSpan{{acceptedAt: 50, deliveredAt: 115, sizeBytes: 1}, {105, 112, 20, 0}, {111, 113, 300, 0}, {125, 0, 4000, 0}}
	visits := []api.Visit{{PeerRole: "relay"}, {PeerRole: "relay"}, {PeerRole: "station"}, {PeerRole: "base", StartedAt: time.Unix(129, 0)}}
	for name, test := range map[string]struct {
		series   series
		expected []float64
	}{
		"backlog":        {newBacklogChart(axis, spans).Series[0], []float64{21, 0, 4000}},
		"tail latency":   {newLatencyChart(axis, spans, "base").Series[0], []float64{0, 65, 0}},
		"median latency": {newLatencyChart(axis, spans, "base").Series[1], []float64{0, 7, 0}},
		"sampled median": {newLatencyChart(axis, append(spans, fileSpan{110, 111, 1, 3}), "base").Series[1], []float64{0, 1, 0}},
		"all contacts":   {newContactChart(axis, visits).Series[0], []float64{2, 0, 1}},
		"base contacts":  {newContactChart(axis, visits).Series[2], []float64{0, 0, 1}},
	} {
		if !slices.Equal(test.series.values, test.expected) {
			t.Errorf("%s = %v, expected %v", name, test.series.values, test.expected)
		}
	}
}

func TestTimeAxisCoversItsWindow(t *testing.T) {
	const now = 1_799_000_123
	for age := int64(1); age < now; age *= 3 {
		axis := newTimeAxis(now-age, now)
		if !axis.containsTime(now) || !axis.containsTime(now-min(age, int64(maxWindow.Seconds()))) || axis.bucketCount > maxBucketCount {
			t.Errorf("axis for an age of %d s = %+v", age, axis)
		}
	}
}

func TestFileSummaryListsTheOldestUnprotectedFiles(t *testing.T) {
	var summary fileSummary
	for index := range 100 {
		second := int64(index * 37 % 100)
		state := []fleet.FileState{fleet.FileAccepted, fleet.FileProtected}[second%2]
		summary.addFile(api.File{ID: fmt.Sprint(second), State: state, AcceptedAt: time.Unix(second, 0)}, time.Time{})
	}
	if summary.AtRiskCount != 50 || summary.InTransitCount != 100 || len(summary.AtRisk) != maxListedFiles {
		t.Fatalf("summary = %+v, expected 50 of 100 files at risk", summary)
	}
	for index, file := range summary.AtRisk {
		if expected := fmt.Sprint(2 * index); file.ID != expected {
			t.Errorf("file %d has ID %s, expected %s", index, file.ID, expected)
		}
	}
}

func TestHandlerIsReadOnlyAndChecksTheHost(t *testing.T) {
	hostname, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	shortName, _, _ := strings.Cut(hostname, ".")
	const loopback, lan = "127.0.0.1", "192.168.4.1"
	for _, test := range []struct {
		method, localIP, host string
		expectedCode          int
	}{
		{http.MethodGet, loopback, "localhost:8080", http.StatusOK},
		{http.MethodGet, loopback, "[::1]:8080", http.StatusOK},
		{http.MethodGet, loopback, "rebound.example", http.StatusMisdirectedRequest},
		{http.MethodGet, loopback, shortName + ".local", http.StatusMisdirectedRequest},
		{http.MethodPost, loopback, "localhost", http.StatusMethodNotAllowed},
		{http.MethodGet, lan, lan + ":8080", http.StatusOK},
		{http.MethodGet, lan, "[fe80::1%25wlan0]:8080", http.StatusOK},
		{http.MethodGet, lan, "Base.Example.:8080", http.StatusOK},
		{http.MethodGet, lan, hostname, http.StatusOK},
		{http.MethodGet, lan, shortName + ".local:8080", http.StatusOK},
		{http.MethodGet, lan, "rebound.example:8080", http.StatusMisdirectedRequest},
		{http.MethodGet, lan, shortName + ".rebound.example", http.StatusMisdirectedRequest},
		{http.MethodGet, lan, lan + ".rebound.example", http.StatusMisdirectedRequest},
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(test.localIP)})
		request := httptest.NewRequestWithContext(ctx, test.method, "/assets/style.css", nil)
		request.Host = test.host
		response := httptest.NewRecorder()
		NewHandler(struct{ Source }{}, nil, "base.example:8080").ServeHTTP(response, request)
		if response.Code != test.expectedCode {
			t.Errorf("%s on %s with Host %s: status %d, expected %d", test.method, test.localIP, test.host, response.Code, test.expectedCode)
		}
	}
}
