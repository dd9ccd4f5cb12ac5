package store

import (
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
)

func (markerRestoreState) ListSettled() custody.IDSet             { return custody.IDSet{} }
func (markerRestoreState) IsResendRequested(manifest.FileID) bool { return false }
func (markerRestoreState) GetArchival() custody.Archival          { return custody.Archival{} }

func (markerRestoreState) ChangeResendRequests(_, _ custody.IDSet) {}
func (markerRestoreState) GetTakeoverAnswer(fleet.NodeID) (custody.TakeoverAnswer, bool) {
	return custody.TakeoverAnswer{}, false
}

// confirmedRestoreState is that of a restored and confirmed base.
type confirmedRestoreState struct {
	markerRestoreState
	isExportRequired bool
	isExportWaived   atomic.Bool // by the operator, until the next takeover
	answer           custody.TakeoverAnswer
	acked            custody.IDSet
	archival         custody.Archival
	requested        atomic.Pointer[custody.IDSet]
}

func (r *confirmedRestoreState) install(options *Options) {
	r.markerRestoreState = options.Restore.(markerRestoreState)
	options.Restore = r
	r.requested.Store(&custody.IDSet{})
}

func (*confirmedRestoreState) WasRestored() bool               { return true }
func (r *confirmedRestoreState) ListDelivered() custody.IDSet  { return r.acked }
func (r *confirmedRestoreState) GetArchival() custody.Archival { return r.archival }
func (r *confirmedRestoreState) ListSettled() custody.IDSet {
	return r.acked.Union(*r.requested.Load())
}
func (r *confirmedRestoreState) GetTakeoverAnswer(fleet.NodeID) (custody.TakeoverAnswer, bool) {
	return r.answer, r.isExportRequired && !r.isExportWaived.Load()
}

func (r *confirmedRestoreState) ChangeResendRequests(added, withdrawn custody.IDSet) {
	r.requested.Store(new(r.requested.Load().Union(added).Subtract(withdrawn)))
}

func (r *confirmedRestoreState) IsResendRequested(id manifest.FileID) bool {
	return r.requested.Load().Contains(id)
}

func setTakeover(isExportRequired bool) func(*Options) {
	return (&confirmedRestoreState{isExportRequired: isExportRequired}).install
}

// newAnsweredState returns the state of a restored base whose station has cleared the files from firstSequence on.
func newAnsweredState(firstSequence uint32, acked custody.IDSet) *confirmedRestoreState {
	firstID := manifest.FileID{Station: 7, Epoch: 9, Sequence: firstSequence}
	return &confirmedRestoreState{isExportRequired: true, acked: acked, answer: custody.TakeoverAnswer{HasClearance: true, FirstNewIDs: []manifest.FileID{firstID}}}
}

// A testExport is what a station exports. The zero value is that of an intact store whose base lacks nothing.
type testExport struct {
	rows        []*sourceFile
	wasRestored bool
}

var testExportID = manifest.FileID{Station: 7, Epoch: 9, Sequence: manifest.FirstExportSequence}

func (e testExport) buildChunk() *export.Chunk {
	chunk := &export.Chunk{Summary: export.Summary{WasRestored: e.wasRestored}, Exported: collectIDs(e.rows...)}
	if !e.wasRestored {
		chunk.Vouched = custody.NewEpochSet(7, 9)
	}
	for _, f := range e.rows {
		row := history.NewEntry(f.Header, f.Secret)
		row.Outcome = history.Expired
		chunk.Rows = append(chunk.Rows, row)
	}
	return chunk
}

// newChunkSource returns the payload of chunk as its station sends it.
func newChunkSource(index uint32, chunk *export.Chunk) *sourceFile {
	f := &sourceFile{Header: manifest.Header{ID: testExportID, K: 1, BlockBytes: 1 << 16}, Secret: manifest.Secret{IsExport: true}, payload: chunk.Encode()}
	f.ID.Sequence, f.SizeBytes = f.ID.Sequence+index, int64(len(f.payload))
	hasher := manifest.NewHasher(f.Header)
	requireValue(hasher.Write(f.payload))
	f.SHA256, f.Checkpoints = hasher.Sum()
	f.manifest = requireValue(manifest.Seal(f.Header, f.Secret, baseKey.PublicKey(), zeroSigner{}))
	return f
}

// restoreBase restarts the store with state, and imports e.
func (x *fixture) restoreBase(state *confirmedRestoreState, e testExport, edits ...func(*Options)) {
	x.t.Helper()
	x.restartStore(append([]func(*Options){state.install}, edits...)...)
	x.sendFiles(newChunkSource(0, e.buildChunk()))
	x.waitForDeliveries()
}

// acceptVersions has the effect of "confirm --accept-versions" on the files that the base has.
func (x *fixture) acceptVersions() {
	x.t.Helper()
	requireSuccess(x.t, x.store.AcceptVersions())
	if state, wasRestored := x.store.options.Restore.(*confirmedRestoreState); wasRestored {
		state.isExportWaived.Store(true)
	}
	requireSuccess(x.t, x.store.RemoveSettled(custody.IDSet{}.Contains))
	x.waitForDeliveries()
}

func (x *fixture) expectUndecided(files ...*sourceFile) {
	x.t.Helper()
	if actual := x.store.deliveries.ListUndecided(); !actual.Equal(collectIDs(files...)) {
		x.t.Errorf("the undecided files are %v, expected %v", actual, collectIDs(files...))
	}
}
