package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var journalFormat = recordlog.Format{Name: "base-journal", Version: 2}

// The first byte of a journal record.
const (
	recordFile   = 1 // header and secret; resets the file's blocks
	recordBlocks = 2 // checksums of consecutive durable blocks of one piece
	recordIntent = 3 // the history entry of a file that is about to be renamed
	// recordReplacementIntent is the ID of a replacement, followed by the history entry of its version.
	recordReplacementIntent = 4
)

// signerRecordPrefix starts the record of a file's signer. Each prefix is the start of a recordBlocks of the zero ID, which
// a release that lacks the record skips, so that a base can be rolled back.
var signerRecordPrefix = append(manifest.AppendFileID([]byte{recordBlocks}, manifest.FileID{}), 0, 0, 0)

// extendedFilePrefix replaces recordFile for a secret that fails hasOnlyBasicFields.
var extendedFilePrefix = append(manifest.AppendFileID([]byte{recordBlocks}, manifest.FileID{}), 1, 0, 0)

// bundlePrefix is extendedFilePrefix for a secret that release 0.4.0 rejects, such as that of a bundle.
var bundlePrefix = append(manifest.AppendFileID([]byte{recordBlocks}, manifest.FileID{}), 2, 0, 0)

// memberIntentPrefix replaces recordIntent for a member of a bundle, whose content is in a shard.
var memberIntentPrefix = append(manifest.AppendFileID([]byte{recordBlocks}, manifest.FileID{}), 3, 0, 0)

// An intent is the last one that the journal has for a staged ID.
type intent struct {
	entry    history.Entry
	isMember bool
}

// hasOnlyBasicFields reports whether secret belongs in a recordFile.
func hasOnlyBasicFields(secret manifest.Secret) bool {
	return (secret.Delta == nil || !secret.Delta.IsChained) && secret.Encoding.RecodedChunkCount == 0 && secret == manifest.Secret{
		Path: secret.Path, Version: secret.Version, ModTime: secret.ModTime, SHA256: secret.SHA256, Checkpoints: secret.Checkpoints, Key: secret.Key,
		Again: secret.Again, Encoding: secret.Encoding, ResendOf: secret.ResendOf, Delta: secret.Delta, IsUnfinished: secret.IsUnfinished,
	}
}

const maxBlocksPerRecord = 1 << 16

func createJournalIfMissing(fileSystem vfs.FS, layout tree.Layout) error {
	if exists, err := tree.ExistsAny(fileSystem, layout.GetJournalPath()); exists || err != nil {
		return err
	}
	return recordlog.Create(fileSystem, layout.GetJournalPath(), journalFormat)
}

func appendFileRecord(appendRecord recordlog.AppendFunc, file *stagedFile) error {
	prefix := []byte{recordFile}
	if file.secret.IsBundle() || file.secret.IsExport || file.secret.Encoding.HasLightModel {
		prefix = bytes.Clone(bundlePrefix)
	} else if !hasOnlyBasicFields(file.secret) {
		prefix = bytes.Clone(extendedFilePrefix)
	}
	_, err := appendRecord(manifest.AppendSecret(manifest.AppendHeader(prefix, file.Header), file.secret))
	if err == nil && file.signerGeneration != 0 {
		_, err = appendRecord(wire.AppendUvarint(manifest.AppendFileID(bytes.Clone(signerRecordPrefix), file.ID), file.signerGeneration))
	}
	return err
}

func appendIntentRecord(appendRecord recordlog.AppendFunc, d *delivery.Delivery) error {
	record := []byte{recordIntent}
	if d.IsMember {
		record = bytes.Clone(memberIntentPrefix)
	} else if d.StagedID != d.Entry.ID {
		record = manifest.AppendFileID([]byte{recordReplacementIntent}, d.StagedID)
	}
	_, err := appendRecord(history.AppendEntry(record, d.Entry))
	return err
}

// appendBlockRecords records the blocks that are in state, and marks them durable.
func appendBlockRecords(appendRecord recordlog.AppendFunc, id manifest.FileID, pieces []*staging.Piece, state staging.BlockState) error {
	for _, p := range pieces {
		for stripe := 0; stripe < len(p.Blocks); {
			if p.Blocks[stripe].State != state {
				stripe++
				continue
			}
			record := append(manifest.AppendFileID([]byte{recordBlocks}, id), p.Index, p.Slot)
			record = wire.AppendUvarint(record, stripe)
			for end := min(len(p.Blocks), stripe+maxBlocksPerRecord); stripe < end && p.Blocks[stripe].State == state; stripe++ {
				record = wire.AppendUint32(record, p.Blocks[stripe].Checksum)
				p.Blocks[stripe].State = staging.BlockDurable
			}
			if _, err := appendRecord(record); err != nil {
				return err
			}
		}
	}
	return nil
}

// journalBlocks queues the records of the blocks in state, which must be synced. It requires mutex.
func (s *Store) journalBlocks(file *stagedFile, pieces []*staging.Piece, state staging.BlockState) error {
	if !file.isJournaled && file.state.hasBlocks() && !file.IsEmpty() {
		if err := appendFileRecord(s.journal.Append, file); err != nil {
			return err
		}
		file.isJournaled = true
	}
	return appendBlockRecords(s.journal.Append, file.ID, pieces, state)
}

// replayRecord applies a journal record to the store, or to intents, unless its file is delivered.
func (s *Store) replayRecord(record []byte, intents map[manifest.FileID]intent) error {
	if body, isMember := bytes.CutPrefix(record, memberIntentPrefix); isMember {
		return s.replayIntent(body, manifest.FileID{}, true, intents)
	}
	if body, isSigner := bytes.CutPrefix(record, signerRecordPrefix); isSigner {
		d := wire.NewDecoder(body)
		if file, generation := s.files[manifest.ReadFileID(d)], d.ReadUvarint(); file != nil {
			file.signerGeneration = generation
		}
		return d.Finish()
	}
	if bytes.HasPrefix(record, extendedFilePrefix) || bytes.HasPrefix(record, bundlePrefix) {
		d := wire.NewDecoder(record[len(extendedFilePrefix):])
		s.replayFile(d)
		return d.Finish()
	}
	d := wire.NewDecoder(record)
	switch kind := d.ReadUint8(); kind {
	case recordFile:
		s.replayFile(d)
	case recordBlocks:
		s.replayBlocks(d)
	case recordIntent, recordReplacementIntent:
		var replacementID manifest.FileID
		if kind == recordReplacementIntent {
			replacementID = manifest.ReadFileID(d)
		}
		return s.replayIntent(d.ReadRest(), replacementID, false, intents)
	default:
		d.Failf("unknown record type %d", kind)
	}
	return d.Finish()
}

func (s *Store) replayIntent(encodedEntry []byte, replacementID manifest.FileID, isMember bool, intents map[manifest.FileID]intent) error {
	entry, err := history.DecodeEntry(encodedEntry)
	if err == nil && !s.history.Contains(entry.ID) {
		intents[cmp.Or(replacementID, entry.ID)] = intent{entry, isMember}
	}
	return err
}

func (s *Store) replayFile(d *wire.Decoder) {
	header, secret := manifest.ReadHeader(d), manifest.ReadSecret(d)
	if d.Finish() != nil || s.history.Contains(header.ID) {
		return
	}
	if previous := s.files[header.ID]; previous != nil {
		s.setState(previous, stateRemoved)
	}
	s.addFile(header, secret).isJournaled = true
}

func (s *Store) replayBlocks(d *wire.Decoder) {
	id, index, slot, stripe := manifest.ReadFileID(d), d.ReadUint8(), d.ReadUint8(), d.ReadInt()
	file := s.files[id]
	if file == nil || d.Err() != nil {
		d.ReadRest()
		return
	}
	p := file.GetOrAddPiece(index)
	p.Slot = slot
	for ; d.Len() > 0 && stripe < len(p.Blocks); stripe++ {
		s.setBlock(file, p, stripe, staging.Block{Checksum: d.ReadUint32(), State: staging.BlockDurable})
	}
}

// compactJournal rewrites the journal without the delivered files and without the intents whose
// rename did not happen.
func (s *Store) compactJournal() error {
	s.deliveries.LockTree()
	defer s.deliveries.UnlockTree()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	err := s.journal.Rewrite(s.appendLiveRecords)
	if err == nil {
		err = s.journal.Sync()
	}
	if err != nil {
		return fmt.Errorf("compact the staging journal: %w", err)
	}
	s.mutex.Lock()
	clear(s.intents)
	s.needsCompaction = false
	s.mutex.Unlock()
	return s.removeSettledFiles(maps.Values(s.files))
}

func (s *Store) appendLiveRecords(appendRecord recordlog.AppendFunc) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		var err error
		switch {
		case file.state == stateRenamed:
			err = appendIntentRecord(appendRecord, file.delivery)
		case file.state.hasBlocks() && !file.isMember():
			err = errors.Join(appendFileRecord(appendRecord, file), appendBlockRecords(appendRecord, file.ID, file.Pieces, staging.BlockDurable))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
