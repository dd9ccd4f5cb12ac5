package store

import (
	"fmt"
	"slices"

	"courier/internal/base/store/placement"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// A planner collects the input of [placement.Decide] for the files of one batch. The history does not
// have the batch yet, so a file whose plan depends on another file of the batch waits for the next.
type planner struct {
	store          *Store
	newestVersions map[history.PathKey]*history.Entry
	hasContent     map[history.ContentKey]bool
	directories    directorySet // found to be directories, not symbolic links
	completeness   map[fleet.NodeID]*placement.Completeness
	hashedBytes    int64 // by the revisions of unconfirmed files
}

func (s *Store) newPlanner() *planner {
	return &planner{
		store: s, newestVersions: map[history.PathKey]*history.Entry{}, hasContent: map[history.ContentKey]bool{},
		directories: directorySet{}, completeness: map[fleet.NodeID]*placement.Completeness{},
	}
}

func (s *Store) isNewer(a, b *history.Entry) bool {
	return placement.Order(s.options.CompareRuns).IsNewer(a, b)
}

// planBatch splits queue into the deliveries that have a plan or an error, and those that must wait.
func (s *Store) planBatch(queue []*delivery) (batch, waiting []*delivery) {
	p := s.newPlanner()
	for _, d := range queue {
		d.entry, d.err = s.describeFile(d.file)
		if newest := p.newestVersions[d.entry.PathKey()]; d.entry.ID.IsFile() && (newest == nil || s.isNewer(&d.entry, newest)) {
			p.newestVersions[d.entry.PathKey()] = &d.entry
		}
	}
	for i, d := range queue {
		if d.err == nil {
			d.err = p.planStagedFile(d)
		}
		switch {
		case d.err == nil && !d.obstacles.isEmpty(): // changes the tree that the other plans rely on
			return []*delivery{d}, slices.Concat(queue[:i], queue[i+1:])
		case d.err != nil || p.claimDestination(&d.entry):
			batch = append(batch, d)
		default:
			waiting = append(waiting, d)
		}
	}
	return batch, waiting
}

func (s *Store) describeFile(file *stagedFile) (history.Entry, error) {
	stationName, isKnown := s.options.GetStationName(file.ID.Station)
	if !isKnown {
		stationName = file.stationName
	}
	if stationName == "" {
		return history.Entry{}, fmt.Errorf("the certificate of station %s is unknown", file.ID.Station)
	}
	entry := history.NewEntry(file.Header, file.secret)
	entry.SettledAt, entry.StationName = s.options.Now(), stationName
	return entry, nil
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

func (p *planner) planStagedFile(d *delivery) error {
	// An answered inquiry has no content to place. Its replacement gets the same answer, although its time may differ.
	if d.file.isDuplicate || p.store.resends.duplicates.Load().Contains(d.entry.ID) {
		latest, err := p.store.history.GetLatest(d.entry.PathKey())
		repeatsLatest := latest != nil && latest.SHA256 == d.entry.SHA256
		if repeatsLatest {
			d.entry.ModTime = latest.ModTime // so that it is listed among the copies of latest
		}
		if repeatsLatest || d.file.isDuplicate {
			d.setDecision(placement.DropDuplicate)
			return err
		}
	}
	d.sourcePath = d.file.getDeliverable().path
	return p.planContent(d)
}

func (p *planner) planContent(d *delivery) error {
	isOldResend := d.entry.IsResend() && !d.file.secret.Again
	if isOldResend {
		if err := p.resolvePosition(&d.entry); err != nil {
			return err
		}
	}
	in, err := p.readHistory(&d.entry)
	if err != nil {
		return err
	}
	in.IsRequested = placement.IsRequested(in, d.file.secret.Again, *p.store.resends.requested.Load(), *p.store.resends.confirming.Load())
	in.IsOldResend = isOldResend
	in.IsRequested = in.IsRequested || p.store.answersOpenRequest(in)
	err = p.planDelivery(d, in)
	d.mayBeLastCopy = d.decision == placement.DropDuplicate && p.store.mayBeLastCopy(in.Copies)
	if in.IsOldResend && d.decision == placement.DropDuplicate {
		d.entry.Version = 0 // see [history.Entry.IsOldDuplicate]
	}
	return err
}

// resolvePosition sets [history.Entry.Position] of a resend that its station could not call the newest version.
func (p *planner) resolvePosition(resend *history.Entry) error {
	s, position := p.store, resend.ResendOf
	for isVisited := map[manifest.FileID]bool{}; !isVisited[position]; {
		isVisited[position] = true
		repeated, err := s.history.GetEntry(position)
		if err != nil {
			return err
		} else if repeated != nil && repeated.IsResend() {
			position = repeated.ResendOf
		}
	}
	resend.Position = p.getCompleteness(resend.ID.Station).SkipRepeats(position)
	// After a revert, the same version has a later position too.
	latest, err := s.history.GetLatest(resend.PathKey())
	if latest != nil && latest.ContentKey() == resend.ContentKey() && placement.Order(s.options.CompareRuns).HasLaterPosition(latest, resend) {
		resend.Position = latest.GetPosition()
	}
	return err
}

// planDelivery sets the decision of d, and what must leave the output tree for it. in comes from readHistory.
func (p *planner) planDelivery(d *delivery, in placement.Input) (err error) {
	var found obstacles
	if d.conflictCount >= maxNameConflicts {
		in.Occupant = placement.Unusable
	} else if in.Occupant, found, err = p.inspectOccupant(&in); err != nil {
		return err
	}
	for _, file := range found.files {
		copies, err := p.listCopies(file, d.entry.ID)
		if err != nil {
			return err
		}
		in.Competitors = append(in.Competitors, copies...)
	}

	needsOwnNumber := in.AwaitsRunOrder() // It decides if the station cannot order the runs.
	d.setDecision(placement.Decide(in))
	if in.Latest != nil && (d.entry.Outcome == history.Delivered || d.entry.Outcome == history.Unconfirmed && !needsOwnNumber) {
		d.entry.Version = max(d.entry.Version, in.Latest.Version+1) // the history orders by number alone
	}
	if d.decision != placement.TakePath {
		return nil
	}
	switch in.Occupant {
	case placement.LatestFile:
		d.superseded = in.Latest
	case placement.IdenticalFile, placement.UnknownFile:
		d.superseded = describeUnknownOccupant(&d.entry, d.entry.Path)
	default:
		d.obstacles = found
	}
	return nil
}

// readHistory returns the input for candidate as if its path were vacant.
func (p *planner) readHistory(candidate *history.Entry) (in placement.Input, err error) {
	s := p.store
	in = placement.Input{
		Order: s.options.CompareRuns, Candidate: candidate, WasRestored: s.options.Restore.WasRestored(),
		GapAfterCandidate: p.getCompleteness(candidate.ID.Station).FindGap(candidate, candidate.ID),
	}
	if !s.unconfirmed.accepted.Load().Contains(candidate.ID) {
		in.IsRunOrderAwaited = s.options.Restore.IsRunOrderAwaited
	}
	// No node can ever confirm such a resend, and it would not be archived while it is unconfirmed.
	if candidate.HasPosition() && in.GapAfterCandidate.NeedsConfirmation() && p.getCompleteness(candidate.ID.Station).HasUnexplainedAcks() {
		in.GapAfterCandidate = placement.KnownGap
	}
	if in.Copies, err = p.listCopies(candidate, candidate.ID); err != nil {
		return in, err
	}
	for _, other := range in.Copies {
		if other.Outcome == history.Unconfirmed && s.hasUnconfirmedLink(other) {
			in.UnconfirmedCopy = other
		}
	}
	if in.Competitors, err = p.listRivals(candidate); err != nil {
		return in, err
	}
	in.Latest, err = s.history.GetLatest(candidate.PathKey())
	in.IsPathRecorded = in.WasRestored && p.getCompleteness(candidate.ID.Station).IsPathRecorded(in.Latest, candidate)
	if in.Latest == nil {
		return in, err
	}
	versions, err := p.listCopies(in.Latest, candidate.ID)
	if err != nil {
		return in, err
	}
	in.IsLatestDisplaced = s.isDisplaced(in.Latest, versions, in.Competitors)
	in.Competitors = append(in.Competitors, versions...)
	in.GapAfterLatest, err = p.findSmallestGap(in.Latest, candidate.ID, (*placement.Completeness).FindGapUntil)
	return in, err
}

// listRivals returns the result of [history.History.ListRivals] with the duplicates of each entry, and without candidate.
// The output tree cannot replace it, because an uplink may have emptied that.
func (p *planner) listRivals(candidate *history.Entry) (rivals []*history.Entry, err error) {
	entries, err := p.store.history.ListRivals(candidate.PathKey())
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
func (s *Store) isDisplaced(latest *history.Entry, copies, rivals []*history.Entry) bool {
	return s.displaced.Load().Contains(latest.ID) || slices.ContainsFunc(rivals, func(rival *history.Entry) bool {
		return rival.Path != latest.Path && s.isNewer(rival, latest) &&
			!slices.ContainsFunc(copies, func(other *history.Entry) bool { return other.Outcome == history.Duplicate && s.isNewer(other, rival) })
	})
}

// listCopies returns the recorded files with the content of entry, except ignoredID.
func (p *planner) listCopies(entry *history.Entry, ignoredID manifest.FileID) ([]*history.Entry, error) {
	copies, err := p.store.history.ListCopies(entry.ContentKey())
	return slices.DeleteFunc(copies, func(other *history.Entry) bool {
		return other.ID == ignoredID || !other.ID.IsFile() || other.IsOldDuplicate()
	}), err
}

// findGapAfterDelivery returns the gap after a recorded file or after its newest duplicate.
func (p *planner) findGapAfterDelivery(entry *history.Entry, ignoredID manifest.FileID) (placement.Gap, error) {
	return p.findSmallestGap(entry, ignoredID, (*placement.Completeness).FindGap)
}

type gapFinder func(*placement.Completeness, *history.Entry, manifest.FileID) placement.Gap

// findSmallestGap applies findGap to entry and to its duplicates.
func (p *planner) findSmallestGap(entry *history.Entry, ignoredID manifest.FileID, findGap gapFinder) (placement.Gap, error) {
	completeness := p.getCompleteness(entry.ID.Station)
	gap := findGap(completeness, entry, ignoredID)
	if gap == placement.NoGap {
		return gap, nil
	}
	copies, err := p.listCopies(entry, ignoredID)
	for _, other := range copies {
		if other.Outcome == history.Duplicate {
			gap = min(gap, findGap(completeness, other, ignoredID))
		}
	}
	return gap, err
}

func (p *planner) getCompleteness(station fleet.NodeID) *placement.Completeness {
	if p.completeness[station] == nil {
		s := p.store
		c := &placement.Completeness{Order: s.options.CompareRuns, Accepted: *s.unconfirmed.accepted.Load()}
		// In this order, Unrecorded covers every ack that the other values depend on.
		c.Answer, c.IsAnswerRequired = s.options.Restore.GetTakeoverAnswer(station)
		c.Settled = s.options.Restore.ListSettled()
		c.Acked = s.options.Restore.ListDelivered()
		c.Unrecorded = s.ListUnrecorded().SelectStation(station)
		p.completeness[station] = c
	}
	return p.completeness[station]
}
