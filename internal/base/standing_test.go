package base_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/custody"
)

func TestStandingPatternKeepsEarlierMatchesAndFindsLaterOnes(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		changeRequests := func(request api.FileRequest) ([]api.RequestedFile, error) {
			return x.base.Service.(*base.Service).ChangeRequests(x.Context(), request)
		}
		expectRequests := func(expected ...api.Path) {
			time.Sleep(time.Minute)
			rows, err := changeRequests(api.FileRequest{Action: api.RequestList})
			var paths []api.Path
			for _, row := range rows {
				paths = append(paths, row.Path)
			}
			if !slices.Equal(paths, expected) || err != nil {
				x.Errorf("the requests are %q (error %v), expected %q", paths, err, expected)
			}
		}
		_, err := changeRequests(api.FileRequest{Action: api.RequestExpedite, IsStanding: true, FileQuery: api.FileQuery{Pattern: "*.HHZ"}})
		x.requireSuccess(err)
		x.station.MarkRelay(x.slow, custody.RelayRetired) // It carries only the catalogue.
		for _, path := range []string{"first.HHZ", "other.HHE", "second.HHZ"} {
			x.sendText(path, "1")
			time.Sleep(time.Minute)
			x.slow.Visit(x.station, x.base)
		}
		expectRequests("first.HHZ", "second.HHZ", "*.HHZ")
		if _, err := changeRequests(api.FileRequest{Action: api.RequestCancel, FileQuery: api.FileQuery{Pattern: "first.HHZ"}}); err == nil || !strings.Contains(err.Error(), "standing pattern") {
			x.Errorf("the cancellation of an earlier match returns %v, expected an error that names the standing pattern", err)
		}
		expectRequests("first.HHZ", "second.HHZ", "*.HHZ")
		x.fast.Visit(x.station, x.base)
		expectRequests("*.HHZ")
	})
}
