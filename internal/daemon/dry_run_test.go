package daemon

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/api"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
	"courier/internal/storage/vfs"
)

// createNode returns the options of a new node that stops as soon as it has started.
func createNode(t *testing.T, authority identitytest.Fleet, nodeRole fleet.Role) Options {
	options := Options{Directory: t.TempDir(), Config: config.Default(), FS: vfs.OS, Clock: clock.System, Logger: slog.New(slog.DiscardHandler)}
	options.Config.Listen, options.Config.Discovery = "127.0.0.1:0", false
	options.Control = func(context.Context, api.Node) error { return context.Canceled }
	options.ApplyFlags = func(*config.Config) (*slog.Logger, error) { return options.Logger, nil }
	_, err := authority.Enroll(options.Directory, identity.Enrollment{Name: nodeRole.String(), Role: nodeRole})
	if err := errors.Join(err, InitializeStore(vfs.OS, options.Directory, nodeRole, options.Config, true)); err != nil {
		t.Fatal(err)
	}
	return options
}

// hashTree returns the hash of each file below root. A directory counts as an empty file.
func hashTree(t *testing.T, root string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return hashes
}

func TestDryRunOpensTheStoreAndChangesNothing(t *testing.T) {
	authority := identitytest.NewFleet(t)
	for _, nodeRole := range []fleet.Role{fleet.RoleBase, fleet.RoleStation, fleet.RoleRelay} {
		options := createNode(t, authority, nodeRole)
		for range 2 { // before and after the first run
			expected := hashTree(t, options.Directory)
			if err := DryRun(options); err != nil || !maps.Equal(hashTree(t, options.Directory), expected) {
				t.Errorf("DryRun of a %s = %v and left %v, expected %v", nodeRole, err, hashTree(t, options.Directory), expected)
			}
			if err := Run(t.Context(), options); !errors.Is(err, context.Canceled) {
				t.Fatal(err)
			}
		}
		if err := os.RemoveAll(filepath.Join(options.Directory, StoreDirectoryName)); err != nil || DryRun(options) == nil {
			t.Errorf("DryRun of a %s without a store succeeded (removal error %v), expected an error", nodeRole, err)
		}
	}
}
