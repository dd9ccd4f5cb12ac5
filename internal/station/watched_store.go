package station

import "courier/internal/station/store"

// watchedStore is the store as a watcher sees it, in which a file that returns after a directory had its path is new.
type watchedStore struct{ *store.Station }

// GetLatest implements [watch.Station].
func (w watchedStore) GetLatest(path string) (*store.File, error) {
	return w.GetLatestUnlessReplaced(path)
}
