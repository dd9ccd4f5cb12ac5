package link

import (
	"testing"
	"time"

	"courier/internal/knownbug"
)

func TestUsedUpBudgetRefillsAtAStationThatIsMostlySwitchedOff(t *testing.T) {
	knownbug.Expect(t, "link-switched-off", "no dial is due")
	owner, guest := startNode(t, satellite), startNode(t)
	runContact(t, owner, guest, budgetBytes)
	for range 7 { // Each day has 10 minutes of uptime.
		owner.uptime += 10 * time.Minute
		owner.Save()
		owner.restart()
	}
	if !owner.ListLinks()[0].IsDialDue() {
		t.Error("no dial is due after a week, expected one that learns the time from the peer")
	}
}
