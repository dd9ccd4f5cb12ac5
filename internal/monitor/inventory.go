package monitor

import (
	"slices"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/scheduler"
)

const (
	// scanBatchSize bounds the files examined per acquisition of the node's mutex.
	scanBatchSize = 512
	// maxSynchronousFiles is the largest station backlog whose protection is evaluated per request.
	maxSynchronousFiles = 2048
	// refreshInterval separates the background evaluations of a larger backlog.
	refreshInterval = 10 * time.Second
)

type inventorySummary struct {
	pendingBytes                   int64
	pendingFiles, pieceCount       int
	oldestAcceptedAt               fleet.Time
	unprotectedFiles, exposedFiles int
	unprotectedBytes, exposedBytes int64
}

// scanInventory calls visit under the node's mutex for each stored file.
func scanInventory(n *node.Node, visit func(*node.State, *scheduler.File)) {
	var files []*scheduler.File
	n.WithState(func(s *node.State) {
		files = slices.AppendSeq(make([]*scheduler.File, 0, s.Scheduler.FileCount()), s.Scheduler.Files())
	})
	for batch := range slices.Chunk(files, scanBatchSize) {
		n.WithState(func(s *node.State) {
			for _, file := range batch {
				if !file.Indexes.IsEmpty() {
					visit(s, file)
				}
			}
		})
	}
}

func summarizeInventory(n *node.Node) (summary inventorySummary) {
	scanInventory(n, func(s *node.State, file *scheduler.File) {
		if summary.oldestAcceptedAt == 0 || file.AcceptedAt < summary.oldestAcceptedAt {
			summary.oldestAcceptedAt = file.AcceptedAt
		}
		if n.Identity.Role != fleet.RoleStation {
			summary.pendingFiles++
			summary.pendingBytes += file.SizeBytes
			summary.pieceCount += file.Indexes.Len()
			return
		}
		state := s.Scheduler.Describe(file.ID)
		if state.Protected {
			return
		}
		summary.unprotectedFiles++
		summary.unprotectedBytes += file.SizeBytes
		elsewhere := state.BaseIndexes
		for _, holder := range state.Holders {
			if s.Ledger.GetMark(holder.ID).State != custody.RelayLost {
				elsewhere = elsewhere.Union(holder.Indexes)
			}
		}
		if elsewhere.Len() < int(file.K) {
			summary.exposedFiles++
			summary.exposedBytes += file.SizeBytes
		}
	})
	return summary
}

// inventoryCache keeps the evaluation of a station's large backlog off the paths of a status request
// and of the start of a contact.
type inventoryCache struct {
	// summary is nil while the backlog is small.
	summary atomic.Pointer[inventorySummary]
	// changed identifies the state of the node that summary describes.
	changed <-chan struct{}
}

func isScanExpensive(n *node.Node) (isExpensive bool) {
	n.WithState(func(s *node.State) {
		isExpensive = n.Identity.Role == fleet.RoleStation && s.Scheduler.FileCount() > maxSynchronousFiles
	})
	return isExpensive
}

// getSummary is exact, except that a station's large backlog is as of the last refresh.
func (c *inventoryCache) getSummary(n *node.Node) inventorySummary {
	if summary := c.summary.Load(); summary != nil && isScanExpensive(n) {
		return *summary
	}
	return summarizeInventory(n)
}

// refreshSummary evaluates a large backlog again if the node has changed. Calls must not overlap.
func (c *inventoryCache) refreshSummary(n *node.Node) {
	var changed <-chan struct{}
	n.WithState(func(s *node.State) { changed = s.Changed() })
	if !isScanExpensive(n) {
		c.summary.Store(nil)
	} else if changed != c.changed {
		c.changed = changed
		c.summary.Store(new(summarizeInventory(n)))
	}
}
