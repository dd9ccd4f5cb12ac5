package test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func fetchPage(t testing.TB, node *clitest.Node, path string) string {
	t.Helper()
	response, err := http.Get(node.GetStatus().StatusURL + path)
	requireSuccess(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET /%s: %s, %v: %s", path, response.Status, err, body)
	}
	return string(body)
}

func checkContains(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}

// startThrottledContact limits the sender to about 100 kB/s until the returned function is called.
func startThrottledContact(t *testing.T, sender, receiver *clitest.Node) (removeLimit func()) {
	t.Helper()
	var isUnlimited atomic.Bool
	connectThroughProxy(t, sender, receiver, func(toReceiver io.Writer, fromSender io.Reader) {
		for !isUnlimited.Load() {
			if _, err := io.CopyN(toReceiver, fromSender, 2000); err != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
		_, _ = io.Copy(toReceiver, fromSender)
	})
	return func() { isUnlimited.Store(true) }
}

func TestHealthOfUnconnectedNodesReachesBaseMetrics(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	base, station := fleet.Base.Start(), fleet.AddNode("station", "station", "--quota", "50MB")
	station.Configure(func(settings *config.Config) { settings.Watches = []config.Watch{{Directory: t.TempDir()}} }).Start()
	drone, truck := fleet.AddNode("drone", "relay", "--quota", "20MB"), fleet.AddNode("truck", "relay").Start()
	drone.Configure(func(settings *config.Config) { settings.ContactHook = []string{"./absent-program"} }).Start()
	clitest.WaitUntil(t, "the hook has failed", func() bool { return len(drone.GetStatus().Warnings) > 0 })
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "frame.jpg"), 1000))
	checkContains(t, station.MustRun("status"), "1 file (1.0 kB), accepted or only watched, would be lost with this disk")

	drone.Visit(station)
	drone.Visit(truck)
	truck.Visit(base)

	if status := station.GetStatus(); status.UnprotectedFiles != 1 || status.ExposedFiles != 0 {
		t.Errorf("backlog with one holder = %+v, expected 1 unprotected and 0 exposed files", status.Backlog)
	}
	checkContains(t, fetchPage(t, base, "metrics"),
		`courier_pending_files{node="station",role="station"} 1`,
		`courier_quota_bytes{node="station",role="station"} 5e+07`,
		`courier_quota_bytes{node="drone",role="relay"} 2e+07`,
		`courier_warning{code="contact_hook_failed",node="drone",role="relay"} 1`,
		`courier_delivered_files_total{node="base",role="base"} 1`)
	checkContains(t, base.MustRun("status", "--fleet"), "contact_hook_failed", "1 pending")
	requireExit(t, base.Run("files", "--station", "staton"), 1, `no station named "staton"`)

	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "next.jpg"), 1000))
	truck.Visit(station)
	makeRoundTrip(truck, station, base)
	rules, err := os.ReadFile("../packaging/prometheus/alerts.yml")
	requireSuccess(t, err)
	metrics := fetchPage(t, base, "metrics")
	for _, name := range regexp.MustCompile(`courier_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, name+"{") {
			t.Errorf("the alert rules use %s, which the base does not export", name)
		}
	}
}

func TestOutputOfFailingHooksIsOnlyInTheLog(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	station := fleet.AddNode("station", "station").Start()
	base := fleet.Base.Configure(func(settings *config.Config) {
		settings.ContactHook = []string{"sh", "-c", "echo contact-password >&2; exit 1"}
		settings.DeliveryHook = []string{"sh", "-c", "echo delivery-password >&2; exit 1"}
	}).Start()
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "frame.jpg"), 1000))
	station.Visit(base)
	clitest.WaitUntil(t, "both hooks have failed", func() bool { return strings.Count(base.MustRun("status"), "_hook_failed]") == 2 })
	for _, page := range []string{"", "files", "files?q=frame", "drive", "status.json", "metrics"} {
		if strings.Contains(fetchPage(t, base, page), "-password") {
			t.Errorf("/%s shows the output of a hook", page)
		}
	}
	checkContains(t, base.ReadLog(), "contact-password", "delivery-password")
}

func TestDriverIsToldWhetherStayingHelps(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	station, relay := fleet.AddNode("station", "station").Start(), fleet.AddNode("truck", "relay")
	relay.Configure(func(settings *config.Config) {
		settings.ContactHook = []string{"sh", "-c", `printf %s "$COURIER_CONTACT_STATE" >lamp`}
	}).Start()
	waitForState := func(state api.DepartureState, linePrefix string) {
		t.Helper()
		clitest.WaitUntil(t, fmt.Sprintf("the hook reports %s and the line starts with %q", state, linePrefix), func() bool {
			lamp, _ := os.ReadFile(filepath.Join(relay.Directory, "lamp"))
			return string(lamp) == string(state) && strings.HasPrefix(relay.Run("status", "--brief").Stdout, linePrefix)
		})
	}
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "survey"), 30_000_000))

	waitForState(api.DepartureNoContact, "no contact")
	removeLimit := startThrottledContact(t, station, relay)
	waitForState(api.DepartureTransferring, "transferring with station, up to ")
	t.Log("30 MB at 100 kB/s:", relay.MustRun("status", "--brief"))
	removeLimit()
	waitForState(api.DepartureDone, "done with station")
	if usedBytes := relay.GetStatus().UsedBytes; usedBytes < 30_000_000 {
		t.Errorf("done with %d bytes on the relay, expected the whole file", usedBytes)
	}
	relay.Stop()
	waitForState(api.DepartureNoContact, "")
}

func TestNodeRunsUntilItsStatusPortIsFree(t *testing.T) {
	t.Parallel()
	occupant, err := net.Listen("tcp", clitest.NewListenAddress())
	requireSuccess(t, err)
	defer occupant.Close()
	base := clitest.NewFleet(t).Base.Configure(func(settings *config.Config) { settings.LogFormat = "json" })
	base.Start("--status-listen", occupant.Addr().String())
	checkContains(t, base.MustRun("status"), "address already in use")

	requireSuccess(t, occupant.Close())
	clitest.WaitUntil(t, "the page is served", func() bool { return base.GetStatus().StatusURL != "" })
	checkContains(t, fetchPage(t, base, "status.json"), `"role":"base"`)

	base.Stop()
	if !slices.ContainsFunc(clitest.DecodeLines[map[string]any](t, base.ReadLog()), func(record map[string]any) bool {
		return record["level"] == "WARN" && record["msg"] == "status page unavailable"
	}) {
		t.Error("the JSON log has no warning about the status page")
	}
}

func TestNodeNotifiesSystemd(t *testing.T) {
	directory, err := os.MkdirTemp("", "notify") // t.TempDir can exceed the limit of a socket path.
	requireSuccess(t, err)
	defer os.RemoveAll(directory)
	manager, err := net.ListenPacket("unixgram", filepath.Join(directory, "socket"))
	requireSuccess(t, err)
	defer manager.Close()
	t.Setenv("NOTIFY_SOCKET", manager.LocalAddr().String())
	t.Setenv("WATCHDOG_USEC", "2000000")
	base := clitest.NewFleet(t).Base.Start()
	requireSuccess(t, manager.SetReadDeadline(time.Now().Add(clitest.Timeout)))

	for _, expected := range []string{"READY=1", "WATCHDOG=1\nSTATUS=no contact"} {
		message := make([]byte, 256)
		length, _, err := manager.ReadFrom(message)
		for expected == "READY=1" && err == nil && string(message[:length]) == "WATCHDOG=1" { // while the store opens
			length, _, err = manager.ReadFrom(message)
		}
		if err != nil || string(message[:length]) != expected {
			t.Fatalf("notification = %q, %v; expected %q", message[:max(length, 0)], err, expected)
		}
	}
	base.Stop()
}
