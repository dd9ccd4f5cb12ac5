package store

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// revokedKeys is a revoked key whose cut-off includes only validID.
type revokedKeys struct{ validID manifest.FileID }

func (revokedKeys) FindSignerGeneration(*manifest.Manifest) uint64 { return 1 }

func (k revokedKeys) IsBeyondCutOff(id manifest.FileID, generation uint64) bool {
	return generation == 1 && id != k.validID
}

func TestOnlyTheIncrementsOfAValidVersionPassTheCutOff(t *testing.T) {
	source := newSourceChain(0)
	first, second, version, later := source.addIncrement(100), source.addIncrement(200), source.addVersion(50), source.addIncrement(10)
	x := newChainFixture(t, vfs.NewMemory(), func(options *Options) { options.Keys = revokedKeys{version.ID} })
	x.sendFiles(first, second, later, source.addVersion(10).newReplacement())
	x.expectAcks()
	x.sendFiles(version)
	x.runMaintenance()
	x.waitForDeliveries()
	x.expectAcks(first, second, version)
}
