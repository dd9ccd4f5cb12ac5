package node

import "courier/internal/storage/vfs"

// CheckFactSpace returns ENOSPC if the disk is so full that not even the reserve can take a new fact. [Node.Flush] frees
// settled files regardless, which is safe only for a fact that a peer has too.
func (n *Node) CheckFactSpace() error {
	n.flushMutex.Lock()
	defer n.flushMutex.Unlock()
	if n.reserve == nil {
		return nil
	}
	if err := n.reserve.CheckOverwrite(); vfs.IsNoSpace(err) {
		return err
	}
	return nil // Flush reports any other error.
}
