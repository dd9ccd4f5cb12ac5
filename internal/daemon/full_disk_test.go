package daemon

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestLocalAPIStartsOnceTheDiskHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := []error{syscall.ENOSPC, syscall.EDQUOT, nil}
		err := serveDespiteFullDisk(t.Context(), slog.New(slog.DiscardHandler), func() (err error) {
			err, results = results[0], results[1:]
			return err
		})
		if err != nil || len(results) > 0 {
			t.Errorf("error = %v with %d attempts left, expected nil and 0", err, len(results))
		}
	})
}
