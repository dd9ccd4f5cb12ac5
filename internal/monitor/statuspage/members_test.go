package statuspage

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
)

const markupName = `"><script>&x=`

// fleetSource is a base without pending files, whose 500 stations last reported 12 hours ago.
type fleetSource struct{ listedSource }

var fleetTime = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)

func (fleetSource) GetStatus(context.Context) (api.Status, error) {
	status := api.Status{Role: "base", Time: fleetTime}
	for index := range 2500 {
		member := api.Member{Name: fmt.Sprint("relay-", index), Role: "relay", State: api.MemberActive, ReportedAt: fleetTime.Add(-12 * time.Hour)}
		if index < 500 {
			member.Name, member.Role, member.Delivery = fmt.Sprint("station-", index), "station", &api.Delivery{MedianLatencySeconds: int64(1 + index)}
		}
		status.Fleet = append(status.Fleet, member)
	}
	status.Fleet[400].Name = markupName
	status.Fleet[900].State = api.MemberOverdue
	status.Fleet[2000].State, status.Fleet[2000].NeededFiles = api.MemberOverdue, 3
	return status, nil
}

func (fleetSource) ListVisits(context.Context, func(api.Visit) error) error { return nil }

func (s fleetSource) ReadDayGrid(ctx context.Context) (api.DayGrid, error) {
	grid := api.DayGrid{Dates: api.ListDatesBetween(fleetTime.AddDate(-1, 0, 0), fleetTime), States: map[string][]api.DayState{}}
	status, err := s.GetStatus(ctx)
	for _, member := range status.Fleet[:500] {
		for range 40 {
			grid.States[member.Name] = append(grid.States[member.Name], api.DayComplete)
		}
	}
	grid.States["station-77"][1], grid.States["station-88"][30] = api.DayIncomplete, api.DayIncomplete
	return grid, err
}

func fetchFleetPage(t *testing.T, path string) string {
	t.Helper()
	response := httptest.NewRecorder()
	NewHandler(fleetSource{}, nil, "").ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/"+path, nil))
	body := response.Body.String()
	if response.Code != http.StatusOK || len(body) > 500_000 || strings.Contains(body, "<script>") {
		t.Errorf("/%s has the status %d and %d bytes, expected 200, at most 500 kB and no markup from a name: %.200s", path, response.Code, len(body), body)
	}
	return body
}

func TestMemberListsFilterSortAndPage(t *testing.T) {
	namePattern := regexp.MustCompile(`<b>([^<]*)</b>`)
	for path, expected := range map[string]string{
		"fleet":                                      "relay-2000 relay-900 station-0 ",
		"fleet?state=needed":                         "relay-2000 $",
		"fleet?q=RELAY-99&sort=name":                 "relay-990 relay-991 ",
		"fleet?role=relay&sort=name&page=2":          "relay-550 ",
		"fleet?page=60":                              "$",
		"stations":                                   "station-77 station-0 ",
		"stations?sort=latency":                      "station-499 station-498 ",
		"stations?sort=name&q=station-1":             "station-1 station-10 station-11 ",
		"stations?state=incomplete":                  "station-77 $",
		"stations?state=incomplete&until=2027-02-01": "station-88 $",
		"stations?q=%22%3E%3Cscript%3E":              "&#34;&gt;&lt;script&gt;&amp;x= $",
	} {
		var names string
		for _, match := range namePattern.FindAllStringSubmatch(fetchFleetPage(t, path), -1) {
			names += match[1] + " "
		}
		if !strings.HasPrefix(names+"$", expected) {
			t.Errorf("/%s lists %.100q, expected it to start with %q", path, names, expected)
		}
	}
}

func TestPagesShowWhatTheyMeanAndRefuseBadParameters(t *testing.T) {
	for path, expected := range map[string]string{
		"":                       `<dd>unknown</dd><dd class="note">no file reported; station reports are 12 h old`,
		"stations":               `<a class="incomplete" href="files?station=station-77&amp;day=2027-02-28"`,
		"stations?q=script":      `href="files?station=%22%3e%3cscript%3e%26x%3d&amp;day=2027-03-01"`,
		"stations?until=1.1.27":  "is not a date from",
		"stations?sort=<script>": "is not one of",
		"fleet?page=-1":          "is not a number from 1",
		"files?q=a&before=x":     "is not a position",
	} {
		if body := fetchFleetPage(t, path); !strings.Contains(body, expected) || strings.Contains(body, "no file is pending") || strings.Contains(body, "none in transit") {
			t.Errorf("/%s lacks %q, or calls old news current", path, expected)
		}
	}
}
