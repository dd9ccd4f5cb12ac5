package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// countingProxy forwards connections to a node, and counts their bytes.
type countingProxy struct {
	address         string
	target          atomic.Pointer[string]
	byteCount       atomic.Int64
	connectionCount atomic.Int64
}

func (p *countingProxy) Write(data []byte) (int, error) {
	p.byteCount.Add(int64(len(data)))
	return len(data), nil
}

func startCountingProxy(t *testing.T, target *clitest.Node) *countingProxy {
	listener, err := net.Listen("tcp", clitest.NewListenAddress())
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &countingProxy{address: listener.Addr().String()}
	p.target.Store(new(target.Address))
	forwardBytes := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, io.TeeReader(source, p)) // Any error ends the connection.
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			p.connectionCount.Add(1)
			if server, err := net.Dial("tcp", *p.target.Load()); err != nil {
				client.Close()
			} else {
				go forwardBytes(server, client)
				go forwardBytes(client, server)
			}
		}
	}()
	return p
}

// linkFleet is a station whose link leads to the base through a proxy.
type linkFleet struct {
	*clitest.Fleet
	t             *testing.T
	station, base *clitest.Node
	proxy         *countingProxy
}

func newLinkFleet(t *testing.T) *linkFleet {
	t.Parallel()
	f := &linkFleet{Fleet: clitest.NewFleet(t), t: t}
	f.base, f.station = f.Base.Start(), f.AddNode("ridge", "station")
	f.proxy = startCountingProxy(t, f.base)
	return f
}

func (f *linkFleet) configureLink(minPriority scheduler.MinPriority, maxBytesPerDay config.Size, dialInterval *config.Duration) *clitest.Node {
	return f.station.Configure(func(c *config.Config) {
		c.Links = []config.Link{{Address: f.proxy.address, MinPriority: config.MinPriority{MinPriority: minPriority}, MaxBytesPerDay: &maxBytesPerDay, DialInterval: dialInterval}}
	})
}

func (f *linkFleet) sendFile(name, priority string, sizeBytes int64) {
	f.station.Send("--priority", priority, clitest.WriteRandomFile(f.t, filepath.Join(f.t.TempDir(), name), sizeBytes))
}

func (f *linkFleet) waitForState(name string, state fleet.FileState) {
	f.t.Helper()
	clitest.WaitUntil(f.t, fmt.Sprintf("%s is %s", name, state), func() bool { return f.station.ListFiles(name)[0].State == state })
}

func TestLinkCarriesUrgentAndExpeditedFilesAndLeavesTheRestToRelays(t *testing.T) {
	f := newLinkFleet(t)
	f.configureLink(scheduler.MinPriorityUrgent, 1_000_000, nil).Start()
	f.sendFile("raw", "bulk", 200_000)
	f.sendFile("frame", "normal", 200_000)
	f.sendFile("video", "urgent", 2_000_000)
	f.sendFile("event", "urgent", 1000)
	f.waitForState("event", fleet.FileDelivered)
	clitest.WaitUntil(t, "the base lists all files and knows of the one that does not fit", func() bool {
		members := f.base.GetStatus().Fleet
		return len(f.base.ListFiles()) == 4 && slices.Contains(members[0].WarningCodes, "link_budget")
	})
	if byteCount := f.proxy.byteCount.Load(); byteCount > 50_000 {
		t.Errorf("the link has carried %d bytes, expected no large file", byteCount)
	}
	for name, expected := range map[string]api.Reason{"video": api.ReasonLinkBudget, "raw": api.ReasonAtStation} {
		if reason := f.station.ListFiles(name)[0].ReasonCode; reason != expected {
			t.Errorf("%s waits for the reason %q, expected %q", name, reason, expected)
		}
	}

	f.base.MustRun("request", "expedite", "ridge/raw")
	f.waitForState("raw", fleet.FileDelivered)
	if text := f.station.MustRun("status"); !strings.Contains(text, "of 1.0 MB in 24 hours") {
		t.Errorf("the status lacks the link's use:\n%s", text)
	}

	truck := f.AddNode("truck", "relay").Start()
	truck.Visit(f.station)
	truck.Visit(f.base)
	f.station.Wait(api.ConditionDelivered) // The acks return over the link.
	if status := f.station.GetStatus(); hasWarningCode(f.station, "link_budget") || status.Links[0].UsedBytes < f.proxy.byteCount.Load()-1000 {
		t.Errorf("the status has the links %+v and the warnings %v, expected about %d bytes and no link_budget", status.Links, status.Warnings, f.proxy.byteCount.Load())
	}
}

func TestNoRestartAndNoOtherContactExceedsTheBudget(t *testing.T) {
	const budgetBytes = 400_000
	f := newLinkFleet(t)
	f.configureLink(scheduler.MinPriorityBulk, budgetBytes, nil).Configure(func(c *config.Config) { c.Peers = []string{f.proxy.address} }).Start()
	for index := range 12 {
		f.sendFile(fmt.Sprint(index), "normal", 50_000)
	}
	waitUntilDone := func() (deliveredCount int) {
		f.station.Wait(api.ConditionContactDone)
		return f.base.GetStatus().DeliveredFiles
	}
	firstCount := waitUntilDone()
	if firstCount < 4 || firstCount > 6 {
		t.Fatalf("%d files were delivered, expected 4 to 6", firstCount)
	}
	for name, interrupt := range map[string]func(){
		"a crash of the station": func() { f.station.Kill(); f.station.Start() },
		"an explicit contact":    func() { f.station.MustRun("connect", "--max-bytes-per-day", "1GB", f.proxy.address) },
		"the loss of the station's count": func() {
			f.station.Stop()
			requireSuccess(t, os.RemoveAll(filepath.Join(f.station.Directory, "store", "links")))
			f.station.Start()
		},
	} {
		interrupt()
		if count := waitUntilDone(); count != firstCount {
			t.Errorf("after %s, %d files are delivered, expected still %d", name, count, firstCount)
		}
	}
	f.sendFile("event", "urgent", 5000)
	f.waitForState("event", fleet.FileDelivered)
	// The reserve is left for records.
	f.station.MustRun("expire", "--yes", "11")
	clitest.WaitUntil(t, "the expiry reaches the base", func() bool { return f.base.GetStatus().ExpiredFiles == 1 })
	for range 30 {
		f.station.Run("connect", f.proxy.address)
	}
	if result := f.station.Run("connect", f.proxy.address); result.ExitCode != 1 || !strings.Contains(result.Stderr, "max_bytes_per_day is used up") {
		t.Errorf("connect beyond the budget: %+v, expected a refusal", result)
	}
	if byteCount := f.proxy.byteCount.Load(); byteCount > budgetBytes {
		t.Errorf("the link has carried %d bytes, expected at most %d", byteCount, budgetBytes)
	}
}

func TestLinkHangsUpAndDialsAgainForAnUrgentFile(t *testing.T) {
	f := newLinkFleet(t)
	f.configureLink(scheduler.MinPriorityUrgent, 10_000_000, &config.Duration{Duration: time.Hour}).Start()
	waitForHangUp := func(count int) {
		clitest.WaitUntil(t, "the station hangs up", func() bool { return strings.Count(f.station.ReadLog(), "hung up") == count })
	}
	waitForHangUp(1)
	f.station.Wait(api.ConditionContactDone)
	f.sendFile("raw", "bulk", 1000)
	f.sendFile("event", "urgent", 1000)
	f.waitForState("event", fleet.FileDelivered)
	waitForHangUp(2)
	if count, state := f.proxy.connectionCount.Load(), f.station.ListFiles("raw")[0].State; count != 2 || state != fleet.FileAccepted {
		t.Errorf("%d connections, and the bulk file is %s; expected 2 and accepted", count, state)
	}
}

func TestFlagsOfConnectLimitOneContact(t *testing.T) {
	f := newLinkFleet(t)
	f.station.Start()
	f.sendFile("raw", "bulk", 1000)
	f.sendFile("frame", "normal", 1000)
	for _, step := range []struct {
		flags         []string
		expectedCount int
	}{{[]string{"--min-priority", "none"}, 0}, {[]string{"--min-priority", "normal", "--max-bytes-per-day", "1MB"}, 1}, {nil, 2}} {
		f.station.MustRun(append([]string{"connect", f.proxy.address}, step.flags...)...)
		f.station.Wait(api.ConditionContactDone)
		if count := f.base.GetStatus().DeliveredFiles; count != step.expectedCount {
			t.Errorf("with the flags %q, %d files are delivered, expected %d", step.flags, count, step.expectedCount)
		}
	}
	for _, flags := range [][]string{{"--min-priority", "high"}, {"--max-bytes-per-day", "0"}, {"--max-bytes-per-day", "1,5MB"}} {
		if result := f.station.Run(append([]string{"connect", f.proxy.address}, flags...)...); result.ExitCode != 2 {
			t.Errorf("connect %q: %+v, expected the exit code 2", flags, result)
		}
	}
}

func TestLessLimitedLinkReplacesTheStricterOne(t *testing.T) {
	f := newLinkFleet(t)
	wide := startCountingProxy(t, f.base)
	wide.target.Store(new("127.0.0.1:0")) // No connection to port 0 succeeds.
	f.configureLink(scheduler.MinPriorityUrgent, 1_000_000, nil).Configure(func(c *config.Config) {
		c.Links = append(c.Links, config.Link{Address: wide.address})
	}).Start()
	f.sendFile("raw", "bulk", 3_000_000)
	f.station.Wait(api.ConditionContactDone)
	wide.target.Store(&f.base.Address)
	f.waitForState("raw", fleet.FileDelivered)
	if narrowBytes, count := f.proxy.byteCount.Load(), f.proxy.connectionCount.Load(); narrowBytes > 50_000 || count != 1 {
		t.Errorf("the strict link has carried %d bytes in %d connections, expected little in one", narrowBytes, count)
	}
}
