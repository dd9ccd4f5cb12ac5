package roletest

import (
	"path/filepath"

	"courier/internal/config"
	"courier/internal/role"
)

// ReplaceKey restarts n with a new key of f, and keeps its store. If f is another fleet, losesGossip must be true.
func (f *Fleet) ReplaceKey(n *Node, losesGossip bool) {
	n.RestartWith(func(*config.Config) {
		n.options.Identity = f.authority.EnrollNode(n.options.Identity.Name, n.options.Identity.Role)
		if losesGossip {
			n.RemoveTree(filepath.Join(nodeDirectory, role.StoreDirectoryName, "gossip"))
		}
	})
}
