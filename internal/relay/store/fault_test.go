package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// A custodyModel is what a store has promised its peers.
type custodyModel struct {
	pieces        []*testPiece
	confirmed     map[piece.ID]bool
	prefixStripes map[piece.ID]int
	settled       []uint32
}

// A workload continues after errors, as the contacts of a relay with a failing disk do.
type workload func(m *custodyModel, s *testStore) error

func (m *custodyModel) runWorkload(fileSystem vfs.FS, run workload) error {
	s, err := openStore(fileSystem, testQuotaBytes)
	if err != nil {
		return err
	}
	defer func() { maps.Copy(m.confirmed, s.held) }()
	return errors.Join(run(m, s), s.Close())
}

func (m *custodyModel) commitPrefix(s *testStore, p *testPiece, endStripe int) error {
	err := errors.Join(s.cutPiece(p, endStripe), s.Commit())
	if err == nil {
		m.prefixStripes[p.ID] = endStripe
	}
	return err
}

func (m *custodyModel) settleFiles(s *testStore, sequences ...uint32) error {
	m.settled = append(m.settled, sequences...)
	return s.settleFiles(m.settled...)
}

// checkPiece checks that p is not lost, not claimed falsely, and can be completed.
func (m *custodyModel) checkPiece(s *testStore, p *testPiece) error {
	switch {
	case slices.Contains(m.settled, p.File.Sequence):
		if err := s.comparePiece(p, 0); !errors.Is(err, piece.ErrNotFound) {
			return err
		}
		return nil
	case s.held[p.ID]:
		return s.comparePiece(p, 0)
	case m.confirmed[p.ID]:
		return fmt.Errorf("confirmed piece %s is lost", p.ID)
	case s.getResumeStripe(p) < m.prefixStripes[p.ID]:
		return fmt.Errorf("piece %s resumes at stripe %d, expected at least %d", p.ID, s.getResumeStripe(p), m.prefixStripes[p.ID])
	}
	return errors.Join(s.commitPieces(p), s.comparePiece(p, 0))
}

// checkStore checks every piece, and that acking them all frees every byte.
func (m *custodyModel) checkStore(fileSystem vfs.FS) error {
	s, err := openStore(fileSystem, testQuotaBytes)
	if err != nil {
		return err
	}
	var sequences []uint32
	// The second pass finds pieces that the first overwrote when it completed others.
	for _, p := range slices.Repeat(m.pieces, 2) {
		if err := m.checkPiece(s, p); err != nil {
			return err
		}
		sequences = append(sequences, p.File.Sequence)
	}
	settleErr := s.settleFiles(sequences...)
	packs, err := fileSystem.ReadDir(filepath.Join(testDirectory, packDirectoryName))
	if usage := s.GetUsage(); len(packs) > 0 || usage.UsedBytes != 0 {
		return fmt.Errorf("packs %v and usage %+v remain after every ack", packs, usage)
	}
	return errors.Join(settleErr, err, s.Close())
}

func newCustodyTrial(pieces []*testPiece, prepare, run workload) vfstest.Trial {
	m := &custodyModel{pieces: pieces, confirmed: map[piece.ID]bool{}, prefixStripes: map[piece.ID]int{}}
	return vfstest.Trial{
		Prepare: func(fileSystem vfs.FS) error {
			return errors.Join(Initialize(fileSystem, testDirectory), m.runWorkload(fileSystem, prepare))
		},
		Run: func(fileSystem vfs.FS) error { return m.runWorkload(fileSystem, run) },
		Recover: func(fileSystem vfs.FS) error {
			s, err := openStore(fileSystem, testQuotaBytes)
			if err != nil {
				return err
			}
			return errors.Join(s.settleFiles(m.settled...), s.Close())
		},
		Check: m.checkStore,
	}
}

func generateTrialPieces(t *testing.T) []*testPiece { return generatePieces(t, 1, 3, 0, 14, 4, 2) }

func prepareOneFile(m *custodyModel, s *testStore) error { return s.commitPieces(m.pieces[:2]...) }

func prepareFourFiles(m *custodyModel, s *testStore) error {
	p := m.pieces
	return errors.Join(s.commitPieces(p[0], p[2], p[4], p[6], p[1], p[3], p[5]), m.commitPrefix(s, p[7], 5))
}

func receivePieces(m *custodyModel, s *testStore) error {
	p := m.pieces
	err := errors.Join(s.commitPieces(p[2:5]...), m.commitPrefix(s, p[6], 4), s.receivePiece(p[5]))
	// A second contact has a piece open during two commits of the first.
	concurrent, concurrentErr := s.writeBlocks(p[8], 0, len(p[8].blocks))
	err = errors.Join(err, concurrentErr, m.commitPrefix(s, p[6], 9), s.commitPieces(p[9]))
	if concurrentErr == nil {
		err = errors.Join(err, concurrent.Finish(p[8].signature))
	}
	return errors.Join(err, s.commitPieces(p[6], p[10]))
}

// replacePrefix restarts a cut piece from stripe 0, and gives its space to another piece.
func replacePrefix(m *custodyModel, s *testStore) error {
	clear(m.prefixStripes)
	writer, err := s.writeBlocks(m.pieces[7], 0, 0)
	if err == nil {
		writer.Abort()
	}
	return errors.Join(err, s.commitPieces(m.pieces[8]))
}

// reuseCheckpointedSpace commits while a piece is open. It then frees the piece, after a forged or
// the real signature, and gives its space to other pieces.
func reuseCheckpointedSpace(isForged bool) workload {
	return func(m *custodyModel, s *testStore) error {
		p := m.pieces[6]
		writer, err := s.writeBlocks(p, 0, len(p.blocks))
		if err != nil {
			return err
		}
		if err = s.Commit(); isForged {
			_ = writer.Finish(m.pieces[7].signature)
		} else {
			err = errors.Join(err, writer.Finish(p.signature), s.Commit(), m.settleFiles(s, p.File.Sequence))
		}
		return errors.Join(err, s.commitPieces(m.pieces[8:]...))
	}
}

func reclaimPieces(m *custodyModel, s *testStore) error {
	return errors.Join(
		m.settleFiles(s, 1), s.commitPieces(m.pieces[8:10]...),
		m.settleFiles(s, 3, 0), s.commitPieces(m.pieces[10:]...),
		m.settleFiles(s, 4),
	)
}

// prepareCompaction pads the index with obsolete records, so that the next ack rewrites it.
func prepareCompaction(m *custodyModel, s *testStore) error {
	err := prepareFourFiles(m, s)
	for !s.index.log.IsCompactionDue(s.index.getSnapshotBytes()) {
		s.index.logRecord(s.index.files[m.pieces[6].File])
	}
	return err
}

func prepareRebuild(m *custodyModel, s *testStore) error {
	return errors.Join(prepareOneFile(m, s), reclaimPieces(m, s), vfs.WriteFileAtomic(s.options.FS, testIndexPath, nil, 0o600))
}

func TestFaultsLoseNoConfirmedPiece(t *testing.T) {
	pieces := generateTrialPieces(t)
	for name, test := range map[string]struct{ prepare, run workload }{
		"receipt":            {prepareOneFile, receivePieces},
		"prefix replacement": {prepareFourFiles, replacePrefix},
		"forged checkpoint":  {prepareOneFile, reuseCheckpointedSpace(true)},
		"acked checkpoint":   {prepareOneFile, reuseCheckpointedSpace(false)},
		"reclamation":        {prepareFourFiles, reclaimPieces},
		"index compaction":   {prepareCompaction, reclaimPieces},
		"index rebuild":      {prepareRebuild, func(m *custodyModel, s *testStore) error { return s.commitPieces(m.pieces[4]) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			vfstest.Run(t, func() vfstest.Trial { return newCustodyTrial(pieces, test.prepare, test.run) })
		})
	}
}

func TestFaultTestFailsWithoutEachFsync(t *testing.T) {
	pieces := generateTrialPieces(t)
	for name, pathSuffix := range map[string]string{"piece": ".pack", "pack directory": packDirectoryName, "index": indexFileName} {
		t.Run(name, func(t *testing.T) {
			_, err := vfstest.FindViolation(func() vfstest.Trial {
				trial := newCustodyTrial(pieces, prepareOneFile, receivePieces)
				run := trial.Run
				trial.Run = func(fileSystem vfs.FS) error {
					return run(vfstest.OmitSyncs(fileSystem, func(_ vfs.Op, path string) bool { return strings.HasSuffix(path, pathSuffix) }))
				}
				return trial
			})
			if err == nil || !strings.HasPrefix(err.Error(), "power loss") {
				t.Fatalf("FindViolation without the %s fsync = %v, expected a violation after a power loss", name, err)
			}
			t.Log(err)
		})
	}
}
