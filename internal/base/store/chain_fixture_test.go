package store

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	day             = 24 * time.Hour
	growingFileName = "/growing/north/day"
)

// A sourceChain produces the deltas of the path "day" as a station does.
type sourceChain struct {
	sequence  uint32 // of the next delta; the first also names the basis
	isChained bool
	basisID   manifest.FileID
	previous  manifest.FileID
	known     []byte // what the station's checksums cover
	content   []byte
}

func newSourceChain(firstSequence uint32) *sourceChain {
	return &sourceChain{sequence: firstSequence, isChained: true, basisID: manifest.FileID{Station: 7, Epoch: 9, Sequence: manifest.FirstBasisSequence + firstSequence}}
}

func (c *sourceChain) addIncrement(tailBytes int, patches ...manifest.Extent) *sourceFile {
	return c.addDelta(manifest.DeltaIncrement, tailBytes, patches)
}

func (c *sourceChain) addVersion(tailBytes int, patches ...manifest.Extent) *sourceFile {
	return c.addDelta(manifest.DeltaVersion, tailBytes, patches)
}

// addDelta returns a delta with random literals. Its field content has the whole content.
func (c *sourceChain) addDelta(kind manifest.DeltaKind, tailBytes int, patches []manifest.Extent) *sourceFile {
	delta := &manifest.Delta{
		Kind: kind, IsChained: c.isChained, Basis: c.basisID, Previous: c.previous, KnownBytes: int64(len(c.content)), Patches: manifest.EncodePatches(patches),
	}
	delta.Checksum = requireValue(new(manifest.ReferenceHasher).ComputeChecksum(delta, bytes.NewReader(c.known)))
	f := newSource(c.sequence, "day", len(c.content)-int(delta.CountReferencedBytes())+tailBytes, func(f *sourceFile) { f.K, f.Delta = 1, delta })
	var content bytes.Buffer
	splicer := manifest.NewSplicer(&content, bytes.NewReader(c.content), delta)
	requireValue(splicer.Write(f.payload))
	requireValue(0, splicer.Flush())
	f.content = content.Bytes()
	if kind == manifest.DeltaIncrement {
		f.ID.Sequence += manifest.FirstPartSequence
	} else {
		f.SHA256 = sha256.Sum256(f.content)
		f.Encoding = manifest.Encoding{ContentBytes: f.SizeBytes, Checksum: manifest.UpdateChecksum(0, f.payload)}
	}
	c.known = slices.Concat(c.known, f.content[len(c.known):])
	if c.isChained {
		c.known = f.content
	}
	c.sequence++
	c.previous, c.content = f.ID, f.content
	return f.withEdit(func(*sourceFile) {})
}

// withEdit returns a copy of f that is sealed again after edit.
func (f *sourceFile) withEdit(edit func(*sourceFile)) *sourceFile {
	edited := *f
	edit(&edited)
	edited.manifest = requireValue(manifest.Seal(edited.Header, edited.Secret, baseKey.PublicKey(), zeroSigner{}))
	return &edited
}

// newReplacement returns the part that carries the version f whole.
func (f *sourceFile) newReplacement() *sourceFile {
	return f.withEdit(func(r *sourceFile) {
		r.Replaces = f.ID
		r.ID.Sequence += manifest.FirstPartSequence
		r.payload, r.SizeBytes = f.content, int64(len(f.content))
		r.Encoding = manifest.Encoding{ContentBytes: r.SizeBytes, Checksum: manifest.UpdateChecksum(0, r.payload)}
		r.Delta = &manifest.Delta{Kind: manifest.DeltaVersion, IsChained: true, Basis: f.Delta.Basis}
	})
}

// A chainFixture has a clock, and keeps the newest report of unusable deltas.
type chainFixture struct {
	*fixture
	elapsed  atomic.Int64
	unusable atomic.Pointer[custody.IDSet]
}

func newChainFixture(t *testing.T, disk vfs.FS, edits ...func(*Options)) *chainFixture {
	x := &chainFixture{fixture: newFixture(t, disk, "/")}
	x.restartStore(edits...)
	return x
}

func (x *chainFixture) restartStore(edits ...func(*Options)) {
	x.fixture.restartStore(append(edits, func(options *Options) {
		options.Now = func() fleet.Time { return fleet.ConvertTime(time.Unix(1_800_000_000, x.elapsed.Load())) }
		options.ReportUnusable = func(ids custody.IDSet) { x.unusable.Store(&ids) }
	})...)
}

func (x *chainFixture) advanceClock(duration time.Duration) {
	x.elapsed.Add(int64(duration))
	x.runMaintenance()
}

func (x *chainFixture) expectGrowing(expected []byte) {
	x.t.Helper()
	if content, _ := vfs.ReadFile(x.fs, growingFileName); !bytes.Equal(content, expected) {
		x.t.Errorf("the %d bytes of the growing file differ from the expected %d", len(content), len(expected))
	}
}

func (x *chainFixture) expectReport(ids ...manifest.FileID) {
	x.t.Helper()
	x.runMaintenance()
	if reported := x.unusable.Load(); !reported.Equal(custody.NewIDSet(ids...)) {
		x.t.Errorf("reported IDs are %v, expected %v", slices.Collect(reported.All()), ids)
	}
}

func (x *chainFixture) releaseBasisFiles() {
	requireSuccess(x.t, x.store.ReleaseBasisFiles(func(*history.Entry) bool { return false }))
}
