package link

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/scheduler"
	"courier/internal/storage/vfs"
)

const budgetBytes = 1_000_000

var (
	satellite = Options{Address: "192.0.2.1:7420", Limits: Limits{scheduler.MinPriorityUrgent, budgetBytes}, DialInterval: time.Hour}
	base      = Peer{ID: 1, Name: "base", Role: fleet.RoleBase, Address: netip.MustParseAddrPort(satellite.Address), DialedAddress: satellite.Address}
	station   = Peer{ID: 2, Name: "ridge", Role: fleet.RoleStation, Address: netip.MustParseAddrPort("192.0.2.2:40000")}
)

// testNode is a disk and the daemon that runs on it. Its wall clock jumps by a year at each reading.
type testNode struct {
	*Set
	t          *testing.T
	disk       vfs.FS
	configured []Options
	uptime     time.Duration
	wallTime   time.Time
}

func (n *testNode) Uptime() time.Duration { return n.uptime }

func (n *testNode) Now() time.Time {
	n.wallTime = n.wallTime.AddDate(1, 0, 0)
	return n.wallTime
}

func startNode(t *testing.T, configured ...Options) *testNode {
	n := &testNode{t: t, disk: vfs.NewMemory(), configured: configured}
	n.restart()
	return n
}

// restart is a crash unless the test has called Save.
func (n *testNode) restart() {
	var err error
	n.uptime = 0
	if n.Set, err = Open(n.disk, "/links", n, n.configured); err != nil {
		n.t.Fatal(err)
	}
}

func (n *testNode) getUsedBytes() int64 { return n.ListStatuses()[0].UsedBytes }

// connectNodes exchanges the terms of owner's first link, through their encoding.
func connectNodes(t *testing.T, owner, guest *testNode) (ownSession, guestSession *Session) {
	transmit := func(terms Terms) Terms {
		decoded, err := DecodeTerms(terms.Encode())
		if err != nil {
			t.Fatal(err)
		}
		return decoded
	}
	l := owner.ListLinks()[0]
	guestSession = guest.Begin(nil, station, transmit(l.GetTerms()))
	return owner.Begin(l, base, transmit(guestSession.GetTerms())), guestSession
}

func runContact(t *testing.T, owner, guest *testNode, byteCount int64) {
	ownSession, guestSession := connectNodes(t, owner, guest)
	ownSession.TryHangUp(func() bool { return true })
	for _, session := range []*Session{ownSession, guestSession} {
		session.Spend(byteCount)
		session.End()
	}
}

func TestBytesCountForTwentyFourHoursOfUptimeAcrossRestarts(t *testing.T) {
	owner := startNode(t, satellite)
	runContact(t, owner, startNode(t), 600_000)
	for hour := range 26 {
		if usedBytes, isExpired := owner.getUsedBytes(), hour > 24; (usedBytes == 0) != isExpired || usedBytes > 600_000 {
			t.Errorf("after %d hours %d bytes count", hour, usedBytes)
		}
		owner.uptime = time.Hour
		owner.Save()
		owner.restart()
	}
}

func TestCrashNeverRefillsTheBudgetAndCostsLittle(t *testing.T) {
	owner := startNode(t, satellite)
	var spentBytes int64
	for crashCount := range int64(5) {
		session, _ := connectNodes(t, owner, startNode(t))
		for range 37 {
			session.Spend(1500)
			spentBytes += 1500
		}
		owner.restart()
		if usedBytes := owner.getUsedBytes(); usedBytes < spentBytes || usedBytes > spentBytes+(crashCount+1)*budgetBytes/leasesPerBudget {
			t.Errorf("after crash %d, %d bytes count, expected a little over %d", crashCount+1, usedBytes, spentBytes)
		}
	}
}

func TestEachNodeEnforcesTheHigherCount(t *testing.T) {
	for _, losesOwner := range []bool{true, false} {
		owner, guest := startNode(t, satellite), startNode(t)
		runContact(t, owner, guest, 900_000)
		if losesOwner {
			owner = startNode(t, satellite)
		} else {
			guest = startNode(t)
		}
		ownSession, guestSession := connectNodes(t, owner, guest)
		for _, session := range []*Session{ownSession, guestSession} {
			if session.CheckBytes(90_000) != nil || !errors.Is(session.CheckBytes(100_000), ErrBudgetExhausted) || session.GetFileBytes() > 0 {
				t.Errorf("owner lost its disk: %t; %d bytes remain, expected 100000 and none for files", losesOwner, session.GetRemainingBytes())
			}
		}
	}
}

func TestPeerVouchesForTheTimeThatANodeWasOff(t *testing.T) {
	owner, guest := startNode(t, satellite), startNode(t)
	for day := range 5 {
		ownSession, _ := connectNodes(t, owner, guest)
		if fileBytes := ownSession.GetFileBytes(); fileBytes != 800_000 {
			t.Errorf("on day %d files may use %d bytes, expected 800000", day, fileBytes)
		}
		runContact(t, owner, guest, 800_000)
		guest.uptime += 25 * time.Hour
		owner.restart()
	}
	replacement := startNode(t)
	replacement.uptime = 1000 * time.Hour
	if session, _ := connectNodes(t, owner, replacement); session.GetFileBytes() != 0 {
		t.Errorf("the uptime of another peer has refilled %d bytes, expected none", session.GetFileBytes())
	}
}

func TestReserveLastsUntilTheBudgetRefills(t *testing.T) {
	options := satellite
	options.DialInterval = time.Minute
	owner, guest := startNode(t, options), startNode(t)
	runContact(t, owner, guest, 800_000)
	var lastDial, maxGap time.Duration
	for ; owner.uptime < day; owner.uptime, guest.uptime = owner.uptime+time.Minute, guest.uptime+time.Minute {
		if owner.ListLinks()[0].IsDialDue() {
			runContact(t, owner, guest, contactBytes)
			lastDial = owner.uptime
		}
		maxGap = max(maxGap, owner.uptime-lastDial)
	}
	if usedBytes := owner.getUsedBytes(); usedBytes > budgetBytes || maxGap > 4*time.Hour {
		t.Errorf("%d bytes were used with a gap of %s, expected at most %d and 4 h", usedBytes, maxGap, budgetBytes)
	}
}

func TestFailedDialsCostATenthOfTheBudget(t *testing.T) {
	for maxBytesPerDay, expectedMinCount := range map[int64]int{budgetBytes: 200, 1e9: 8000} {
		options := satellite
		options.MaxBytesPerDay = maxBytesPerDay
		owner, dialCount := startNode(t, options), 0
		for l := owner.ListLinks()[0]; owner.uptime < day; owner.uptime += time.Second {
			if l.IsDialDue() {
				l.NoteFailedDial(420)
				dialCount++
			}
		}
		if usedBytes := owner.getUsedBytes(); usedBytes > maxBytesPerDay*11/100 || dialCount < expectedMinCount {
			t.Errorf("budget %d: %d dials cost %d bytes, expected at least %d dials within a tenth", maxBytesPerDay, dialCount, usedBytes, expectedMinCount)
		}
	}
}

func TestLinkMatchesEveryConnectionOverItsRoute(t *testing.T) {
	owner := startNode(t, satellite)
	runContact(t, owner, startNode(t), 1)
	owner.restart()
	for name, test := range map[string]struct {
		peer       Peer
		isExpected bool
	}{
		"the base dials":                {Peer{ID: base.ID, Address: netip.MustParseAddrPort("192.0.2.1:50000")}, true},
		"another name and port":         {Peer{ID: base.ID, Address: netip.MustParseAddrPort("192.0.2.1:7421"), DialedAddress: "base:7421"}, true},
		"the base on another network":   {Peer{ID: base.ID, Address: netip.MustParseAddrPort("198.51.100.1:7420"), DialedAddress: "198.51.100.1:7420"}, false},
		"another node at the same host": {Peer{ID: 3, Address: base.Address}, false},
	} {
		if isMatch := owner.MatchLink(t.Context(), test.peer) != nil; isMatch != test.isExpected {
			t.Errorf("%s: match = %t, expected %t", name, isMatch, test.isExpected)
		}
	}
}
