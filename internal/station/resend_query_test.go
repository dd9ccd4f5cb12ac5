package station_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestNewFileDropsNoCopyThatAQuerySelects(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	base, sender := nodes.StartNode("base", fleet.RoleBase, 1e9), nodes.StartNode("station", fleet.RoleStation, 1e6)
	base.SetDeliveryHook(func(map[string]string) error { return errors.New("the uplink is down") })
	sender.Visit(base)
	sender.Send("requested", 200_000, api.SendOptions{})
	sender.Send("other", 500_000, api.SendOptions{})
	sender.Visit(base)

	identity := sender.GetCore().Identity
	key, err := identity.GetOpeningKey()
	if err != nil {
		t.Fatal(err)
	}
	sealed, err := catalogue.Selector{Pattern: "requested"}.Seal(key.PublicKey())
	if err != nil {
		t.Fatal(err)
	}
	var records []*custody.Record
	base.GetCore().Node.WithState(func(state *node.State) {
		query := custody.ResendQuery{Files: state.Ledger.Delivered(), SealedToStation: sealed}
		state.Ledger.Publish(&custody.ResendQueries{Station: identity.ID, Queries: []custody.ResendQuery{query}})
		records = slices.Collect(state.Ledger.Records())
	})
	content := make([]byte, 400_000)
	_, _ = rand.Read(content) // It cannot fail.
	writeErr := vfs.WriteFileAtomic(sender.Disk, "/new", content, 0o600)
	if _, err := sender.GetCore().Node.MergeRecords(records...); errors.Join(writeErr, err) != nil {
		t.Fatal(writeErr, err)
	}
	acceptNewFile := func() error {
		_, err := sender.AcceptFile(t.Context(), api.Source{SourcePath: "/new", Path: "new"}, api.SendOptions{Priority: "normal"}, func(int64) {})
		return err
	}
	err = acceptNewFile() // It may be refused until the query is resolved.
	roletest.WaitUntil(t, "the query is resolved", func() bool { return !sender.IsPreparingFiles() })
	if files := sender.QueryFiles(api.FileQuery{Pattern: "requested"}); len(files) != 2 {
		t.Errorf("the station lists %d files for the pattern, expected the file and its resend", len(files))
	}
	if err != nil {
		err = acceptNewFile()
	}
	if err != nil {
		t.Errorf("AcceptFile returned %v, expected it to drop the copy that the query does not select", err)
	}
}
