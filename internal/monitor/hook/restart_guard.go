package hook

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"courier/internal/storage/vfs"
)

const (
	// A hook for one event may coincide with maxStopCount successive stops of the node. After each later
	// start it is postponed, for a time that doubles from minPostponement up to maxPostponement.
	maxStopCount    = 3
	minPostponement = time.Minute
	maxPostponement = 24 * time.Hour
	// stopDelay is how long after the hook's exit a stop still counts. A hook need not wait for the stop.
	stopDelay = 2 * time.Second
	// guardedUptime limits the cost of the guard: the hook of a restart loop runs soon after each start.
	guardedUptime = time.Minute
)

// RestartGuard keeps a hook that stops or reboots its node from doing so again right after every start. It
// is safe for concurrent use.
type RestartGuard struct {
	fileSystem vfs.FS
	path       string
	startedAt  time.Time

	mutex sync.Mutex
	// stopCounts has the number of successive stops during the hook, by the hash of its event. nextCounts
	// is the content of the file, which becomes stopCounts if the node stops now.
	stopCounts, nextCounts map[string]int
}

// OpenRestartGuard returns the guard of the hook with the setting key, for one run of a node.
func OpenRestartGuard(fileSystem vfs.FS, nodeDirectory, key string) *RestartGuard {
	g := &RestartGuard{fileSystem: fileSystem, path: filepath.Join(nodeDirectory, key+".stops"), startedAt: time.Now(), nextCounts: map[string]int{}}
	content, _ := vfs.ReadFile(fileSystem, g.path)
	_ = json.Unmarshal(content, &g.stopCounts) // Without a readable file, the counts start again.
	return g
}

// Run calls runHook, or returns an error if the hook for event is postponed. ctx ends when the node stops.
func (g *RestartGuard) Run(ctx context.Context, event string, runHook func() error) error {
	key, uptime := fmt.Sprintf("%.8x", sha256.Sum256([]byte(event))), time.Since(g.startedAt)
	g.mutex.Lock()
	stopCount := g.stopCounts[key]
	g.mutex.Unlock()
	if stopCount == 0 && uptime > guardedUptime {
		return runHook()
	}
	if stopCount >= maxStopCount {
		if postponement := min(minPostponement<<min(stopCount-maxStopCount, 16), maxPostponement); uptime < postponement {
			g.saveCount(key, stopCount)
			return fmt.Errorf("the node stopped during each of the hook's last %d runs, so it is postponed until %s after the start", stopCount, postponement)
		}
	}
	g.saveCount(key, stopCount+1)
	err := runHook()
	time.AfterFunc(stopDelay, func() {
		if ctx.Err() == nil {
			g.saveCount(key, 0)
		}
	})
	return err
}

// saveCount sets the count with which the next start begins. A failed write must not keep a hook from running.
func (g *RestartGuard) saveCount(key string, count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.nextCounts[key] == count {
		return
	}
	g.nextCounts[key] = count
	if count == 0 {
		delete(g.nextCounts, key)
		delete(g.stopCounts, key)
	}
	if len(g.nextCounts) == 0 {
		_ = g.fileSystem.Remove(g.path)
	} else if content, err := json.Marshal(g.nextCounts); err == nil {
		_ = vfs.WriteFileAtomic(g.fileSystem, g.path, content, 0o600)
	}
}
