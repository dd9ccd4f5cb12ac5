package store

import (
	"errors"
	"path/filepath"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

// recoverState accesses staged files without locks, because nothing else can until its last step.
func (s *Store) recoverState() error {
	if err := errors.Join(s.layout.checkSeparation(), s.layout.checkMounted(s.fs)); err != nil {
		return err
	}
	if err := s.resetLostHookProgress(); err != nil {
		return err
	}
	if err := s.layout.createWorkDirectories(s.fs); err != nil {
		return err
	}
	if err := errors.Join(s.layout.checkAtomicRename(s.fs), createJournalIfMissing(s.fs, s.layout)); err != nil {
		return err
	}
	hadDeliveryLog := !s.isAbsent(s.layout.deliveryLogPath())
	if err := errors.Join(s.openHistory(), s.loadLocations(), s.loadResendRequests()); err != nil {
		return err
	}
	if !hadDeliveryLog {
		if err := s.recordNewOutputDisk(); err != nil {
			return err
		}
	}
	if err := errors.Join(s.chains.loadChains(), s.loadUnconfirmed()); err != nil {
		return err
	}
	intents := map[manifest.FileID]history.Entry{}
	journal, recovery, err := recordlog.Open(s.fs, s.layout.journalPath(), journalFormat, func(_ int64, record []byte) error {
		return s.replayRecord(record, intents)
	})
	if err != nil {
		return err
	}
	s.journal = journal
	if err := s.probeHolePunching(); err != nil {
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
	if ids := s.history.CollectIDs(); !ids.IsEmpty() {
		s.reportDelivered(ids)
	}
	for _, file := range s.files {
		s.reportPieces(file)
	}
	return s.startWorkers()
}

func (s *Store) startWorkers() error {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	if err := s.startNotifier(); err != nil {
		return err
	}
	// Maintain logs them once there is space, or once it has repaired the history.
	if err := s.logDeliveries(); err != nil && !vfs.IsNoSpace(err) && !errors.Is(err, recordlog.ErrDamaged) {
		return err
	}
	s.workers.Go(s.runDeliverer)
	s.retryFiles(stateReceiving)
	return nil
}

func (s *Store) openHistory() error {
	err := s.migrateSuspension()
	if err != nil {
		return err
	}
	s.history, err = history.Open(history.Options{FS: s.fs, Paths: s.layout.historyPaths(), ReportLoss: s.options.Restore.ReportHistoryLoss, Logger: s.options.Logger})
	return err
}

// reconcileStaging compares the journal with the staging directory. A data file leaves that
// directory only by the rename that delivers it, so its absence proves that an intent was carried
// out, wherever the file is now.
func (s *Store) reconcileStaging(intents map[manifest.FileID]history.Entry) error {
	entries, err := s.fs.ReadDir(s.layout.stagingDirectory())
	if err != nil {
		return err
	}
	for _, entry := range entries {
		suffix := filepath.Ext(entry.Name())
		id, err := manifest.ParseFileID(strings.TrimSuffix(entry.Name(), suffix))
		if err != nil || suffix != dataSuffix && suffix != encodedSuffix && suffix != paritySuffix {
			continue
		}
		if _, hasIntent := intents[id]; hasIntent && suffix == dataSuffix {
			s.intents[id] = true
			delete(intents, id)
		}
		switch file := s.files[id]; {
		case file != nil && suffix == dataSuffix:
			file.getDeliverable().mayExist = true
		case file != nil && suffix == encodedSuffix:
			file.data.mayExist = true
		case file != nil:
			file.parity.mayExist = true
		case !s.intents[id]:
			if err := s.fs.Remove(filepath.Join(s.layout.stagingDirectory(), entry.Name())); err != nil {
				return err
			}
		}
	}
	for id, entry := range intents {
		if s.files[id] == nil { // delivered before its first commit
			s.addFile(manifest.Header{ID: id, K: 1, BlockBytes: manifest.DefaultBlockBytes}, manifest.Secret{})
		}
		s.markRenamed(&delivery{file: s.files[id], entry: entry})
	}
	for _, file := range s.filesByState[stateReceiving] {
		s.discardAbsentBlocks(file)
	}
	return nil
}

// discardAbsentBlocks forgets the blocks of payloads that were removed, as after an expiry.
func (s *Store) discardAbsentBlocks(file *stagedFile) {
	for _, p := range file.pieces {
		if target, _, _ := file.locateBlock(p, 0); !target.mayExist {
			for stripe := range p.blocks {
				s.discardBlock(file, p, stripe)
			}
		}
	}
	if !file.data.mayExist && !file.parity.mayExist && !file.content.mayExist {
		s.setState(file, stateRemoved)
	}
}
