package test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

func TestFollowerPassesEveryResponseWhole(t *testing.T) {
	g := newBaseGroup(t)
	follower := g.listOthers(g.growGroup())[0]
	g.sendFiles(100)
	g.checkMembers(g.members...)
	client := api.NewClient(follower.Directory)
	var callers errgroup.Group
	callers.SetLimit(8)
	for range 500 {
		callers.Go(func() error {
			return api.ChecksumsEndpoint.Stream(context.Background(), client, api.ChecksumQuery{}, func(api.Checksum) error { return nil })
		})
	}
	requireSuccess(t, callers.Wait())
}

func TestFollowerVerifiesItsOwnTreeDuringDeliveries(t *testing.T) {
	g := newBaseGroup(t)
	leader := g.growGroup()
	follower := g.listOthers(leader)[0]
	g.sendFiles(20)
	g.checkMembers(g.members...)
	for range 10 {
		clitest.WriteRandomFile(t, filepath.Join(g.sources, "1/1.tmp"), 300e3)
		g.station.Send(g.sources)
		follower.MustRun("verify")
	}
	requireSuccess(t, os.Remove(follower.GetDeliveredPath("station", "data/2/2.tmp")))
	if result := follower.Run("verify"); result.ExitCode != 1 || strings.Count(result.Stdout, "\n") != 1 || !strings.Contains(result.Stdout, "missing  "+follower.Directory) {
		t.Errorf("verify returned %+v, expected one missing file of the follower", result)
	}
	leader.MustRun("verify")
}
