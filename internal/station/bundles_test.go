package station_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/role"
	"courier/internal/role/roletest"
	"courier/internal/scheduler/bundling"
	"courier/internal/station"
)

const memberCount = 6

// backlogFleet has a station with a backlog that is long enough for members, of which it has memberCount.
type backlogFleet struct {
	*testing.T
	*roletest.Fleet
	base, station, relay *roletest.Node
	singleCount          int
	members              []api.File
}

func runBacklogTest(t *testing.T, run func(*backlogFleet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &backlogFleet{T: t, Fleet: roletest.NewFleet(t), singleCount: bundling.NewPolicy().MaxSingleCount}
		f.base, f.station, f.relay = f.StartNode("base", fleet.RoleBase, 1e9), f.StartNode("station", fleet.RoleStation, 1e9), f.StartNode("relay", fleet.RoleRelay, 1e9)
		for index := range f.singleCount {
			f.station.Send(fmt.Sprint("single/", index), 10, api.SendOptions{LossTolerance: new(0)})
		}
		for index := range memberCount {
			f.members = append(f.members, f.station.Send(fmt.Sprint("member/", index), 1000, api.SendOptions{LossTolerance: new(0)}))
		}
		run(f)
	})
}

// makeRoundTrips also gives the station the time for its reviews.
func (f *backlogFleet) makeRoundTrips(count int) {
	for range count {
		f.relay.Visit(f.station, f.base, f.station)
		time.Sleep(3 * time.Second)
	}
}

func (f *backlogFleet) requireMemberStates(n *roletest.Node, expected ...fleet.FileState) {
	f.Helper()
	var states []fleet.FileState
	for index := range memberCount {
		states = append(states, n.GetFile(fmt.Sprint("member/", index)).State)
	}
	expected = append(expected, slices.Repeat(expected[len(expected)-1:], memberCount-len(expected))...)
	if !slices.Equal(states, expected) {
		f.Fatalf("the members have the states %v, expected %v", states, expected)
	}
}

func (f *backlogFleet) requireEmptyStores() {
	f.Helper()
	for _, n := range []*roletest.Node{f.station, f.relay} {
		if status, parts := role.GetStoreStatus(n), n.QueryFiles(api.FileQuery{State: fleet.FilePartial}); status.UsedBytes > 0 || len(parts) > 0 {
			f.Errorf("%s uses %d bytes and has the parts %+v, expected none", status.Name, status.UsedBytes, parts)
		}
	}
}

func TestCommandsSpeakOfMembersAsFiles(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		if status := f.station.Monitor.GetStatus(); status.UnprotectedFiles != f.singleCount+memberCount || status.UnprotectedBytes != status.PendingBytes {
			f.Errorf("%d files and %d of %d bytes are unprotected, expected all", status.UnprotectedFiles, status.UnprotectedBytes, status.PendingBytes)
		}
		f.relay.Visit(f.base, f.station)
		f.requireMemberStates(f.station, fleet.FileProtected)
		for state, expected := range map[fleet.FileState]int{fleet.FileProtected: memberCount, fleet.FileAccepted: 0, fleet.FileSourceLost: 0} {
			if files := f.station.QueryFiles(api.FileQuery{Pattern: "member", State: state}); len(files) != expected {
				f.Errorf("%d members are listed as %s, expected %d", len(files), state, expected)
			}
		}
		if file := f.station.GetFile("member/0"); file.ID != f.members[0].ID || file.BundleID == "" || len(file.Holders) != 1 {
			f.Errorf("file = %+v, expected its own ID, a bundle and one holder", file)
		}
		if status := f.station.Monitor.GetStatus(); status.PendingFiles != f.singleCount+memberCount || status.UnprotectedFiles > 0 {
			f.Errorf("%d files are pending and %d unprotected, expected all to be protected", status.PendingFiles, status.UnprotectedFiles)
		}
		if pendingCount := f.relay.Monitor.GetStatus().PendingFiles; pendingCount != f.singleCount+memberCount {
			f.Errorf("the relay has %d pending files, expected %d", pendingCount, f.singleCount+memberCount)
		}
		if bundles := f.relay.QueryFiles(api.FileQuery{Pattern: api.Path(f.station.GetFile("member/0").BundleID)}); len(bundles) != 1 || bundles[0].OtherFileCount != memberCount-1 {
			f.Errorf("the relay lists %+v, expected one bundle of %d files", bundles, memberCount)
		}
		f.makeRoundTrips(1)
		f.requireMemberStates(f.base, fleet.FileDelivered)
		f.requireMemberStates(f.station, fleet.FileDelivered)
		f.requireEmptyStores()
	})
}

func TestBaseKnowsTheHoldersOfAMember(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		messenger := f.StartNode("messenger", fleet.RoleRelay, 1)
		f.relay.Visit(f.base, f.station)
		for range 8 { // More reports than make a file stalled that has not left its station.
			messenger.Visit(f.station, f.base)
			time.Sleep(time.Minute)
		}
		f.requireMemberStates(f.base, fleet.FileProtected)
		actual, expected := f.base.GetFile("member/0"), f.station.GetFile("member/0")
		if actual.BundleID != expected.BundleID || len(actual.Holders) != 1 || actual.ReasonCode != api.ReasonInTransit ||
			actual.SizeBytes != expected.SizeBytes || !actual.StalledSince.IsZero() {
			f.Errorf("the base has %+v, expected it in transit as in %+v", actual, expected)
		}
	})
}

func TestDayWithAPendingMemberIsIncompleteAtTheBase(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		var ids []string
		for _, file := range f.station.QueryFiles(api.FileQuery{Pattern: "single"}) {
			ids = append(ids, file.ID)
		}
		if _, err := f.station.ExpireFiles(f.Context(), ids[1:]); err != nil {
			f.Fatal(err)
		}
		f.Clock.Advance(48 * time.Hour)
		time.Sleep(2 * time.Minute)
		omissions := f.station.Service.(*station.Service).ListOmissions(f.Context())[fleet.ComputeNodeID("station")]
		expected := fmt.Sprintf("%d files not delivered yet", memberCount+1)
		if !slices.ContainsFunc(omissions, func(omission role.Omission) bool {
			return omission.Date == api.FormatDate(f.members[0].AcceptedAt) && omission.Reason == expected
		}) {
			f.Errorf("omissions = %+v, expected %q on the day of acceptance", omissions, expected)
		}
	})
}

func TestExpiredMemberIsNotDeliveredAndTheOthersAre(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		f.relay.Visit(f.station)
		if _, err := f.station.ExpireFiles(f.Context(), []string{f.members[0].ID}); err != nil {
			f.Fatal(err)
		}
		f.makeRoundTrips(2)
		f.requireMemberStates(f.base, fleet.FileExpired, fleet.FileDelivered)
		f.requireMemberStates(f.station, fleet.FileExpired, fleet.FileDelivered)
		f.requireEmptyStores()
	})
}

func TestExpeditedMemberTravelsAlone(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		request := api.FileRequest{Action: api.RequestExpedite, IsStanding: true, FileQuery: api.FileQuery{Pattern: "member/3"}}
		messenger := f.StartNode("messenger", fleet.RoleRelay, 1)
		messenger.Visit(f.station, f.base)
		if _, err := api.RequestEndpoint.Call(f.Context(), newHandlerClient(f.base, false), request); err != nil {
			f.Fatal(err)
		}
		messenger.Visit(f.base, f.station)
		time.Sleep(3 * time.Second)
		if expedited, other := f.station.GetFile("member/3"), f.station.GetFile("member/2"); !expedited.IsExpedited || expedited.BundleID != "" || other.IsExpedited {
			f.Errorf("files = %+v and %+v, expected only the first to be expedited, and alone", expedited, other)
		}
		f.makeRoundTrips(2)
		f.requireMemberStates(f.base, fleet.FileDelivered)
		f.requireEmptyStores()
	})
}

func TestMembersTravelAloneOnlyIfTheBaseHasNeverReceivedBundles(t *testing.T) {
	for _, wasSupported := range []bool{false, true} {
		t.Run(fmt.Sprint(wasSupported), func(t *testing.T) {
			runBacklogTest(t, func(f *backlogFleet) {
				f.relay.Visit(f.station)
				messenger := f.StartNode("messenger", fleet.RoleRelay, 1)
				if wasSupported {
					messenger.Visit(f.base)
				}
				f.base.Monitor.IsOnTrial = func() bool { return true }
				messenger.Visit(f.base, f.station)
				time.Sleep(3 * time.Second)
				if file := f.station.GetFile("member/0"); (file.BundleID != "") != wasSupported {
					f.Errorf("file = %+v, expected it to be in a bundle: %t", file, wasSupported)
				}
				f.makeRoundTrips(2)
				f.requireMemberStates(f.base, fleet.FileDelivered)
				f.requireEmptyStores()
			})
		})
	}
}

func TestLostStoreReportsItsBundlesUntilTheyArrive(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		f.relay.Visit(f.station)
		bundleID := f.station.GetFile("member/0").BundleID
		f.station.ReplaceStationStore()
		f.relay.Visit(f.station)
		if lost := f.station.QueryFiles(api.FileQuery{Pattern: api.Path(bundleID)}); len(lost) != 1 || lost[0].State != fleet.FileSourceLost {
			f.Errorf("the station lists %+v, expected the lost bundle", lost)
		}
		err := f.station.Service.(*station.Service).ListRecoverability(f.Context(), api.Empty{}, func(result api.Recoverability) error {
			if result.IsUnrecoverable || !strings.Contains(result.RecoveryNote, "enough pieces") {
				f.Errorf("%s is_unrecoverable=%t with the note %q, expected the relay's pieces to count", result.File.ID, result.IsUnrecoverable, result.RecoveryNote)
			}
			return nil
		})
		if isMet, _ := f.station.CheckDelivered(); isMet || err != nil {
			f.Errorf("CheckDelivered = %t after error %v, expected the station to wait", isMet, err)
		}
		f.makeRoundTrips(2)
		f.requireMemberStates(f.base, fleet.FileDelivered)
		if isMet, _ := f.station.CheckDelivered(); !isMet {
			f.Errorf("the station still waits for %+v", f.station.QueryFiles(api.FileQuery{State: fleet.FileSourceLost}))
		}
	})
}

// revokeFirstKey tells nodes of a cut-off after the second member.
func (f *backlogFleet) revokeFirstKey(nodes ...*roletest.Node) {
	lastValid, err := manifest.ParseFileID(f.members[1].ID)
	revocation := identity.Revocation{Node: lastValid.Station, Generation: 1, LastValidFiles: []manifest.FileID{lastValid}}
	record := custody.NewFact(fleet.Authority, &custody.Revocation{Node: revocation.Node, Statement: revocation.Encode()}, f.GetFleetKey())
	for _, n := range nodes {
		if _, mergeErr := n.GetCore().Node.MergeRecords(record); err != nil || mergeErr != nil {
			f.Fatal(err, mergeErr)
		}
	}
}

func (f *backlogFleet) approveFiles(files ...api.File) {
	var request api.ReissueRequest
	for _, file := range files {
		request.IDs = append(request.IDs, file.ID)
	}
	if _, err := f.station.Service.(*station.Service).ReissueRevoked(f.Context(), request); err != nil {
		f.Fatal(err)
	}
	f.makeRoundTrips(2)
}

func TestMembersBeyondTheCutOffTravelOnlyAfterAnApproval(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		f.relay.Visit(f.station)
		f.ReplaceKey(f.station, false)
		f.revokeFirstKey(f.station, f.base)
		if warning := f.station.FindWarning("files_revoked"); !strings.Contains(warning, "4 files") {
			f.Errorf("warning = %q, expected the four members beyond the cut-off", warning)
		}
		f.approveFiles(f.members[2])
		f.station.Restart()
		f.makeRoundTrips(1)
		if delivered := f.base.QueryFiles(api.FileQuery{Pattern: "member", State: fleet.FileDelivered}); len(delivered) != 3 {
			f.Errorf("the base has delivered %+v, expected the two valid members and the approved one", delivered)
		}
		f.approveFiles(f.members[3:]...)
		f.requireMemberStates(f.base, fleet.FileDelivered)
		f.requireEmptyStores()
	})
}

func TestNewKeySignsNoWaitingMemberBeyondTheCutOff(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		f.ReplaceKey(f.station, false)
		f.revokeFirstKey(f.relay, f.base)
		f.station.Send("later", 1000, api.SendOptions{LossTolerance: new(0)})
		f.station.Restart()
		f.makeRoundTrips(2)
		f.requireMemberStates(f.station, fleet.FileDelivered, fleet.FileDelivered, fleet.FileAccepted)
		if file := f.station.GetFile("later"); file.State != fleet.FileDelivered {
			f.Errorf("the file of the new key is %s, expected it to be delivered", file.State)
		}
		f.approveFiles(f.members[2:]...)
		f.requireMemberStates(f.base, fleet.FileDelivered)
	})
}

func TestWaitingMembersOfAReplacedKeyNeedNoApproval(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		f.ReplaceKey(f.station, false)
		f.makeRoundTrips(2)
		f.requireMemberStates(f.base, fleet.FileDelivered)
	})
}

func TestGroupedListHasTheTotalsOfTheFullOne(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		sendFiles := func(directory string) {
			for index := range 40 {
				f.station.Send(fmt.Sprint(directory, index), 100+index, api.SendOptions{LossTolerance: new(0)})
			}
		}
		sendFiles("bundled/")
		f.relay.Visit(f.base, f.station)
		sendFiles("waiting/")
		sumFiles := func(grouping api.Grouping) (totals map[fleet.FileState]api.Day, rowCount int) {
			totals = map[fleet.FileState]api.Day{}
			files := f.station.QueryFiles(api.FileQuery{Grouping: grouping})
			for _, file := range files {
				total := totals[file.State]
				total.AddFile(file)
				totals[file.State] = total
			}
			return totals, len(files)
		}
		expected, fileCount := sumFiles(api.GroupNothing)
		if expected[fleet.FileAccepted].PendingFiles != 40 {
			f.Fatalf("totals = %+v, expected 40 unprotected files", expected)
		}
		for _, grouping := range []api.Grouping{api.GroupByAcceptance, api.GroupByDates} {
			if actual, rowCount := sumFiles(grouping); !maps.Equal(actual, expected) || rowCount >= fileCount {
				f.Errorf("grouping %d has %+v in %d rows, expected %+v in fewer than %d", grouping, actual, rowCount, expected, fileCount)
			}
		}
	})
}

func TestNewestMembersGetABundleBeyondTheLimitOfOffers(t *testing.T) {
	runBacklogTest(t, func(f *backlogFleet) {
		policy := bundling.NewPolicy()
		policy.MaxMemberCount, policy.MaxOfferedCount = 2, 1
		f.station.SetBundlingPolicy(policy)
		for _, order := range []string{config.BacklogOldest, config.BacklogNewest} {
			f.station.RestartWith(func(c *config.Config) { c.BacklogOrder = order })
			f.relay.Visit(f.station)
			if file := f.station.GetFile("member/5"); (file.BundleID != "") != (order == config.BacklogNewest) {
				f.Errorf("with backlog_order=%q, the newest member has the bundle %q", order, file.BundleID)
			}
		}
	})
}
