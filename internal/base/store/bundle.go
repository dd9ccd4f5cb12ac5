package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"

	"courier/internal/base/store/delivery"
	"courier/internal/format/bundle"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A bundle stays staged until each member is settled or proven undecodable, so its payload is the only state that its
// members need. A member is a staged file only while it is on its way to delivery. If it stops, the bundle waits in its
// place, and is unpacked again later.

// maxOpenTableBytes bounds the members that are in memory, of which this much of a table has about 40,000.
const maxOpenTableBytes = 2 << 20

// minAmpleInodes exceeds what other bundles can take while one waits for Store.mutex.
const minAmpleInodes = 1 << 17

var errMembersWait = errors.New("members of the bundle are held")

// bundleProgress is the state of a staged file that is a bundle or a member.
type bundleProgress struct {
	memberPayload io.ReaderAt // constant; nil unless the file is a member

	// Guarded by Store.mutex.
	stopState      fileState       // in which a dropped member would wait, or stateReceiving
	waitingMembers []bundle.Member // those that the last unpacking did not settle
}

func (f *stagedFile) isMember() bool { return f.memberPayload != nil }

// An unpacking is one attempt to deliver the members of a bundle.
type unpacking struct {
	store *Store
	file  *stagedFile
	// payload has every data block.
	payload io.ReaderAt
	// settlement may be outdated, because the deliverer checks each hold again.
	settlement delivery.Settlement
	// isUndecodable has the members that the station must send again.
	isUndecodable map[manifest.FileID]bool
	// wasRepaired has the members for which pieces were found that decode to their hashes, and the bundle for its table.
	wasRepaired map[manifest.FileID]bool
}

// A placedMember has its payload at offset in that of its bundle.
type placedMember struct {
	*bundle.Member
	offset int64
}

// assembleBundle returns nil once it has acked file.
func (s *Store) assembleBundle(file *stagedFile) error {
	memory := s.tableMemory[1]
	if file.Priority == manifest.PriorityUrgent {
		memory = s.tableMemory[0]
	}
	tableBytes := min(file.secret.MemberTableBytes, memory.SizeBytes)
	if err := s.decodeMissingData(file); err != nil {
		return err
	}
	if err := memory.Acquire(s.lifetime, tableBytes); err != nil {
		return err
	}
	defer memory.Release(tableBytes)
	u := &unpacking{store: s, file: file, isUndecodable: map[manifest.FileID]bool{}, wasRepaired: map[manifest.FileID]bool{}}
	err := file.Data.Read(func(payload vfs.File) error {
		u.payload = payload
		return u.settleMembers()
	})
	if errors.Is(err, fs.ErrNotExist) { // Another program may have removed the payload.
		err = cmp.Or(u.discardDamagedBlocks(), err)
	}
	if err == nil {
		u.acknowledgeBundle()
	}
	return err
}

func (u *unpacking) settleMembers() error {
	table, err := u.readTable()
	if table == nil {
		return err
	}
	var members []placedMember
	for member, offset := range table.Offsets() {
		if member.Secret.Delta != nil || member.Secret.Replaces != (manifest.FileID{}) { // Those travel alone.
			u.isUndecodable[member.ID] = true
		} else {
			members = append(members, placedMember{member, offset})
		}
	}
	for {
		mismatched, stopErr := u.deliverMembers(members)
		if len(mismatched) == 0 {
			return stopErr
		}
		if err := u.repairMembers(mismatched); err != nil {
			return err
		}
	}
}

// deliverMembers stages the unsettled members and waits for their outcomes. It returns those that had a wrong hash, and
// why any other is not settled.
func (u *unpacking) deliverMembers(members []placedMember) (mismatched []placedMember, stopErr error) {
	s := u.store
	u.settlement = s.deliveries.ReadSettlement()
	_, availableInodes := s.getAvailableSpace() // A system call under mutex would keep all other bundles waiting.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := make([]*stagedFile, len(members))
	var failure error
	for start := 0; start < len(members) && failure == nil; {
		if !u.waitForOtherCopies(members[start:]) {
			return nil, s.lifetime.Err()
		}
		if start > 0 || availableInodes < minAmpleInodes {
			_, availableInodes = s.getAvailableSpace()
		}
		count, err := u.stageMembers(members[start:], files[start:], availableInodes)
		for _, file := range files[start:][:count] {
			for file != nil && s.isDeliveryRunning(file) {
				if !s.waitForChange(file) {
					return nil, s.lifetime.Err()
				}
			}
		}
		start, failure = start+count, err
	}

	var waiting []bundle.Member
	u.file.expansionBytes = 0
	for index, member := range members {
		switch file := files[index]; {
		case u.isUndecodable[member.ID] || s.isMemberSettled(member.ID):
			continue
		case file == nil:
		case file.stopState == stateMismatched:
			mismatched = append(mismatched, member)
		case failure == nil && (file.stopState == statePostponed || file.state == stateRenamed):
			if failure = file.err; file.expansionBytes > 0 {
				u.file.expansionBytes = u.file.SizeBytes + file.getContentBytes()
			}
		}
		waiting = append(waiting, *member.Member)
	}
	if u.file.waitingMembers = waiting; len(waiting) == 0 {
		return nil, nil
	}
	return mismatched, cmp.Or(failure, errMembersWait)
}

// stageMembers starts the deliveries of the first count members that need one, and puts them into files. Each takes an
// inode, and together they leave half of the available ones to their directories. It requires mutex, and releases it meanwhile.
func (u *unpacking) stageMembers(members []placedMember, files []*stagedFile, availableInodes uint64) (count int, err error) {
	s := u.store
	maxCount := int(min(availableInodes, math.MaxInt32))
	if maxCount > 0 { // The other assemblies may already have theirs.
		maxCount = max((maxCount-len(s.filesByState[stateAssembling]))/2, 1)
	}
	grouped := make([]groupMember, 0, min(len(members), maxCount))
	for stagedCount := 0; count < len(members); count++ {
		member := members[count]
		if u.file.state == stateRemoved || u.isUndecodable[member.ID] || s.isMemberSettled(member.ID) {
			continue
		} else if stagedCount == maxCount {
			if maxCount == 0 {
				err = s.newInodeError()
			}
			break
		}
		if files[count] = u.stageMember(member); files[count] == nil {
			continue
		}
		if stagedCount++; joinsGroup(files[count]) {
			s.setState(files[count], stateAssembling)
			grouped = append(grouped, groupMember{stagedFile: files[count], offset: member.offset})
		} else {
			s.queueAssembly(files[count])
		}
	}
	s.mutex.Unlock()
	defer s.mutex.Lock()
	u.startGroups(grouped)
	return count, err
}

// waitForOtherCopies returns true once no member is being delivered from another manifest. It requires mutex.
func (u *unpacking) waitForOtherCopies(members []placedMember) bool {
	s := u.store
	for hasWaited := true; hasWaited; {
		hasWaited = false
		for _, member := range members {
			for other := s.files[member.ID]; other != nil && s.isDeliveryRunning(other); hasWaited = true {
				if !s.waitForChange(other) {
					return false
				}
			}
		}
	}
	return true
}

// isMemberSettled requires mutex.
func (s *Store) isMemberSettled(id manifest.FileID) bool {
	return s.deliveries.ListDelivered().Contains(id) || s.isSettled(id)
}

// stageMember returns nil if the member is held. It requires mutex.
func (u *unpacking) stageMember(member placedMember) *stagedFile {
	s := u.store
	if s.checkMemberHold(u.file, member.ID, &u.settlement) != nil {
		return nil
	}
	if other := s.files[member.ID]; other != nil { // the pieces of a manifest of its own
		s.setState(other, stateRemoved)
		s.options.Observer.EvictFile(other.ID)
		s.needsCompaction = true
		if s.intents[other.ID] {
			other.getDeliverable().MayExist = false
		}
		_ = other.removePayloads() // The next start removes what is left.
	}
	header := manifest.Header{
		ID: member.ID, SizeBytes: member.PayloadBytes, AcceptedAt: member.AcceptedAt, Priority: u.file.Priority, K: 1, BlockBytes: manifest.DefaultBlockBytes,
	}
	file := s.addFileFrom(header, member.Secret, io.NewSectionReader(u.payload, member.offset, member.PayloadBytes))
	file.signerGeneration = u.file.signerGeneration
	return file
}

// dropMember is stopDelivery for a member. It requires mutex.
func (s *Store) dropMember(file *stagedFile, state fileState, reason error) {
	file.stopState, file.err = state, reason
	s.setState(file, stateRemoved)
	if !s.intents[file.ID] {
		_ = file.removePayloads() // The next attempt overwrites what is left, or the next start removes it.
	}
}

// checkMemberHold is checkHold for a member of parent that is not staged. It requires mutex.
func (s *Store) checkMemberHold(parent *stagedFile, id manifest.FileID, settlement *delivery.Settlement) (err error) {
	if !settlement.IsReleased(id) {
		err = s.checkRestoreHold(id)
	}
	switch other := s.files[id]; {
	case s.options.Keys != nil && s.options.Keys.IsBeyondCutOff(id, parent.signerGeneration):
		return errBeyondCutOff
	case err != nil:
		return err
	case other != nil && !other.state.acceptsWrites():
		return errOtherCopy
	default:
		return nil
	}
}

// checkBundleHold returns nil unless file has unsettled members and all of them are held. It requires mutex.
func (s *Store) checkBundleHold(file *stagedFile) (err error) {
	for index := range file.waitingMembers {
		if id := file.waitingMembers[index].ID; !s.isMemberSettled(id) {
			reason := s.checkMemberHold(file, id, &delivery.Settlement{})
			if reason == nil {
				return nil
			}
			err = cmp.Or(err, reason)
		}
	}
	return err
}

// acknowledgeBundle frees the relays. The station learns from the members' own acks what it may free.
func (u *unpacking) acknowledgeBundle() {
	s, ids := u.store, []manifest.FileID{u.file.ID}
	if len(u.isUndecodable) > 0 {
		s.options.Logger.Warn("the station must send undecodable members of a bundle again", "bundle", u.file.ID, "member_count", len(u.isUndecodable))
		ids = append(ids, manifest.MarkUnusable(u.file.ID))
	}
	s.mutex.Lock()
	isStaged := u.file.state == stateAssembling
	if isStaged {
		u.file.err = nil
		s.setState(u.file, stateDelivered)
	}
	s.mutex.Unlock()
	if isStaged {
		s.bundleAcks.report(ids, s.options.Observer.MarkDelivered)
		s.removeDelivered(u.file)
	}
}

// listWaitingMembers describes the members of file that match filter and are not staged themselves. It requires mutex.
func (s *Store) listWaitingMembers(file *stagedFile, filter history.Filter) (pending []PendingFile) {
	for index := range file.waitingMembers {
		member := &file.waitingMembers[index]
		if !filter.Matches(member.ID, member.AcceptedAt, member.Secret.Path) || s.files[member.ID] != nil || s.isMemberSettled(member.ID) {
			continue
		}
		header := manifest.Header{ID: member.ID, SizeBytes: member.PayloadBytes, AcceptedAt: member.AcceptedAt, Priority: file.Priority}
		described := PendingFile{Entry: history.NewEntry(header, member.Secret), ManifestID: member.ID, K: file.K, LossTolerance: file.LossTolerance}
		if !errors.As(file.err, new(dependencyError)) {
			described.Err = file.err
		}
		pending = append(pending, described)
	}
	return pending
}
