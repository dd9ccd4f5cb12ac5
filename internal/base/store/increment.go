package store

import (
	"errors"
	"io"

	"courier/internal/base/store/basis"
	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// isIncrement reports whether f only changes a basis. The refills of release 0.2.0 count as increments.
func (f *stagedFile) isIncrement() bool { return f.secret.Delta != nil && !f.secret.Delta.IsSpliced() }

// applyIncrement durably writes the literals of an increment to its basis.
func (a *deltaAssembly) applyIncrement() error {
	if err := a.store.assembleFile(a.file); err != nil {
		return err
	}
	switch err := a.chain.basis.Load(); {
	case err != nil:
		return wrapIfUnreadable(err)
	case a.delta.Kind == manifest.DeltaRefill:
		return a.applyRefill()
	case a.isApplied():
		return nil
	case a.delta.HasReference():
		if err := a.tryCopies(a.prepareBasis); err != nil {
			return err
		}
	}
	return a.applyLiterals(a.describeIncrement(), a.delta)
}

func (a *deltaAssembly) describeIncrement() basis.State {
	return basis.State{Entry: a.entry, Increment: *a.delta, IncrementID: a.entry.ID, PrefixID: a.describeState(a.entry).PrefixID}
}

// prepareBasis gives the basis the known bytes from the file at path, or returns errUnusable. An increment has
// no SHA-256 of them, so another copy must have that of the previous version.
func (a *deltaAssembly) prepareBasis(path string) error {
	if path != a.chain.basis.Path {
		previous := a.getPreviousEntry()
		if previous == nil || !a.store.tree.StartsWith(path, previous) {
			return errUnusable
		}
		a.store.chains.reclaimSpace(previous.SizeBytes, a.chain.id)
		err := a.store.tree.ReadRegularFile(path, func(content basis.Reader) error {
			return a.applyChange(a.describeState(*previous), &manifest.Delta{}, content)
		})
		if err != nil {
			return err
		}
	}
	state := a.chain.basis.GetState()
	if state.IsShared || a.delta.IsChained && state.Entry.ID != a.delta.Previous {
		return errUnusable
	}
	checksum, err := a.chain.basis.ComputeChecksum(a.store.lifetime, a.delta)
	if err != nil || checksum == a.delta.Checksum {
		return err
	}
	return a.adoptChecksum(checksum)
}

// adoptChecksum accepts an intact basis of the right size for an increment of release 0.2.0, whose checksum
// ignores the patches of earlier versions.
func (a *deltaAssembly) adoptChecksum(checksum uint32) error {
	newest := a.chain.basis.GetState().Entry
	if a.delta.IsChained || newest.SizeBytes != a.delta.KnownBytes || newest.SHA256 == (history.Entry{}).SHA256 {
		return errUnusable
	}
	_, err := a.chain.basis.Verify(a.store.lifetime)
	if errors.Is(err, basis.ErrDamaged) {
		return errUnusable
	}
	a.delta = new(*a.delta)
	a.delta.Checksum = checksum
	return err
}

// applyRefill restores the start of a basis for the deltas of release 0.2.0.
func (a *deltaAssembly) applyRefill() error {
	state := a.chain.basis.GetState()
	switch {
	case state.Entry.SizeBytes >= a.entry.SizeBytes && !a.store.dependencies.hasUnusableDelta(a.chain.id):
		return nil
	case state.Entry.SizeBytes > a.entry.SizeBytes && !state.IsShared:
		start := &manifest.Delta{KnownBytes: state.Entry.SizeBytes, Patches: manifest.EncodePatches([]manifest.Extent{{End: a.entry.SizeBytes}})}
		return a.applyLiterals(state, start)
	default:
		return a.applyLiterals(a.describeIncrement(), a.delta)
	}
}

// applyLiterals changes the basis by the literals of changed, which the deliverable has. It frees the appended
// ones meanwhile if the disk cannot hold them twice.
func (a *deltaAssembly) applyLiterals(next basis.State, changed *manifest.Delta) error {
	s, literalBytes := a.store, a.file.getContentBytes()
	return a.file.getDeliverable().Read(func(file vfs.File) error {
		var literals io.ReaderAt = file
		if s.chains.reclaimSpace(literalBytes, a.chain.id) < 2*literalBytes && s.space.canPunchHoles {
			appendedBytes := max(next.Entry.SizeBytes-a.chain.basis.GetState().Entry.SizeBytes, 0)
			literals = staging.NewConsumingReader(file, literalBytes-appendedBytes)
		}
		extents := append(changed.ListPatches(), manifest.Extent{Start: changed.KnownBytes, End: next.Entry.SizeBytes})
		return a.applyChange(next, changed, basis.Reader{Context: s.lifetime, Source: literalReader{literals, extents}})
	})
}

// A literalReader reads the literals of a delta at their offsets in the content. No read may span two extents.
type literalReader struct {
	literals io.ReaderAt
	extents  []manifest.Extent
}

func (r literalReader) ReadAt(data []byte, offset int64) (int, error) {
	var literalOffset int64
	for _, extent := range r.extents {
		literalOffset += max(min(offset, extent.End)-extent.Start, 0)
	}
	return r.literals.ReadAt(data, literalOffset)
}
