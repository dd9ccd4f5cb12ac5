package forecast_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler/forecast"
)

// Six trucks leave an hour apart on trips of 10 hours. After 14 hours, the last one is not due yet.
func TestOutageShareOfARelayThatIsNotDue(t *testing.T) {
	const truckCount, sampleCount = 6, 1000
	for name, test := range map[string]struct {
		baseNews           fleet.Time
		hasPreviousArrived bool
		minShare, maxShare float64
	}{
		"no news is no evidence":          {departure, false, 0.01, 0.1},
		"the earlier trucks are missing":  {departure + 14*hour, false, 0.5, 0.76},
		"the truck before it is not lost": {departure + 14*hour, true, 0, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			const now = departure + 14*hour
			profiles := map[fleet.NodeID]*custody.Profile{baseID: {Role: fleet.RoleBase, Time: test.baseNews}}
			var visits []custody.Visit
			for i := range truckCount {
				offset := fleet.Time(i) * hour
				id, truck := feederID+fleet.NodeID(1+i), listDailyProfiles(0)[truckID]
				for j := range truck.Visits {
					truck.Visits[j].Start += offset
				}
				truck.Time += offset
				profiles[id], visits = truck, append(visits, custody.Visit{Peer: id, Start: truck.Time})
			}
			last := visits[truckCount-1].Peer
			if test.hasPreviousArrived {
				profiles[last-1].Time = now
			}

			lostCount := 0
			model := forecast.Fit(newStation(profiles), now)
			for _, outage := range model.SampleOutages(append(visits, custody.Visit{Peer: feederID, Start: now}), now, sampleCount) {
				future := forecast.NoFuture
				future.Insert(forecast.Window{Hours: 4})
				if outage.RemoveWindows(last, &future); future == forecast.NoFuture {
					lostCount++
				}
			}
			if share := float64(lostCount) / sampleCount; share < test.minShare || share > test.maxShare {
				t.Errorf("the last truck is lost in a share of %.3f, expected %v to %v", share, test.minShare, test.maxShare)
			}
		})
	}
}
