package station

import (
	"context"

	"courier/internal/node/lineage"
	"courier/internal/station/store"
)

// watchedStore is the store as a watcher sees it, in which a file that returns after a directory had its path is new.
type watchedStore struct {
	*store.Station
	lineage *lineage.Lineage
}

// Accept implements [watch.Station]. It first saves the run, if a full disk has prevented that. A restored store would otherwise
// take the version for one from before its restore after a crash, and accept the file again.
func (w watchedStore) Accept(ctx context.Context, request store.Request) (store.Result, error) {
	_ = w.lineage.Save() // The node's flush retries and reports a failure.
	return w.Station.Accept(ctx, request)
}

// GetLatest implements [watch.Station].
func (w watchedStore) GetLatest(path string) (*store.File, error) {
	return w.GetLatestUnlessReplaced(path)
}
