package store

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// A fileState says what a staged file waits for, and which goroutine may access its payloads.
//
//	receiving ──> assembling ──> verified ──> renamed ──> delivered ──> removed
//	               │      ^       │    ↕
//	               v      │       │   deferred
//	       receiving, mismatched, │
//	       held or postponed <────┘
//
// An expiry or an eviction removes a file that has not been renamed.
type fileState uint8

const (
	// In the first four states, writers, commits and the scrub share the payloads.
	stateReceiving  fileState = iota // a stripe has fewer than k blocks
	stateMismatched                  // no k pieces decode to the SHA-256, so the base pulls another
	stateHeld                        // checkHold forbids its delivery; complete, unless it was evicted
	statePostponed                   // complete, but an operation failed; Maintain retries it

	stateAssembling // queued for a worker of an assemblyPool, or owned by one
	stateVerified   // durable and read back; the deliverer owns it
	stateDeferred   // verified, but the hook is reading the file that it replaces
	stateRenamed    // has left staging, and is not yet durably in the history
	stateDelivered  // acked; its remaining payloads are being removed
	stateRemoved    // no longer in the store
)

func (state fileState) acceptsWrites() bool { return state <= statePostponed }

// hasBlocks reports whether the file's pieces still describe its payloads.
func (state fileState) hasBlocks() bool { return state < stateRenamed }

type fileSet map[manifest.FileID]*stagedFile

func (set fileSet) listSorted() []*stagedFile {
	return slices.SortedFunc(maps.Values(set), func(a, b *stagedFile) int { return a.ID.Compare(b.ID) })
}

// addFile returns a new file in stateReceiving. It requires mutex.
func (s *Store) addFile(header manifest.Header, secret manifest.Secret) *stagedFile {
	return s.addFileFrom(header, secret, nil)
}

// addFileFrom is addFile for a member of a bundle, unless memberPayload is nil.
func (s *Store) addFileFrom(header manifest.Header, secret manifest.Secret, memberPayload io.ReaderAt) *stagedFile {
	file := &stagedFile{File: staging.File{Header: header}, secret: secret}
	file.memberPayload = memberPayload
	if file.isMember() {
		file.content = s.staging.NewMemberPayload(header.ID)
	} else {
		*file.getDeliverable() = s.staging.NewPayload(header.ID, staging.DataSuffix)
		file.Parity = s.staging.NewPayload(header.ID, staging.ParitySuffix)
		if file.isEncoded() {
			file.Data = s.staging.NewPayload(header.ID, staging.EncodedSuffix)
		}
	}
	s.files[file.ID] = file
	s.dependencies.setStaged(file, true)
	s.filesByState[file.state][file.ID] = file
	return file
}

// setState is the only function that changes a file's state. From stateRenamed on, the file has no
// blocks, and every access to its payloads fails. It requires mutex.
func (s *Store) setState(file *stagedFile, state fileState) {
	if file.state.hasBlocks() && !state.hasBlocks() {
		s.releaseBlocks(file)
	}
	if isHeld := state == stateHeld; isHeld != (file.state == stateHeld) {
		if isHeld {
			s.dependencies.heldBytes += file.CountStagedBytes()
		} else {
			s.dependencies.heldBytes -= file.CountStagedBytes()
		}
	}
	delete(s.filesByState[file.state], file.ID)
	file.state, file.isListed = state, false
	if isHeld := state == stateHeld || s.awaitsExpansionSpace(file); isHeld != file.isReportedHeld {
		file.isReportedHeld = isHeld
		s.options.Observer.SetHeld(file.ID, isHeld)
	}
	s.chains.updateDependents(file)
	if state == stateRemoved {
		delete(s.files, file.ID)
		s.dependencies.setStaged(file, false)
	} else {
		s.filesByState[state][file.ID] = file
	}
	if state == stateVerified {
		s.hasUrgentVerified = s.hasUrgentVerified || file.Priority == manifest.PriorityUrgent
		s.verifiedBytes += file.getContentBytes()
		s.deliveryRequests.Notify()
	}
	if !file.isMember() || state == stateDeferred || state == stateRemoved { // Its bundle would wake only to wait again.
		file.notifyChange()
	}
	s.stateChanged.Broadcast()
}

// waitForChange releases mutex until the state or the error of file may have changed, or for a member until its delivery may have stopped.
// It returns false at Close.
func (s *Store) waitForChange(file *stagedFile) bool {
	if file.changed == nil {
		file.changed = make(chan struct{})
	}
	changed := file.changed
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-changed:
		return true
	case <-s.lifetime.Done():
		return false
	}
}

// notifyChange requires Store.mutex.
func (f *stagedFile) notifyChange() {
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

func (s *Store) forgetBlocks(file *stagedFile) {
	for _, p := range file.Pieces {
		for stripe := range p.Blocks {
			s.setBlock(file, p, stripe, staging.Block{})
		}
	}
}

func (s *Store) releaseBlocks(file *stagedFile) {
	s.forgetBlocks(file)
	file.Data.Close()
	file.Parity.Close()
	file.content.Close()
	delete(s.uncommitted, file.ID)
	delete(s.earlyFiles, file.ID)
}

// stopDelivery returns a file to a state that accepts writes, where the next commit reports its
// pieces. reason is nil for stateReceiving. It requires mutex.
func (s *Store) stopDelivery(file *stagedFile, state fileState, reason error) {
	if file.isMember() {
		s.dropMember(file, state, reason)
		return
	}
	// Decoding in place frees parity pieces, which are not damaged. The commit reports the remaining pieces.
	if !file.reported.Subtract(file.FindCompletePieces(staging.BlockWritten)).IsEmpty() {
		file.reported = piece.IndexSet{}
		s.options.Observer.EvictFile(file.ID)
	}
	file.err = reason
	s.setState(file, state)
	s.markUncommitted(file)
}

// postponeDelivery leaves a complete file for Maintain, which verifies it again. It requires mutex.
func (s *Store) postponeDelivery(file *stagedFile, cause error) {
	err := fmt.Errorf("deliver %q (%s): %w", file.secret.Path, file.ID, cause)
	if file.secret.IsBundle() { // The error of a member has its path.
		err = fmt.Errorf("bundle %s: %w", file.ID, cause)
	}
	if !file.isMember() && s.findDeliveryError() == nil {
		s.options.Logger.Error("delivery failed", "error", err)
	}
	s.stopDelivery(file, statePostponed, err)
}

// beginAccess reports whether file accepts writes. If so, no assembly touches its payloads until
// endAccess. Both require mutex.
func (s *Store) beginAccess(file *stagedFile) bool {
	if !file.state.acceptsWrites() {
		return false
	}
	file.accessCount++
	return true
}

func (s *Store) endAccess(file *stagedFile) {
	file.accessCount--
	if file.state == stateAssembling {
		s.stateChanged.Broadcast()
	}
}
