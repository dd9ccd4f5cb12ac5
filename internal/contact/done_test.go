package contact_test

import (
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

func TestContactIsNotDoneBeforeAPreemptedTransferResumes(t *testing.T) {
	runWithFleet(t, func(t *testing.T, station, _, base *roletest.Node) {
		station.Send("large", 8*megabyte, api.SendOptions{})
		pair := connectNodes(t, station, base, megabyte)
		time.Sleep(time.Second)
		station.Send("alert", 1000, api.SendOptions{Priority: "urgent"})
		for start := time.Now(); !pair.sides[1].GetStatus().IsDone && time.Since(start) < time.Minute; {
			time.Sleep(10 * time.Millisecond)
		}
		if file := base.GetFile("large"); file.State != fleet.FileDelivered {
			t.Errorf("the preempted file is %s when the contact is done, expected delivered", file.State)
		}
	})
}
