package store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

func TestAcceptedReferenceCanBeRefilledAfterEveryDiskFault(t *testing.T) {
	t.Parallel()
	content := generateContent("a", minDeltaBytes)
	var refillCount atomic.Int64
	vfstest.Run(t, func() vfstest.Trial {
		self := &testNode{}
		var accepted manifest.FileID
		useStation := func(fileSystem vfs.FS, use func(*Station) error) error {
			s, err := Open(self.newOptions(fileSystem))
			if err != nil {
				return err
			}
			return errors.Join(use(s), s.Close())
		}
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error {
				return errors.Join(prepareDirectories(fileSystem), writeSource(fileSystem, "a", content), writeSource(fileSystem, "copy", content),
					useStation(fileSystem, func(s *Station) error {
						_, err := s.Accept(context.Background(), newRequest("a"))
						return err
					}))
			},
			Run: func(fileSystem vfs.FS) error {
				return useStation(fileSystem, func(s *Station) error {
					result, err := s.Accept(context.Background(), newRequest("copy"))
					accepted = result.ID
					return err
				})
			},
			Check: func(fileSystem vfs.FS) error {
				if accepted == (manifest.FileID{}) {
					return nil
				}
				return errors.Join(fileSystem.Remove(newRequest("copy").SourcePath), useStation(fileSystem, func(s *Station) error {
					src, err := s.getSource(accepted)
					if err != nil || src.secret.Delta == nil { // a copy whose basis cannot be created is stored whole
						return err
					}
					refillCount.Add(1)
					return s.RefillBasis(context.Background(), src.secret.Delta.Basis)
				}))
			},
		}
	})
	if refillCount.Load() == 0 {
		t.Error("the copy was never stored as a reference")
	}
}
