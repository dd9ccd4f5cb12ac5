package delivery

import (
	"testing"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

func TestBatchAdmitsOnlyThePinsOfUnrelatedPaths(t *testing.T) {
	for path, isAdmitted := range map[history.PathKey]bool{
		{Station: 1, Path: "a/b/c"}: false, {Station: 1, Path: "a/b"}: false, {Station: 1, Path: "a"}: false, {Station: 1, Path: "a/b/c/d/e"}: false,
		{Station: 1, Path: "renamed"}: false, {}: false, {Station: 1, Path: "a/b/cd"}: true, {Station: 1, Path: "a/x/y"}: true, {Station: 2, Path: "a/b/c"}: true,
	} {
		r := &Registry{renamed: []*Delivery{{Entry: history.Entry{ID: manifest.FileID{Station: 1}, Path: "renamed"}}}}
		r.LockTree()
		results := make(chan bool, 1)
		go func() {
			isBesideBatch, unlock := r.treeMutex.lockPath(path)
			results <- isBesideBatch
			unlock()
		}()
		r.AdmitPinsBeside([]*Delivery{{Entry: history.Entry{ID: manifest.FileID{Station: 1}, Path: "a/b/c"}}})
		if !isAdmitted {
			time.Sleep(10 * time.Millisecond) // A longer or shorter time can only hide a fault.
			r.UnlockTree()
		}
		if isBesideBatch := <-results; isBesideBatch != isAdmitted {
			t.Errorf("the pin of %v runs beside the batch: %t, expected %t", path, isBesideBatch, isAdmitted)
		}
	}
}
