package base_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestContactLogIsCompleteAtShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		home := nodes.StartNode("base", fleet.RoleBase, 1<<30)
		synctest.Wait() // The contact falls into the pause after the log's first update.
		nodes.StartNode("truck", fleet.RoleRelay, 1<<30).Visit(home)
		home.InjectFaults(func(op vfs.Op, path string) error {
			if op == vfs.OpWrite && strings.Contains(path, "/contacts/") {
				t.Errorf("the restarted base wrote %s, expected no write", path)
			}
			return nil
		})
		synctest.Wait()
	})
}
