package store

import (
	"path"
	"sync/atomic"
	"testing"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

func TestAbandonedFileNeedsNoCertificate(t *testing.T) {
	var isCertificateLost atomic.Bool
	x := newChainFixture(t, vfs.NewMemory(), func(options *Options) {
		options.GetStationName = func(fleet.NodeID) (string, bool) {
			if isCertificateLost.Load() {
				return "", false
			}
			return "north", true
		}
	})
	increment := newSourceChain(0).addIncrement(100)
	x.sendFiles(increment)
	isCertificateLost.Store(true)
	x.advanceClock(8 * day)
	x.expectTree(map[string]*sourceFile{increment.versionName(path.Base(increment.Path)): increment})
}
