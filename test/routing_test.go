package test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
)

func postForm(t *testing.T, node *clitest.Node, path string, form url.Values, site string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.GetStatus().StatusURL+path, strings.NewReader(form.Encode()))
	requireSuccess(t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	request.Header.Set("Sec-Fetch-Site", site)
	response, err := http.DefaultTransport.RoundTrip(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestTripIsAnnouncedByCommandAndPageAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	station, relay := fleet.AddNode("volcano", "station").Start(), fleet.AddNode("truck", "relay").Start()
	checkContains(t, relay.Run("trip", "--next", "vulcano").Stderr, `has not heard of a node named "vulcano"`)
	checkContains(t, relay.MustRun("trip", "--next", "Volcano", "--depart", "10m", "--arrive", "3h"), "next stop volcano, leaving ")
	relay.Stop()
	if trip := relay.Start().GetStatus().Trip; trip == nil || trip.ArrivesAt.Sub(trip.DepartsAt) != 170*time.Minute {
		t.Errorf("the trip after a restart is %v, expected one of 170 minutes", trip)
	}
	for message, arguments := range map[string][]string{
		"precedes the departure": {"--next", "volcano", "--depart", "2h", "--arrive", "1h"},
		`"soon" is neither`:      {"--next", "volcano", "--arrive", "soon"},
		"over a year":            {"--next", "volcano", "--arrive", "1999-01-01"},
		"is this relay":          {"--next", "truck"},
		"--next NODE":            {},
	} {
		if result := relay.Run(append([]string{"trip"}, arguments...)...); result.ExitCode != 2 || !strings.Contains(result.Stderr, message) {
			t.Errorf("trip %q gave %+v, expected exit code 2 and %q", arguments, result, message)
		}
	}
	checkContains(t, station.Run("trip", "--next", "volcano").Stderr, "a relay")

	startThrottledContact(t, station, relay)()
	_, key, _ := strings.Cut(relay.GetStatus().DriverURL, "?key=")
	tripPath := "trip?key=" + key
	clitest.WaitUntil(t, "the page offers the station", func() bool { return strings.Contains(fetchPage(t, relay, tripPath), "<option>volcano") })
	relay.MustRun("trip", "--cancel")
	form := url.Values{"next": {"volcano"}, "depart": {"20m"}}
	for _, path := range []string{"trip", "trip?key=", "trip?key=" + key[1:], "ready"} {
		if code := postForm(t, relay, path, form, "same-origin"); code != http.StatusForbidden || relay.GetStatus().Trip != nil {
			t.Errorf("%s got the status %d, expected 403 and no trip", path, code)
		}
	}
	for _, path := range []string{"", "drive", "files", "status.json", "metrics"} {
		if strings.Contains(fetchPage(t, relay, path), key) {
			t.Errorf("/%s reveals the key of the driver's page", path)
		}
	}
	if code := postForm(t, relay, tripPath, form, "cross-site"); code != http.StatusForbidden || relay.GetStatus().Trip != nil {
		t.Errorf("another site's form got the status %d, expected 403 and no trip", code)
	}
	if code := postForm(t, station, "trip", form, "same-origin"); code != http.StatusNotFound {
		t.Errorf("a station answers the form with %d, expected 404", code)
	}
	if code := postForm(t, relay, tripPath, url.Values{"next": {"<b>"}}, "same-origin"); code != http.StatusBadRequest {
		t.Errorf("an invalid name got the status %d, expected 400", code)
	}
	postForm(t, relay, tripPath, form, "same-origin")
	checkContains(t, fetchPage(t, relay, "drive"), "Next stop: volcano")
}

func TestImportedPlanReachesAnotherNode(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	base, relay := fleet.Base.Start(), fleet.AddNode("truck", "relay").Start()
	writePlan := func(text string) string {
		path := filepath.Join(t.TempDir(), "plan")
		requireSuccess(t, os.WriteFile(path, []byte(text), 0o644))
		return path
	}
	for name, test := range map[string]struct {
		text      string
		arguments []string
	}{
		"spreadsheet": {"\ufeffMarch\r\nStart_s;End_s;Node_A;Node_B;Mbit_s\r\n600;1.200,0;Truck;volcano;80,5\r\n;;;;\r\n7200;7800;truck;hut;80\r\n", []string{"--start", "2030-03-01"}},
		"Unix times":  {"start_s,end_s,node_a,node_b,mbit_s\n1898554200,1898554800,truck,volcano,8\n1898560800,1898561400,truck,hut,8\n", nil},
		"dates":       {"start_s,end_s,node_a,node_b,mbit_s\n2030-03-01 00:10,2030-03-01 00:20:00,truck,hut_2.b,8\n2030-03-01T04:00+02:00,2030-03-01T02:10:00Z,truck,hut,8\n", nil},
		"ION":         {"@ 2030/03/01-00:00:00\na contact +600 +1200 1 2 1000\na contact +600 +1200 2 1 1000\na contact +7200 +7800 2 3 1000\n", []string{"--name", "2=truck"}},
		"HDTN": {`{"contacts": [{"source": 1, "dest": 2, "startTime": 600, "endTime": 1200, "rateBitsPerSec": 8000},
			{"source": 2, "dest": 3, "startTime": 7200, "endTime": 7800}]}`, []string{"--start", "2030-03-01", "--name", "2=truck"}},
	} {
		output := base.MustRun(append([]string{"plan", "import", writePlan(test.text)}, test.arguments...)...)
		if expected := "imported 2 contacts, from 2030-03-01T00:10:00Z to 2030-03-01T02:10:00Z\n"; output != expected {
			t.Errorf("%s: the import printed %q, expected %q", name, output, expected)
		}
	}
	checkContains(t, base.Run("plan", "import", writePlan("start_s,end_s,node_a,node_b,mbit_s\n9,5,a,b,1\n")).Stderr, "line 2: end_s 5 is before")
	checkContains(t, base.Run("plan", "import", writePlan("start_s,end_s,node_a,node_b,mbit_s\n")).Stderr, "has no contacts")
	for rows, expected := range map[string]string{
		"1.89855E+09,1.89855E+09,a,b,1":          "line 2: start_s \"1.89855E+09\" is a rounded Unix time",
		"3/1/2030 0:10,3/1/2030 0:20,a,b,1":      "in the form 2027-03-01 14:30",
		"5,9,a,b,1\n1898554200,1898554800,a,b,1": "mixes seconds from the start",
	} {
		checkContains(t, base.Run("plan", "import", writePlan("start_s,end_s,node_a,node_b,mbit_s\n"+rows)).Stderr, expected)
	}
	checkContains(t, base.Run("plan", "import", "--start", "2130-03-01", writePlan("start_s,end_s,node_a,node_b,mbit_s\n5,9,a,b,1\n")).Stderr, "over 20 years")
	checkContains(t, base.Run("plan", "import", writePlan("PK\x03\x04\x14\x00")).Stderr, "save it as CSV")

	startThrottledContact(t, base, relay)()
	waitForPlanCount := func(expectedCount int) {
		t.Helper()
		clitest.WaitUntil(t, "the relay has the base's plans", func() bool {
			var plans []api.Plan
			requireSuccess(t, json.Unmarshal([]byte(relay.MustRun("plan", "list", "--json")), &plans))
			return len(plans) == expectedCount
		})
	}
	waitForPlanCount(1)
	checkContains(t, relay.Run("plan", "clear").Stderr, `no plan was imported at "truck"`)
	base.MustRun("plan", "clear")
	waitForPlanCount(0)
}

func TestDriverWithoutCreditIsToldThatLeavingCostsLittle(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	station, relay := fleet.AddNode("station", "station").Start(), fleet.AddNode("truck", "relay")
	relay.Configure(func(settings *config.Config) {
		settings.StayBudgetPercent = 1
		settings.ContactHook = []string{"sh", "-c", `printf %s "$COURIER_CONTACT_STATE $COURIER_CONTACT_ADVICE" >lamp`}
	}).Start()
	station.Send(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "survey"), 30_000_000))
	startThrottledContact(t, station, relay)
	clitest.WaitUntil(t, "the hook advises leaving during the transfer", func() bool {
		lamp, _ := os.ReadFile(filepath.Join(relay.Directory, "lamp"))
		return string(lamp) == "transferring leave"
	})
	checkContains(t, relay.MustRun("stay", "--wait"), "leaving now costs little")
	checkContains(t, fetchPage(t, relay, "drive"), "Go when you are ready")
	checkContains(t, station.Run("stay").Stderr, "a relay")
}

func TestAdvisedStaySavesARoundTripOnRealProcesses(t *testing.T) {
	t.Parallel()
	b := scenariotest.NewBuilder().AddFile(0, 1050)
	for start := 0.0; start < 50_000; start += 20_000 {
		b.AddContact(start, 1000, "station", "truck").AddContact(start+1500, 2000, "truck", "base")
	}
	s := b.Build()
	s.Plan = s.ConvertToPlan(s.Contacts)
	s.Trips = []scenario.Trip{{Node: 2, Next: s.BaseIndex(), DepartureSeconds: 1000, ArrivalSeconds: 1500}}
	result := emulateScenario(t, s, 1, "--scale", "0.02", "--stays", "0.1", "--trips", "--compliance", "1")
	// The file needs 1,050 s on each link, and the stay delays the second.
	if lateSeconds := float64(result.ByteP99) - 2550; result.StaySeconds < 50 || result.StaySeconds > 110 || lateSeconds < 40 || lateSeconds > 200 {
		t.Errorf("after a stay of %g s the file took %g s, expected a stay of 50 to 110 s and a latency of 2,550 s plus about that", result.StaySeconds, result.ByteP99)
	}
}

func TestVehicleTakesFilesFromASlowGatewayToAFastOne(t *testing.T) {
	t.Parallel()
	b := scenariotest.NewBuilder().AddContact(0, 3000, "base", "slow").AddContact(0, 3000, "base", "fast").
		AddContact(100, 60, "station", "feeder").AddContact(300, 60, "feeder", "slow").
		AddContact(900, 60, "slow", "carrier").AddContact(1200, 60, "carrier", "fast")
	for range 10 {
		b.AddFile(0, 2)
	}
	s := b.Build()
	s.Contacts[0].MbitPerSecond = 0.02 // 8,000 s for all files
	s.Nodes[2].Kind, s.Nodes[3].Kind = "gateway", "gateway"
	result := emulateScenario(t, s, len(s.Files))
	// The slow uplink finishes what it has reserved: two slices of 300 s, each rounded up to a piece of 115 s.
	if result.ByteP99 > 1260+2*(300+115) || result.BaseLinkBytes > 21.5e6 {
		t.Errorf("the files took %g s and %d bytes of the uplinks, expected at most 2,090 s and their 20 MB once", result.ByteP99, result.BaseLinkBytes)
	}
}

func TestEmulatorAdvancesALinkThatNeedsManySlicesForItsFirstComparison(t *testing.T) {
	t.Parallel()
	s := scenariotest.NewBuilder().AddFile(0, 1).AddContact(0, 3000, "base", "truck").
		AddContact(3100, 100, "station", "truck").AddContact(3300, 100, "truck", "base").Build()
	s.Contacts[0].MbitPerSecond = 0.00002 // 75 bytes a slice
	emulateScenario(t, s, 1)
}
