package role_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

func TestListsAgreeInEveryOrderAndGrouping(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	home, station := nodes.StartNode("base", fleet.RoleBase, 1<<30), nodes.StartNode("station", fleet.RoleStation, 1<<30)
	truck := nodes.StartNode("truck", fleet.RoleRelay, 1<<30)
	sendOnNextDay := func(path string) api.File {
		nodes.Clock.Advance(24 * time.Hour)
		return station.Send(path, 1000, api.SendOptions{})
	}
	first, second := sendOnNextDay("first"), sendOnNextDay("second")
	truck.Visit(station, home, station)
	station.MarkRelay(truck, custody.RelayRetired)
	expired, pending := sendOnNextDay("expired"), sendOnNextDay("pending")
	if _, err := station.ExpireFiles(t.Context(), []string{expired.ID}); err != nil {
		t.Fatal(err)
	}
	truck.Visit(station, home)
	expectedDays := []api.Day{
		{Date: first.AcceptedAt.Format(time.DateOnly), DeliveredFiles: 1, DeliveredBytes: 1000},
		{Date: second.AcceptedAt.Format(time.DateOnly), DeliveredFiles: 1, DeliveredBytes: 1000},
		{Date: expired.AcceptedAt.Format(time.DateOnly), ProblemFiles: 1},
		{Date: pending.AcceptedAt.Format(time.DateOnly), PendingFiles: 1, PendingBytes: 1000},
	}
	for name, observer := range map[string]*roletest.Node{"station": station, "base": home} {
		for _, query := range []api.FileQuery{{}, {Station: "station"}, {Pattern: "*"}} {
			if days, err := role.ListDays(t.Context(), observer.Service, query); err != nil || !slices.Equal(days, expectedDays) {
				t.Errorf("%s: ListDays(%+v) = %+v, %v, expected %+v", name, query, days, err, expectedDays)
			}
		}
		for expected, query := range map[string]api.FileQuery{
			"first second expired pending": {},
			"pending expired second first": {IsNewestFirst: true},
			"expired":                      {ReasonCode: api.ReasonExpired},
			"pending":                      {ReasonCode: api.ReasonAtStation},
		} {
			var paths []string
			for _, file := range observer.QueryFiles(query) {
				paths = append(paths, string(file.Path))
			}
			if actual := strings.Join(paths, " "); actual != expected {
				t.Errorf("%s: ListFiles(%+v) = %q, expected %q", name, query, actual, expected)
			}
		}
	}
}
