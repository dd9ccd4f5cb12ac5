package watch

import (
	"os"
	"testing"

	"courier/internal/fleet"
)

func TestGracePeriodOnlyDelaysAPermittedRemoval(t *testing.T) {
	requireLeases(t)
	for removeWhen, undeliveredMinutes := range map[string]int{"accepted": 3, "delivered": 45} {
		f := newFixture(t, "remove_after = '30m'\nremove_when = '"+removeWhen+"'")
		path := f.writeFile("a", "content")
		f.advanceMinutes(undeliveredMinutes)
		f.latest["a"].State, f.latest["a"].SettledAt = fleet.FileDelivered, fleet.ConvertTime(f.Now())
		f.advanceMinutes(15)
		f.restartWatcher(0)
		f.advanceMinutes(10)
		if _, err := os.Stat(path); err != nil {
			t.Errorf("remove_when=%s: %v, expected the file to stay for 30 minutes", removeWhen, err)
		}
		f.advanceMinutes(10)
		f.requireOnlyAccepted("content")
	}
}
