package daemon

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"courier/internal/api"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

// selfTest is a temporary fleet. Its keys are in root, and its stores in memory.
type selfTest struct {
	root      string
	authority *identity.Fleet
	memory    *vfs.Memory
	nodes     map[fleet.Role]api.Node
}

// RunSelfTest delivers a file through a temporary station, relay and base on the loopback interface.
func RunSelfTest(ctx context.Context) (err error) {
	test := selfTest{memory: vfs.NewMemory(), nodes: map[fleet.Role]api.Node{}}
	if test.root, err = os.MkdirTemp("", "courier-self-test-"); err != nil {
		return err
	}
	defer os.RemoveAll(test.root)
	if test.authority, err = identity.CreateFleet(filepath.Join(test.root, "fleet")); err != nil {
		return err
	}
	return test.runNodes(ctx, fleet.RoleBase, fleet.RoleStation, fleet.RoleRelay)
}

// runNodes starts a node for each of roles, calls deliverFile, and stops them.
func (t *selfTest) runNodes(ctx context.Context, roles ...fleet.Role) error {
	if len(roles) == 0 {
		return t.deliverFile(ctx)
	}
	directory, settings := filepath.Join(t.root, roles[0].String()), config.Default()
	settings.Listen, settings.Discovery, settings.StatusListen = "127.0.0.1:0", false, ""
	_, err := t.authority.Enroll(directory, identity.Enrollment{Name: roles[0].String(), Role: roles[0]})
	if err := errors.Join(err, InitializeStore(t.memory, directory, roles[0], settings, true)); err != nil {
		return err
	}
	ctx, stopNode := context.WithCancel(ctx)
	defer stopNode()
	return Run(ctx, Options{
		Directory: directory, Config: settings, FS: t.memory, Clock: clock.System, Logger: slog.New(slog.DiscardHandler),
		Control: func(ctx context.Context, node api.Node) error {
			defer stopNode()
			t.nodes[roles[0]] = node
			return t.runNodes(ctx, roles[1:]...)
		},
	})
}

func (t *selfTest) deliverFile(ctx context.Context) error {
	const sourcePath = "/source"
	content := bytes.Repeat([]byte("courier\n"), 1<<18)
	rand.Read(content[:len(content)/2]) // Half of it is compressible, and the rest fills several pieces.
	if err := vfs.WriteFileAtomic(t.memory, sourcePath, content, 0o600); err != nil {
		return err
	}
	station := t.nodes[fleet.RoleStation]
	if _, err := station.AcceptFile(ctx, api.Source{SourcePath: sourcePath, Path: "file"}, api.SendOptions{Priority: "normal"}, func(int64) {}); err != nil {
		return err
	}
	for _, peer := range []api.Node{station, t.nodes[fleet.RoleBase]} {
		status, err := peer.GetStatus(ctx)
		if err != nil {
			return err
		}
		if _, err := t.nodes[fleet.RoleRelay].Connect(ctx, status.ListenAddress); err != nil {
			return err
		}
	}
	return station.Wait(ctx, api.ConditionDelivered)
}
