package roletest

import (
	"path/filepath"

	"courier/internal/config"
	"courier/internal/role"
	"courier/internal/scheduler/bundling"
	"courier/internal/station"
	"courier/internal/storage/vfs"
)

// RestartWith stops the service, lets edit change its settings or its disk, and opens it again.
func (n *Node) RestartWith(edit func(*config.Config)) {
	n.stop()
	edit(&n.options.Config)
	n.startService()
}

// InjectFaults restarts the node on a disk whose operations fail with the result of inject.
func (n *Node) InjectFaults(inject func(op vfs.Op, path string) error) {
	n.RestartWith(func(*config.Config) { n.options.FS = vfs.Inject(n.Disk, inject) })
}

// ReplaceStationStore restarts a station with an empty store.
func (n *Node) ReplaceStationStore() {
	n.RestartWith(func(*config.Config) {
		n.RemoveTree(filepath.Join(nodeDirectory, role.StoreDirectoryName))
		n.requireSuccess(station.Initialize(n.Disk, nodeDirectory, false))
	})
}

// RemoveTree removes path and everything below it, if it exists.
func (n *Node) RemoveTree(path string) {
	entries, _ := n.Disk.ReadDir(path) // It fails unless path is a directory.
	for _, entry := range entries {
		n.RemoveTree(filepath.Join(path, entry.Name()))
	}
	n.requireSuccess(vfs.RemoveIfExists(n.Disk, path))
}

// SetBundlingPolicy applies from the next restart.
func (n *Node) SetBundlingPolicy(policy bundling.Policy) { n.options.BundlingPolicy = &policy }
