package promises

import (
	"encoding/json"
	"io"
	"reflect"
	"sync"
	"time"
)

// An event is one thing that a client did or saw. Its index in the history is its logical time.
// Indexes start at 1, so 0 means "never".
type event interface {
	applyTo(c *checker)
}

// history passes events to the checker in one total order, and logs them as JSON lines. It is safe
// for concurrent use.
type history struct {
	mutex   sync.Mutex
	checker *checker
	log     io.Writer
}

// recordEvent returns the index of e.
func (h *history) recordEvent(e event) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checker.applyEvent(e)
	// The log only serves diagnosis, so a failed write does not change the verdict.
	_ = json.NewEncoder(h.log).Encode(map[string]any{"at": time.Now(), "event": h.checker.index, reflect.TypeOf(e).Name(): e})
	return h.checker.index
}

func (h *history) getLastIndex() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.checker.index
}
