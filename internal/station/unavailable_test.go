package station_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/station"
)

// A restored base of release 0.4.0 asks for both IDs, and waits for an answer to each.
func TestOriginalIsUnavailableIfItsResendCannotBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testFleet := roletest.NewFleet(t)
		base, source := testFleet.StartNode("base", fleet.RoleBase, 100<<20), testFleet.StartNode("station", fleet.RoleStation, 100<<20)
		originalID, err := manifest.ParseFileID(source.Send("data", 1000, api.SendOptions{}).ID)
		source.Visit(base)
		base.GetCore().Node.WithState(func(s *node.State) {
			s.Ledger.ChangeRequests(func(all *custody.Request) { all.Resend = custody.NewIDSet(originalID) })
		})
		for range 3 {
			source.Visit(base)
			time.Sleep(3 * time.Second)
		}
		files := source.QueryFiles(api.FileQuery{})
		resendID, resendErr := manifest.ParseFileID(files[len(files)-1].ID)
		if err := errors.Join(err, resendErr); err != nil || resendID == originalID {
			t.Fatalf("the station lists %+v with the error %v, expected a file and its resend", files, err)
		}
		synctest.Wait()
		entries := source.Service.(*station.Service).ListUnavailable(map[manifest.FileID]error{originalID: nil, resendID: errors.New("the source is gone")})
		if !slices.ContainsFunc(entries, func(entry catalogue.Entry) bool { return entry.ID == originalID }) {
			t.Errorf("the unavailable files are %+v, expected %s too", entries, originalID)
		}
	})
}
