package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// recoverState accesses staged files without locks, because nothing else can until its last step.
func (s *Store) recoverState() error {
	if err := errors.Join(s.layout.CheckSeparation(), s.layout.CheckMounted(s.fs)); err != nil {
		return err
	}
	if err := s.notifier.ResetLostProgress(); err != nil {
		return err
	}
	if err := s.layout.CreateWorkDirectories(s.fs); err != nil {
		return err
	}
	if err := errors.Join(s.layout.CheckAtomicRename(s.fs), createJournalIfMissing(s.fs, s.layout)); err != nil {
		return err
	}
	if err := s.deliveries.Load(); err != nil {
		return err
	}
	s.history = s.deliveries.History()
	if err := s.chains.loadChains(); err != nil {
		return err
	}
	intents := map[manifest.FileID]intent{}
	unjournaled := s.findUnjournaledDisk()
	journal, recovery, err := recordlog.Open(s.fs, s.layout.GetJournalPath(), journalFormat, func(_ int64, record []byte) error {
		return s.replayRecord(record, intents)
	})
	if err != nil {
		return err
	}
	s.journal = journal
	if unjournaled != nil && unjournaled.isRemounted {
		if err := s.repairTornRenames(intents); err != nil {
			return err
		}
	}
	if unjournaled != nil {
		s.restoreLostFiles(unjournaled)
	}
	if err := cmp.Or(s.replayGroupIntents(intents), s.probeHolePunching()); err != nil {
		return err
	}
	if recovery.DamagedBytes > 0 {
		s.options.Logger.Warn("staging journal is damaged, the affected pieces will be pulled again", "damaged_bytes", recovery.DamagedBytes)
	}
	if err := s.reconcileStaging(intents); err != nil {
		return err
	}
	s.chains.loadBudget()
	s.needsCompaction = s.needsCompaction || recovery.DamagedBytes > 0 || len(s.intents) > 0
	if ids := s.deliveries.ListDelivered(); !ids.IsEmpty() {
		s.options.Observer.MarkDelivered(ids)
	}
	for _, file := range s.files {
		s.reportPieces(file)
	}
	return s.startWorkers()
}

func (s *Store) startWorkers() error {
	s.deliveries.LockTree()
	defer s.deliveries.UnlockTree()
	if err := s.notifier.Start(&s.workers); err != nil {
		return err
	}
	// Maintain logs them once there is space, or once it has repaired the history.
	if err := s.deliveries.LogRenamed(); err != nil && !vfs.IsNoSpace(err) && !errors.Is(err, recordlog.ErrDamaged) {
		return err
	}
	s.workers.Go(s.runDeliverer)
	s.retryFiles(stateReceiving)
	return nil
}

// reconcileStaging compares the journal with the staging directory. A data file leaves that
// directory only by the rename that delivers it, so its absence proves that an intent was carried
// out, wherever the file is now.
func (s *Store) reconcileStaging(intents map[manifest.FileID]intent) error {
	entries, err := s.fs.ReadDir(s.layout.GetStagingDirectory())
	if err == nil {
		err = s.reconcileMembers(intents)
	}
	if err != nil {
		return err
	}
	for _, entry := range entries {
		suffix := filepath.Ext(entry.Name())
		id, err := manifest.ParseFileID(strings.TrimSuffix(entry.Name(), suffix))
		if err != nil || suffix != staging.DataSuffix && suffix != staging.EncodedSuffix && suffix != staging.ParitySuffix {
			continue
		}
		if last, hasIntent := intents[id]; hasIntent && !last.isMember && suffix == staging.DataSuffix {
			s.intents[id] = true
			delete(intents, id)
		}
		switch file := s.files[id]; {
		case file != nil && suffix == staging.DataSuffix:
			file.getDeliverable().MayExist = true
		case file != nil && suffix == staging.EncodedSuffix:
			file.Data.MayExist = true
		case file != nil:
			file.Parity.MayExist = true
		case !s.intents[id]:
			if err := s.fs.Remove(filepath.Join(s.layout.GetStagingDirectory(), entry.Name())); err != nil {
				return err
			}
		}
	}
	for id, last := range intents {
		if s.files[id] == nil { // delivered before its first commit
			s.addFile(manifest.Header{ID: id, K: 1, BlockBytes: manifest.DefaultBlockBytes}, manifest.Secret{})
		}
		d := &delivery.Delivery{StagedID: id, Entry: last.entry, IsMember: last.isMember}
		if d.IsMember {
			d.SourcePath = s.staging.NewMemberPayload(id).Path
		}
		s.markRenamed(d)
	}
	for _, file := range s.filesByState[stateReceiving] {
		if err := s.removeRecoveredPrefix(file); err != nil {
			return err
		}
		s.discardAbsentBlocks(file)
	}
	return nil
}

// reconcileMembers takes the members that were not renamed out of intents, and removes all other contents from the shards.
func (s *Store) reconcileMembers(intents map[manifest.FileID]intent) error {
	paths, err := s.staging.ListMembers()
	for _, path := range paths {
		id, parseErr := manifest.ParseFileID(strings.TrimSuffix(filepath.Base(path), staging.DataSuffix))
		switch {
		case parseErr != nil:
		case intents[id].isMember:
			s.intents[id] = true
			delete(intents, id)
		default:
			err = cmp.Or(err, s.fs.Remove(path))
		}
	}
	return err
}

// discardAbsentBlocks forgets the blocks of payloads that were removed, as after an expiry.
func (s *Store) discardAbsentBlocks(file *stagedFile) {
	for _, p := range file.Pieces {
		if target, _, _ := file.LocateBlock(p, 0); !target.MayExist {
			for stripe := range p.Blocks {
				s.discardBlock(file, p, stripe)
			}
		}
	}
	if !file.Data.MayExist && !file.Parity.MayExist && !file.content.MayExist {
		s.setState(file, stateRemoved)
	}
}
