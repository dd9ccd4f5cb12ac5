package store

import (
	"sync"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// An ackCombiner joins the acks of the bundles that finish together, because the node signs a record for each call.
type ackCombiner struct {
	reportMutex sync.Mutex // held during a report; taken before mutex
	mutex       sync.Mutex
	unreported  []manifest.FileID
}

// report returns once a call of markDelivered has included ids.
func (c *ackCombiner) report(ids []manifest.FileID, markDelivered func(custody.IDSet)) {
	c.mutex.Lock()
	c.unreported = append(c.unreported, ids...)
	c.mutex.Unlock()
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	c.mutex.Lock()
	ids, c.unreported = c.unreported, nil
	c.mutex.Unlock()
	if len(ids) > 0 {
		markDelivered(custody.NewIDSet(ids...))
	}
}
