//go:build !linux

package release

func (*pinnedFleet) mountFleetDisk()       {}
func (*pinnedFleet) interruptConversions() {}
