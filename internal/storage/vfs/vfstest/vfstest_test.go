package vfstest

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"courier/internal/storage/vfs"
)

var oldContents, newContents = strings.Repeat("o", 2000), strings.Repeat("n", 2000)

// newReplacementTrial checks that replace is atomic, and durable once it succeeds.
func newReplacementTrial(replace func(vfs.FS) error) Trial {
	isConfirmed := false
	return Trial{
		Prepare: func(fileSystem vfs.FS) error {
			return vfs.WriteFileAtomic(fileSystem, "file", []byte(oldContents), 0o600)
		},
		Run: func(fileSystem vfs.FS) error {
			err := replace(fileSystem)
			isConfirmed = err == nil
			return err
		},
		Check: func(fileSystem vfs.FS) error {
			data, err := vfs.ReadFile(fileSystem, "file")
			if err == nil && string(data) != newContents && (isConfirmed || string(data) != oldContents) {
				return fmt.Errorf("unexpected contents with isConfirmed=%t", isConfirmed)
			}
			return err
		},
	}
}

func replaceWithRetriedSync(fileSystem vfs.FS) error {
	return vfs.FillFileAtomic(fileSystem, "file", os.ModePerm, func(file vfs.File) error {
		_, err := file.WriteAt([]byte(newContents), 0)
		_ = file.Sync() // the defect: FillFileAtomic syncs again and trusts that result
		return err
	})
}

func TestFindViolation(t *testing.T) {
	replace := func(fileSystem vfs.FS) error {
		return vfs.WriteFileAtomic(fileSystem, "file", []byte(newContents), 0o600)
	}
	omit := func(omitted vfs.Op) func(vfs.FS) error {
		return func(fileSystem vfs.FS) error {
			return replace(OmitSyncs(fileSystem, func(op vfs.Op, _ string) bool { return op == omitted }))
		}
	}
	for name, test := range map[string]struct {
		replace          func(vfs.FS) error
		expectsViolation bool
	}{
		"correct":             {replace, false},
		"no file sync":        {omit(vfs.OpSync), true},
		"no directory sync":   {omit(vfs.OpSyncDirectory), true},
		"failed sync retried": {replaceWithRetriedSync, true},
		"workload fails":      {func(fileSystem vfs.FS) error { return errors.Join(replace(fileSystem), os.ErrInvalid) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := FindViolation(func() Trial { return newReplacementTrial(test.replace) })
			if (err != nil) != test.expectsViolation {
				t.Errorf("FindViolation = %v, expected a violation: %t", err, test.expectsViolation)
			}
		})
	}
}
