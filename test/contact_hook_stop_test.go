package test

import (
	"os"
	"path/filepath"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func TestSlowContactHookReportsTheShutdown(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	relay := fleet.AddNode("truck", "relay").Configure(func(settings *config.Config) {
		// The first run fails, so that the state is still unreported at the shutdown.
		settings.ContactHook = []string{"sh", "-c", `[ -e started ] || { touch started; exit 1; }; sleep 3; printf %s "$COURIER_CONTACT_STATE" >lamp`}
	}).Start()
	clitest.WaitUntil(t, "the hook has run", func() bool {
		_, err := os.Stat(filepath.Join(relay.Directory, "started"))
		return err == nil
	})
	relay.Stop()
	if lamp, err := os.ReadFile(filepath.Join(relay.Directory, "lamp")); string(lamp) != string(api.DepartureNoContact) {
		t.Errorf("the lamp shows %q (error %v), expected %q", lamp, err, api.DepartureNoContact)
	}
}
