package delivery

import (
	"cmp"
	"errors"
	"slices"

	"courier/internal/base/store/placement"
	"courier/internal/base/store/tree"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/history"
)

const (
	filesPerPlanner = 256
	maxPlannerCount = 4
)

// A planner collects the input of [placement.Decide] for the files of one batch. The history does not
// have the batch yet, so a file whose plan depends on another file of the batch waits for the next.
type planner struct {
	registry       *Registry
	newestVersions map[history.PathKey]*history.Entry
	isUnrelated    map[history.PathKey]bool // a result of [history.History.SelectUnrelated]
	hasContent     map[history.ContentKey]bool
	directories    tree.DirectorySet // found to be directories, not symbolic links
	knowledge      map[fleet.NodeID]*placement.Knowledge
}

func (r *Registry) newPlanner() *planner {
	return &planner{
		registry: r, newestVersions: map[history.PathKey]*history.Entry{}, hasContent: map[history.ContentKey]bool{},
		directories: tree.DirectorySet{}, knowledge: map[fleet.NodeID]*placement.Knowledge{},
	}
}

func (r *Registry) IsNewer(a, b *history.Entry) bool {
	return placement.Order(r.options.CompareRuns).IsNewer(a, b)
}

// PlanBatch splits queue into the deliveries that have a plan or an error, and those that must wait.
func (r *Registry) PlanBatch(queue []*Delivery) (batch, waiting []*Delivery) {
	p := r.newPlanner()
	p.newestVersions, p.hasContent = make(map[history.PathKey]*history.Entry, len(queue)), make(map[history.ContentKey]bool, len(queue))
	for _, d := range queue {
		if newest := p.newestVersions[d.Entry.PathKey()]; d.Entry.ID.IsFile() && (newest == nil || r.IsNewer(&d.Entry, newest)) {
			p.newestVersions[d.Entry.PathKey()] = &d.Entry
		}
	}
	p.loadQueue(queue)
	isPlanned := make([]bool, len(queue))
	if len(queue) >= 2*filesPerPlanner {
		isPlanned = p.planUnrelated(queue)
	}
	batch = make([]*Delivery, 0, len(queue))
	for i, d := range queue {
		if d.IsUnrelated = p.isUnrelated[d.Entry.PathKey()]; d.Err == nil && !isPlanned[i] {
			d.Err = p.planStagedFile(d)
		}
		if errors.Is(d.Err, ErrUndecided) {
			r.markUndecided(d.Entry.ID, d)
		}
		switch {
		case d.Err == nil && !d.conflictingPaths.isEmpty(): // changes the tree that the other plans rely on
			return []*Delivery{d}, slices.Concat(queue[:i], queue[i+1:])
		case d.Err != nil || p.claimDestination(&d.Entry):
			batch = append(batch, d)
		default:
			waiting = append(waiting, d)
		}
	}
	return batch, waiting
}

// PlanExtension is [Registry.PlanBatch] beside a running batch, which must have called [Registry.AdmitPinsBeside]. It plans only
// the files that take a vacant path, of which neither the history nor that batch has a version, an ancestor or a descendant.
// No such plan depends on how far the batch has got, and no pin can block it.
func (r *Registry) PlanExtension(queue []*Delivery) (batch, waiting []*Delivery) {
	p := r.newPlanner()
	p.loadQueue(queue)
	isPlanned := p.planUnrelated(queue)
	for index, d := range queue {
		isVacant := isPlanned[index] && d.Err == nil && d.decision == placement.TakePath && d.superseded == nil && d.conflictingPaths.isEmpty()
		if isVacant && d.Entry.ID.IsFile() && r.treeMutex.claimPath(d.Entry.PathKey()) {
			d.IsUnrelated, batch = true, append(batch, d)
		} else {
			waiting = append(waiting, d)
		}
	}
	return batch, waiting
}

func (p *planner) loadQueue(queue []*Delivery) {
	paths := make([]history.PathKey, len(queue))
	for index, d := range queue {
		paths[index] = d.Entry.PathKey()
	}
	p.isUnrelated, _ = p.registry.history.SelectUnrelated(paths) // The lookups of each file report an error.
	p.loadKnowledge(queue)
}

// planUnrelated plans those files of queue whose paths are new on several cores, and reports which they were.
func (p *planner) planUnrelated(queue []*Delivery) (isPlanned []bool) {
	isPlanned = make([]bool, len(queue))
	var starts []int
	for start := 0; start < len(queue); start += filesPerPlanner {
		starts = append(starts, start)
	}
	concurrency.RunEach(maxPlannerCount, starts, func(start int) error {
		own := *p // The plans change nothing but directories, because every station has its knowledge.
		own.directories = tree.DirectorySet{}
		for index := start; index < min(start+filesPerPlanner, len(queue)); index++ {
			if d := queue[index]; d.Err == nil && p.isUnrelated[d.Entry.PathKey()] {
				d.Err, isPlanned[index] = own.planStagedFile(d), true
			}
		}
		return nil
	})
	return isPlanned
}

// claimDestination reports whether entry is independent of the batch so far, and if so adds it.
// The newest version of a path goes first, so that all others are late and share the next batch.
func (p *planner) claimDestination(entry *history.Entry) bool {
	if entry.Outcome == history.Duplicate {
		return true
	}
	if p.hasContent[entry.ContentKey()] || entry.Outcome == history.Delivered && entry != p.newestVersions[entry.PathKey()] {
		return false
	}
	p.hasContent[entry.ContentKey()] = true
	return true
}

func (p *planner) planStagedFile(d *Delivery) error {
	// An answered inquiry has no content to place. Its replacement gets the same answer, although its time may differ.
	if d.IsAnsweredInquiry || p.registry.resends.duplicates.Load().Contains(d.Entry.ID) {
		latest, err := p.registry.history.GetLatest(d.Entry.PathKey())
		repeatsLatest := latest != nil && latest.SHA256 == d.Entry.SHA256
		if repeatsLatest && !d.IsAnsweredInquiry { // A directory or a file may have taken the path since the answer.
			isDisplaced, err := p.registry.IsDisplaced(latest)
			if err != nil {
				return err
			}
			repeatsLatest = !isDisplaced
		}
		if repeatsLatest {
			d.Entry.ModTime = latest.ModTime // so that it is listed among the copies of latest
		}
		if repeatsLatest || d.IsAnsweredInquiry {
			d.setDecision(placement.DropDuplicate)
			return err
		}
	}
	return p.planContent(d)
}

func (p *planner) planContent(d *Delivery) error {
	in, err := p.readInput(d)
	if err != nil {
		return err
	}
	if err = p.planDelivery(d, in); err == nil && d.decision == placement.Wait {
		p.registry.updateHeldRepeats(in)
		return ErrUndecided
	}
	d.mayBeLastCopy = d.decision == placement.DropDuplicate && p.registry.mayBeLastCopy(in.Copies)
	if in.IsOldResend && d.decision == placement.DropDuplicate {
		d.Entry.Version = 0 // see [history.Entry.IsOldDuplicate]
	}
	return err
}

// readInput is readHistory for a staged file.
func (p *planner) readInput(d *Delivery) (in placement.Input, err error) {
	isOldResend := d.Entry.IsResend() && !d.IsAgain
	if isOldResend {
		err = p.resolvePosition(&d.Entry)
	}
	in, readErr := p.readHistory(&d.Entry)
	in.IsRequested = placement.IsRequested(in, d.IsAgain, *p.registry.resends.requested.Load())
	in.IsOldResend = isOldResend
	in.IsRequested = in.IsRequested || p.registry.answersOpenRequest(in)
	return in, cmp.Or(err, readErr)
}

// resolvePosition sets [history.Entry.Position] of a resend that its station could not call the newest version.
func (p *planner) resolvePosition(resend *history.Entry) error {
	r, position := p.registry, resend.ResendOf
	for isVisited := map[manifest.FileID]bool{}; !isVisited[position]; {
		isVisited[position] = true
		repeated, err := r.getEntryOrRow(position)
		if err != nil {
			return err
		} else if repeated != nil && repeated.IsResend() {
			position = repeated.ResendOf
		}
	}
	resend.Position = position
	// After a revert, the same version has a later position too.
	latest, err := r.history.GetLatest(resend.PathKey())
	if latest != nil && latest.ContentKey() == resend.ContentKey() && placement.Order(r.options.CompareRuns).HasLaterPosition(latest, resend) {
		resend.Position = latest.GetPosition()
	}
	return err
}

// planDelivery sets the decision of d, and what must leave the output tree for it. in comes from readHistory.
func (p *planner) planDelivery(d *Delivery, in placement.Input) (err error) {
	var found conflictingPaths
	if d.conflictCount >= maxNameConflicts {
		in.Occupant = placement.Unusable
	} else if in.Occupant, found, err = p.inspectPath(&in); err != nil {
		return err
	}
	for _, file := range found.files {
		copies, err := p.listCopies(file, d.Entry.ID)
		if err != nil {
			return err
		}
		in.Competitors = append(in.Competitors, copies...)
	}

	d.setDecision(placement.Decide(in))
	if in.Latest != nil && d.Entry.Outcome == history.Delivered {
		d.Entry.Version = max(d.Entry.Version, in.Latest.Version+1) // the history orders by number alone
	}
	if d.decision != placement.TakePath {
		return nil
	}
	switch in.Occupant {
	case placement.LatestFile:
		d.superseded = in.Latest
	case placement.IdenticalFile, placement.UnknownFile:
		d.superseded = describeUnknownOccupant(&d.Entry, d.Entry.Path)
	default:
		d.conflictingPaths = found
	}
	return nil
}

// readHistory returns the input for candidate as if its path were vacant.
func (p *planner) readHistory(candidate *history.Entry) (in placement.Input, err error) {
	if in, err = p.readEntries(candidate); err == nil && in.WasRestored {
		in.OpenRows, err = p.registry.listOpenRows(candidate, in.Latest)
		known := in
		if !p.registry.options.Restore.GetArchival().IsRequired { // Without a hook's stubs, the file of an open row has that row's hash.
			known.OpenRows = nil
		}
		in.IsPathRecorded = known.KnowsEveryOccupant()
		in.HasHeldCopy = slices.ContainsFunc(in.OpenRows, func(row *history.Entry) bool {
			if row.ContentKey() != candidate.ContentKey() {
				return false
			}
			// No operator is asked to confirm an expired row, which is what a reissue leaves.
			restore := p.registry.options.Restore
			return restore.IsHeld(row.ID) && (!in.Settled.Contains(row.ID) || restore.ListDelivered().Contains(row.ID))
		})
	}
	return in, err
}

// readEntries is readHistory without the open rows.
func (p *planner) readEntries(candidate *history.Entry) (in placement.Input, err error) {
	r := p.registry
	in = placement.Input{
		Knowledge: p.getKnowledge(candidate.ID.Station), Candidate: candidate,
		WasRestored: r.options.Restore.WasRestored(), IsRunOrderAwaited: r.options.Restore.IsRunOrderAwaited,
	}
	if p.isUnrelated[candidate.PathKey()] {
		return in, nil
	}
	if in.Copies, err = p.listCopies(candidate, candidate.ID); err != nil {
		return in, err
	}
	if in.Competitors, err = p.listRivals(candidate); err != nil {
		return in, err
	}
	if in.Latest, err = r.history.GetLatest(candidate.PathKey()); in.Latest == nil {
		return in, err
	}
	versions, err := p.listCopies(in.Latest, candidate.ID)
	in.IsLatestDisplaced = r.isDisplaced(in.Latest, versions, in.Competitors)
	in.Competitors = append(in.Competitors, versions...)
	return in, err
}

// listRivals returns the result of [history.History.ListRivals] with the duplicates of each entry, and without candidate.
// The output tree cannot replace it, because an uplink may have emptied that.
func (p *planner) listRivals(candidate *history.Entry) (rivals []*history.Entry, err error) {
	entries, err := p.registry.history.ListRivals(candidate.PathKey())
	for _, entry := range entries {
		if len(entry.Path) > len(candidate.Path) { // The duplicates below a path are among entries.
			rivals = append(rivals, entry)
			continue
		}
		copies, err := p.listCopies(entry, candidate.ID)
		if err != nil {
			return nil, err
		}
		rivals = append(rivals, copies...)
	}
	return rivals, err
}

// isDisplaced returns [placement.Input.IsLatestDisplaced]. copies are those of latest, and rivals those of its path.
func (r *Registry) isDisplaced(latest *history.Entry, copies, rivals []*history.Entry) bool {
	return r.displaced.Load().Contains(latest.ID) || slices.ContainsFunc(rivals, func(rival *history.Entry) bool {
		return rival.Path != latest.Path && r.IsNewer(rival, latest) &&
			!slices.ContainsFunc(copies, func(other *history.Entry) bool { return other.Outcome == history.Duplicate && r.IsNewer(other, rival) })
	})
}

// listCopies returns the recorded files with the content of entry, except ignoredID.
func (p *planner) listCopies(entry *history.Entry, ignoredID manifest.FileID) ([]*history.Entry, error) {
	copies, err := p.registry.history.ListCopies(entry.ContentKey())
	return slices.DeleteFunc(copies, func(other *history.Entry) bool {
		return other.ID == ignoredID || !other.ID.IsFile() || other.IsOldDuplicate()
	}), err
}

// loadKnowledge calls getKnowledge for the stations of queue. Without a takeover or an unexplained ack, they all have the same.
func (p *planner) loadKnowledge(queue []*Delivery) {
	var common *placement.Knowledge
	for _, d := range queue {
		station := d.Entry.ID.Station
		if p.knowledge[station] != nil {
			continue
		} else if len(p.knowledge) == 1 {
			common = p.registry.readAnswer(station)
			settlement := p.registry.ReadSettlement()
			common.Settled = settlement.settled
			if !settlement.isUndisturbed || !p.registry.ListDelivered().ContainsAll(settlement.acked.SelectFiles()) {
				common = nil
			}
		}
		p.knowledge[station] = common
		p.getKnowledge(station)
	}
}

func (p *planner) getKnowledge(station fleet.NodeID) *placement.Knowledge {
	if p.knowledge[station] == nil {
		r := p.registry
		k := r.readAnswer(station) // In this order, Unexplained covers every ack that the other values depend on.
		k.Settled = r.options.Restore.ListSettled()
		if k.Unexplained = r.ListUnrecorded().SelectStation(station); !k.Unexplained.IsEmpty() {
			k.Unexplained = k.Unexplained.Subtract(r.listRowIDs())
		}
		p.knowledge[station] = k
	}
	return p.knowledge[station]
}
