package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// newChain returns two increments and the version that ends them, and the content of that version.
func newChain(literalBytes [3]int) (chain []*sourceFile, content []byte) {
	var previous manifest.FileID
	for index, sequence := range []uint32{manifest.FirstPartSequence, manifest.FirstPartSequence + 1, 0} {
		f := newSource(sequence, "day", literalBytes[index], func(f *sourceFile) { f.K, f.Version = 1, uint64(len(chain)) })
		f.Delta = &manifest.Delta{
			Kind: manifest.DeltaIncrement, Basis: manifest.FileID{Sequence: manifest.FirstBasisSequence}, Previous: previous,
			KnownBytes: int64(len(content)), Checksum: manifest.UpdateChecksum(0, content),
		}
		content = append(content, f.content...)
		if f.ID.IsFile() {
			f.Delta.Kind, f.SHA256 = manifest.DeltaVersion, sha256.Sum256(content)
			f.Encoding = manifest.Encoding{ContentBytes: f.SizeBytes, Checksum: manifest.UpdateChecksum(0, f.payload)}
		}
		f.manifest = requireValue(manifest.Seal(f.Header, f.Secret, baseKey.PublicKey(), zeroSigner{}))
		chain, previous = append(chain, f), f.ID
	}
	return chain, content
}

func TestAckedIncrementsSurviveEveryDiskFault(t *testing.T) {
	t.Parallel()
	for name, wrapDisk := range map[string]func(vfs.FS) vfs.FS{
		"beside the basis": func(disk vfs.FS) vfs.FS { return disk },
		"in place":         func(disk vfs.FS) vfs.FS { return lowSpaceFS{disk, 150} },
	} {
		t.Run(name, func(t *testing.T) { runChainWithFaults(t, wrapDisk) })
	}
}

// lowSpaceFS always reports freeBytes.
type lowSpaceFS struct {
	vfs.FS
	freeBytes int64
}

func (l lowSpaceFS) GetSpace(string) (vfs.Space, error) {
	return vfs.Space{FreeBytes: l.freeBytes, TotalBytes: l.freeBytes}, nil
}

func runChainWithFaults(t *testing.T, wrapDisk func(vfs.FS) vfs.FS) {
	chain, content := newChain([3]int{100, 100, 100})
	vfstest.Run(t, func() vfstest.Trial {
		var acked map[manifest.FileID]bool
		// sendUnacked sends the newest first, so that each file has to wait for the next.
		sendUnacked := func(fileSystem vfs.FS) (map[manifest.FileID]bool, error) {
			store, observed, err := openStore(wrapDisk(fileSystem), memoryLayout)
			if err != nil {
				return nil, err
			}
			earlier := acked
			err = store.RemoveSettled(func(id manifest.FileID) bool { return earlier[id] })
			for _, f := range []*sourceFile{chain[2], chain[1], chain[0]} {
				if !earlier[f.ID] {
					err = errors.Join(err, writePieces(store, f, 0), commitAll(store))
				}
			}
			err = errors.Join(err, commitAll(store), store.Close())
			return observed.delivered, err
		}
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error { return Initialize(fileSystem, memoryLayout, true) },
			Run: func(fileSystem vfs.FS) (err error) {
				acked, err = sendUnacked(fileSystem)
				return err
			},
			Check: func(fileSystem vfs.FS) error {
				_, sendErr := sendUnacked(fileSystem)
				if delivered, err := vfs.ReadFile(fileSystem, "/delivered/north/day"); !bytes.Equal(delivered, content) {
					return fmt.Errorf("%d bytes delivered after the acks %v, expected %d: %w", len(delivered), acked, len(content), errors.Join(sendErr, err))
				}
				return nil
			},
		}
	})
}

func TestGrownFileNeedsLittleMoreSpaceThanItsContent(t *testing.T) {
	const capacityBytes = 2_600_000
	chain, content := newChain([3]int{100_000, 1_800_000, 100_000})
	refill := newSource(manifest.FirstPartSequence+2, "day", 0, func(f *sourceFile) {
		f.K, f.content = 1, content[:chain[2].Delta.KnownBytes]
		f.Delta = &manifest.Delta{Kind: manifest.DeltaRefill, Basis: chain[2].Delta.Basis}
	})
	for name, sendChain := range map[string]func(*fixture){
		"large increment": func(x *fixture) {
			x.sendPieces(chain[0], 0)
			x.sendPieces(chain[1], 0)
			x.sendPieces(chain[2], 0)
		},
		"refill of a damaged basis": func(x *fixture) {
			x.fs.(sparseFS).addCapacity(capacityBytes) // so that the base acks the increments
			x.sendFiles(chain[0], chain[1])
			x.fs.(sparseFS).addCapacity(-capacityBytes)
			x.flipBit(growingFileName, 5)
			x.sendPieces(chain[2], 0)
			requireSuccess(t, x.store.RemoveDamagedBasisFiles(func(history.PathKey) bool { return false }))
			requireValue(x.fs.Stat(growingFileName))
			requireSuccess(t, x.store.RemoveDamagedBasisFiles(func(history.PathKey) bool { return true }))
			x.sendPieces(refill, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newFixture(t, newSparseFS(capacityBytes), "/")
			sendChain(x)
			x.runMaintenance()
			x.expectTree(map[string]*sourceFile{chain[2].outputName(): {Secret: chain[2].Secret, content: content}})
			x.expectEmptyStaging()
		})
	}
}

func TestPatchesAreAppliedInPlaceOnARealDisk(t *testing.T) {
	const patchStart, patchBytes, literalBytes = 100, 5000, 600_000
	x := newFixture(t, lowSpaceFS{vfs.OS, 1_220_000}, t.TempDir()) // too little for a second copy of an increment
	chain, _ := newChain([3]int{literalBytes, literalBytes, literalBytes})
	content := bytes.Clone(chain[0].content)
	for _, f := range chain[1:] {
		f.Delta.KnownBytes = int64(len(content))
		f.Delta.Patches = manifest.EncodePatches([]manifest.Extent{{Start: patchStart, End: patchStart + patchBytes}})
		f.Delta.Checksum = manifest.UpdateChecksum(manifest.UpdateChecksum(0, content[:patchStart]), content[patchStart+patchBytes:])
		copy(content[patchStart:], f.content[:patchBytes])
		content = append(content, f.content[patchBytes:]...)
		if f.ID.IsFile() {
			f.SHA256 = sha256.Sum256(content)
		}
		f.manifest = requireValue(manifest.Seal(f.Header, f.Secret, baseKey.PublicKey(), zeroSigner{}))
	}
	x.sendFiles(chain[0], chain[1])
	x.fs = lowSpaceFS{vfs.OS, literalBytes - 1}
	x.restartStore()
	requireSuccess(t, x.store.RemoveSettled(func(id manifest.FileID) bool { return !id.IsFile() }))
	x.sendFiles(chain[2])
	x.expectTree(map[string]*sourceFile{chain[2].outputName(): {Secret: chain[2].Secret, content: content}})
}
