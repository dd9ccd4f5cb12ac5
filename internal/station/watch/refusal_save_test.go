package watch

import (
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

func TestRefusalIsSavedBeforeTheNextScan(t *testing.T) {
	f := newFixture(t, "")
	f.acceptErr, f.options.IsConnected = piece.ErrQuotaExceeded, func() bool { return false }
	f.writeFile("a", "1")
	f.advanceMinutes(0)
	f.uptime += 10 * time.Minute
	f.ScanNow(t.Context())
	f.restartWatcher(time.Hour)
	f.requireStates(map[string]fleet.FileState{"a": fleet.FileRefused})
}
