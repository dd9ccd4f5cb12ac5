package role_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/monitor/diagnosis"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

// The base answers from runs of files. Each answer must equal the one that the plain list gives.
func TestReportsOfALargeCatalogueAgreeWithItsList(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	home, station := nodes.StartNode("base", fleet.RoleBase, 1<<30), nodes.StartNode("station", fleet.RoleStation, 1<<30)
	truck, lost := nodes.StartNode("truck", fleet.RoleRelay, 1<<30), nodes.StartNode("lost", fleet.RoleRelay, 1<<30)
	messenger := nodes.StartNode("messenger", fleet.RoleRelay, 1<<30)
	station.MarkRelay(messenger, custody.RelayRetired)
	var sent []api.File
	sendFiles := func(count int) {
		for range count {
			nodes.Clock.Advance(time.Minute)
			sent = append(sent, station.Send(fmt.Sprint("file-", len(sent)), 10+len(sent)%7, api.SendOptions{}))
		}
	}
	sendFiles(100)
	truck.Visit(station, home, station)
	sendFiles(700)
	truck.Visit(station)
	sendFiles(700)
	lost.Visit(station)
	station.MarkRelay(lost, custody.RelayLost)
	sendFiles(900)
	if _, err := station.ExpireFiles(t.Context(), []string{sent[2300].ID}); err != nil {
		t.Fatal(err)
	}
	roletest.WaitUntil(t, "the base has every name", func() bool {
		messenger.Visit(station, home)
		return len(home.QueryFiles(api.FileQuery{})) == len(sent) && home.GetFile("file-2300").State == fleet.FileExpired
	})

	all, expectedByReason := home.QueryFiles(api.FileQuery{}), map[api.Reason][2]int64{}
	for _, file := range all {
		if total := expectedByReason[file.ReasonCode]; file.RequiredPieces > 0 {
			expectedByReason[file.ReasonCode] = [2]int64{total[0] + 1, total[1] + file.SizeBytes}
		}
	}
	byReason, callCount, neededCount := map[api.Reason][2]int64{}, 0, 0
	home.ScanPendingFiles(func(file diagnosis.File, result diagnosis.Result) {
		total := byReason[result.Reason]
		byReason[result.Reason], callCount = [2]int64{total[0] + int64(file.MemberCount), total[1] + file.SizeBytes}, callCount+1
		if slices.Equal(result.NeededRelays, []fleet.NodeID{fleet.ComputeNodeID("lost")}) {
			neededCount += file.MemberCount
		}
	})
	if !maps.Equal(byReason, expectedByReason) || len(byReason) != 3 || callCount > len(all)/2 || neededCount != int(byReason[api.ReasonHoldersMissing][0]) {
		t.Errorf("%d diagnoses give %v and %d files that need the lost relay; expected three reasons with %v", callCount, byReason, neededCount, expectedByReason)
	}
	for _, query := range []api.FileQuery{
		{ReasonCode: api.ReasonAtStation}, {ReasonCode: api.ReasonInTransit}, {ReasonCode: api.ReasonHoldersMissing}, {ReasonCode: api.ReasonExpired},
		{State: fleet.FileAccepted}, {State: fleet.FileExpired}, {State: fleet.FileDelivered},
	} {
		expected := slices.DeleteFunc(slices.Clone(all), func(file api.File) bool { return !query.MatchesState(&file) })
		if files := home.QueryFiles(query); len(files) == 0 || !slices.EqualFunc(files, expected, func(a, b api.File) bool { return a.ID == b.ID }) {
			t.Errorf("%+v lists %d files, expected %d", query, len(files), len(expected))
		}
	}

	expectFilter := func(observer *roletest.Node, query api.FileQuery, isSelected func(api.File) bool) {
		isOther := func(file api.File) bool { return !isSelected(file) }
		files, expected := slices.DeleteFunc(observer.QueryFiles(query), isOther), slices.DeleteFunc(observer.QueryFiles(api.FileQuery{}), isOther)
		if len(files) == 0 || !slices.EqualFunc(files, expected, func(a, b api.File) bool { return a.ID == b.ID }) {
			t.Errorf("%+v lists %d files at the %s, expected %d", query, len(files), observer.GetCore().Identity.Name, len(expected))
		}
	}
	for _, observer := range []*roletest.Node{home, station} {
		for _, reason := range []api.Reason{api.ReasonAtStation, api.ReasonInTransit, api.ReasonHoldersMissing} {
			expectFilter(observer, api.FileQuery{ReasonCode: reason}, func(file api.File) bool { return file.ReasonCode == reason })
		}
		for pattern, expression := range map[api.Path]string{"/file-777": "^file-777$", "file-7?7": "^file-7.7$", "station/file-1999": "^file-1999$"} {
			expectFilter(observer, api.FileQuery{Pattern: pattern}, func(file api.File) bool { return regexp.MustCompile(expression).MatchString(string(file.Path)) })
		}
		day := sent[len(sent)-1].ModifiedAt // The real time, which the simulated acceptances have left behind.
		expectFilter(observer, api.FileQuery{CountsOn: day}, func(file api.File) bool { return file.CountsOnOtherDay(day) })
	}

	grouped, groupedErr := role.ListDays(t.Context(), home.Service, api.FileQuery{})
	plain, plainErr := role.ListDays(t.Context(), home.Service, api.FileQuery{Station: "station"})
	if groupedErr != nil || plainErr != nil || !slices.Equal(grouped, plain) {
		t.Errorf("the days are %+v (%v), expected %+v (%v)", grouped, groupedErr, plain, plainErr)
	}
}
