package delivery

import (
	"cmp"
	"errors"

	"courier/internal/base/store/idfile"
	"courier/internal/base/store/placement"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A file is undecided while no node can say whether it is the newest version of its path. It then stays staged, or its hook
// waits. Nothing of that is stored: a start finds such files again.

const (
	acceptedFileName          = "accepted"
	precedeAcceptanceFileName = "precede-acceptance"
	// maxReviewsPerCall bounds the time for which a review keeps deliveries waiting.
	maxReviewsPerCall = 256
)

// ErrUndecided reports a file that is in [Registry.ListUndecided].
var ErrUndecided = errors.New(`an earlier base may have delivered a newer version; waiting for its station or for "courier confirm --accept-versions"`)

type undecidedState struct {
	// These are the fields of [placement.Knowledge], unless another takeover has followed.
	accepted, precedeAcceptance idfile.Set

	// Guarded by Registry.mutex.
	files       custody.IDSet
	staged      map[manifest.FileID]*Delivery // those of files that have no entry
	repeats     custody.IDSet                 // the files whose latest plan or review has found a held copy
	unreviewed  custody.IDSet                 // the rest of the current pass over files
	needsReview bool                          // another pass must follow
}

// loadUndecided requires the history.
func (r *Registry) loadUndecided() error {
	u := &r.undecided
	return errors.Join(u.accepted.OpenFile(r.LocateIDFile(acceptedFileName)), u.precedeAcceptance.OpenFile(r.LocateIDFile(precedeAcceptanceFileName)), r.loadUnconfirmed())
}

// markUndecided takes the delivery of a staged file, or nil.
func (r *Registry) markUndecided(id manifest.FileID, d *Delivery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	u := &r.undecided
	u.files, u.needsReview = u.files.Union(custody.NewIDSet(id)), true
	if d != nil {
		u.staged[id] = d
	}
}

// ListUndecided returns the files whose delivery or hook waits, because they may not be the newest versions.
func (r *Registry) ListUndecided() custody.IDSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.undecided.files
}

// ListHeldRepeats returns the undecided files that have the content of a held row. Its ack or a plain confirmation ends that wait.
func (r *Registry) ListHeldRepeats() custody.IDSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.undecided.repeats.Intersect(r.undecided.files)
}

// updateHeldRepeats takes the latest input of an undecided, staged file.
func (r *Registry) updateHeldRepeats(in placement.Input) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if u, id := &r.undecided, in.Candidate.ID; in.AwaitsHeldCopy() {
		u.repeats = u.repeats.Union(custody.NewIDSet(id))
	} else if u.repeats.Contains(id) {
		u.repeats = u.repeats.Subtract(custody.NewIDSet(id))
	}
}

// AcceptVersions durably confirms the delivered and the undecided files, and stagedIDs, in place of their stations.
func (r *Registry) AcceptVersions(stagedIDs custody.IDSet) error {
	if _, isFirst := r.options.Restore.GetTakeoverAnswer(0); isFirst || r.undecided.accepted.Load().IsEmpty() {
		if err := r.undecided.precedeAcceptance.AddIDs(r.ListDelivered()); err != nil {
			return err
		}
	}
	return r.undecided.accepted.AddIDs(r.ListDelivered().Union(r.ListUndecided()).Union(stagedIDs))
}

// RequestReview tells [Registry.Review] that the base has learned something.
func (r *Registry) RequestReview() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.undecided.needsReview = true
}

// Review completes the open rows that have an ack, and examines the next undecided files. It reports whether a staged one may
// now be delivered. After an error, a later call tries again.
func (r *Registry) Review() (hasReleased bool, err error) {
	ids, isDue := r.takeUnreviewed()
	if !isDue {
		return false, nil
	}
	r.treeMutex.Lock()
	defer r.treeMutex.Unlock()
	var decided []manifest.FileID
	if err = cmp.Or(r.layout.CheckMounted(r.fs), r.LogRenamed()); err == nil {
		err = errors.Join(r.completeRows(), r.checkReceipts())
		p := r.newPlanner()
		for _, id := range ids {
			mustWait, fileErr := p.reviewFile(id)
			if err = cmp.Or(err, fileErr); !mustWait && fileErr == nil {
				decided = append(decided, id)
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	u := &r.undecided
	u.files, u.needsReview = u.files.Subtract(custody.NewIDSet(decided...)), u.needsReview || err != nil
	for _, id := range decided {
		hasReleased = hasReleased || u.staged[id] != nil
		delete(u.staged, id)
		r.Events.Notify()
	}
	return hasReleased, err
}

func (r *Registry) takeUnreviewed() (ids []manifest.FileID, isDue bool) {
	if !r.options.Restore.WasRestored() && r.ListUndecided().IsEmpty() {
		return nil, false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	u := &r.undecided
	isDue = u.needsReview || !u.unreviewed.IsEmpty()
	if u.unreviewed.IsEmpty() && u.needsReview {
		u.unreviewed, u.needsReview = u.files, false
	}
	for id := range u.unreviewed.All() {
		if len(ids) == maxReviewsPerCall {
			break
		}
		ids = append(ids, id)
	}
	u.unreviewed = u.unreviewed.Subtract(custody.NewIDSet(ids...))
	return ids, isDue
}

// reviewFile requires treeMutex.
func (p *planner) reviewFile(id manifest.FileID) (mustWait bool, err error) {
	r := p.registry
	r.mutex.Lock()
	d := r.undecided.staged[id]
	r.mutex.Unlock()
	entry, err := r.history.GetEntry(id)
	switch {
	case err != nil:
		return true, err
	case entry != nil && (entry.Outcome == history.Unconfirmed || r.hasUnconfirmedLink(id)):
		return p.finishUnconfirmed(entry)
	case entry != nil:
		return p.mustHookWait(entry)
	case d == nil || p.getKnowledge(id.Station).Settled.Contains(id) && d.StagedID == id || r.options.Restore.ListSettled().Contains(d.StagedID):
		return false, nil
	}
	in, err := p.readInput(d)
	r.updateHeldRepeats(in)
	return in.MustWait(), err
}

// mustHookWait reports whether an earlier base may have uploaded a later version than entry, which has its path.
func (p *planner) mustHookWait(entry *history.Entry) (bool, error) {
	if r := p.registry; !r.options.Restore.WasRestored() || r.getCurrentPath(entry).Root != r.layout.OutputDirectory {
		return false, nil
	}
	in, err := p.readHistory(entry)
	return in.MustHookWait(), err
}
