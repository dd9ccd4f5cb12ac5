package simulator

import (
	"courier/internal/custody"
	"courier/internal/format/piece"
)

// applyEviction carries out the eviction that the latest offer to e has made due, if any.
func (e *endpoint) applyEviction() {
	eviction := e.contact.TakeEviction()
	if eviction == nil {
		return
	}
	for _, f := range e.store.removeFiles(custody.NewIDSet(eviction.Files...)) {
		e.scheduler.EvictFile(f.header.ID)
	}
	e.store.removePrefixes(func(id piece.ID) bool {
		return id.File != eviction.ForFile && e.store.getIndexes(id.File).IsEmpty()
	})
	e.scheduler.SetUsage(e.getUsage())
}
