package cli_test

import (
	"os"
	"syscall"
	"testing"
)

func TestNewKeyBelongsToTheOwnerOfTheNodeDirectory(t *testing.T) {
	const userID = 54321
	t.Chdir(t.TempDir())
	enrollTestNode(t, "base", "")
	if err := os.Chown("node", userID, userID); err != nil {
		t.Skipf("cannot change the owner: %v", err)
	}
	requireNoErrors(t, os.Remove("node/identity.pem"))
	requireExitCode(t, 0, "recover -d node --fleet fleet --name base --approve new-key")
	info, err := os.Stat("node/identity.pem")
	requireNoErrors(t, err)
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != userID {
		t.Errorf("the key belongs to user ID %d, expected %d", owner, userID)
	}
}
