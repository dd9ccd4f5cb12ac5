package cli_test

import (
	"bytes"
	"os"
	"testing"

	"courier/internal/knownbug"
)

func TestRecoverUpdatesTheRosterOfARestoredBase(t *testing.T) {
	knownbug.Expect(t, "F9", "the roster lacks")
	t.Chdir(t.TempDir())
	requireExitCode(t, 0, "init fleet fleet")
	requireExitCode(t, 0, "init node base --fleet fleet --name base --role base")
	requireExitCode(t, 0, "init node truck --fleet fleet --name truck --role relay")
	backup, backupErr := os.ReadFile("base/roster.pem")
	requireExitCode(t, 0, "init node drone --fleet fleet --name drone --role relay")
	expected, err := os.ReadFile("base/roster.pem")
	requireNoErrors(t, backupErr, err, os.WriteFile("base/roster.pem", backup, 0o644))
	requireExitCode(t, 0, "recover -d base --fleet fleet")
	if roster, err := os.ReadFile("base/roster.pem"); !bytes.Equal(roster, expected) {
		t.Errorf("the roster lacks the relay that was enrolled after the backup (error %v)", err)
	}
}
