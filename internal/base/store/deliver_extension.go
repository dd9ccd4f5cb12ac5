package store

import (
	"sync/atomic"

	"courier/internal/base/store/delivery"
)

// A batchExtension adds the files that become verified during a long batch to its pipeline. The renames, which the kernel
// serializes, then do not stop for the next plan and its fsyncs. See journal/base-batch-extension.md.
type batchExtension struct {
	store         *Store
	minPartLength int
	fileCount     int // published or listed since the tree was locked
	hasLogError   atomic.Bool
	// waiting has the files that need the plan of a later batch.
	waiting []*delivery.Delivery
}

// planParts calls publish for as long as enough files arrive.
func (e *batchExtension) planParts(publish func(part []*delivery.Delivery)) {
	s := e.store
	for e.fileCount/maxPartCount < e.minPartLength && !e.hasLogError.Load() && s.lifetime.Err() == nil && s.layout.CheckMounted(s.fs) == nil {
		queue := s.listDeliverable(e.minPartLength)
		if len(queue) == 0 {
			return
		}
		e.fileCount += len(queue)
		s.describeQueue(queue)
		for _, part := range delivery.SplitBatch(queue, e.minPartLength) {
			planned, waiting := s.deliveries.PlanExtension(part)
			if e.waiting = append(e.waiting, waiting...); len(planned) > 0 {
				publish(planned)
			}
		}
	}
}
