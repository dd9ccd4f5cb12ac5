package delivery

import (
	"sync"

	"courier/internal/storage/history"
)

// A treeLock excludes all other changes of the output tree, and all changes of pins. A batch of deliveries holds it for
// several fsyncs and is followed by the next, so it admits the pins of the paths that it does not concern.
type treeLock struct {
	holder sync.Mutex

	mutex   sync.Mutex // guards the fields below
	changed sync.Cond  // on mutex
	isHeld  bool
	// batchPaths, if not nil, has every path that the holder may change.
	batchPaths pathSet
	pinCount   int // the changes of pins that run without holder
}

// A pathSet maps the path of each file to true, and its ancestors to false.
type pathSet map[history.PathKey]bool

func (set pathSet) addFile(path history.PathKey) {
	set[path] = true
	for ancestor := range history.IterateAncestors(path.Path) {
		key := history.PathKey{Station: path.Station, Path: ancestor}
		if _, exists := set[key]; exists {
			break
		}
		set[key] = false
	}
}

// isRelated reports whether a file of the set has path, an ancestor or a descendant.
func (set pathSet) isRelated(path history.PathKey) bool {
	_, isRelated := set[path]
	for ancestor := range history.IterateAncestors(path.Path) {
		isRelated = isRelated || set[history.PathKey{Station: path.Station, Path: ancestor}]
	}
	return isRelated
}

// claimPath adds path to those of the running batch, unless it is related to one. The history must have no related path, whose pin may be changing.
func (l *treeLock) claimPath(path history.PathKey) (isClaimed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isClaimed = !l.batchPaths.isRelated(path); isClaimed {
		l.batchPaths.addFile(path)
	}
	return isClaimed
}

func (l *treeLock) Lock() {
	l.holder.Lock()
	l.setState(true, nil)
}

func (l *treeLock) Unlock() {
	l.setState(false, nil)
	l.holder.Unlock()
}

// setState first waits for the running changes of pins, unless it releases the lock.
func (l *treeLock) setState(isHeld bool, batchPaths pathSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.changed.L = &l.mutex
	for l.isHeld, l.batchPaths = isHeld, nil; isHeld && l.pinCount > 0; {
		l.changed.Wait()
	}
	l.batchPaths = batchPaths
	l.changed.Broadcast()
}

// lockPath returns once no other goroutine changes path, an ancestor or a descendant. isBesideBatch reports that a batch is
// changing others, and with them Registry.renamed. The zero path stands for an unknown one.
func (l *treeLock) lockPath(path history.PathKey) (isBesideBatch bool, unlock func()) {
	l.mutex.Lock()
	for l.isHeld && l.batchPaths == nil {
		l.changed.Wait()
	}
	if l.batchPaths.isRelated(path) || path == (history.PathKey{}) {
		l.mutex.Unlock()
		l.Lock()
		return false, l.Unlock
	}
	defer l.mutex.Unlock()
	l.pinCount++
	return l.isHeld, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.pinCount--; l.pinCount == 0 && l.isHeld {
			l.changed.Broadcast()
		}
	}
}

// AdmitPinsBeside promises that the caller changes only the paths of queue, their ancestors and their descendants, until the
// next call or [Registry.UnlockTree].
func (r *Registry) AdmitPinsBeside(queue []*Delivery) {
	paths := make(pathSet, len(queue))
	for _, deliveries := range [][]*Delivery{queue, r.renamed} {
		for _, d := range deliveries {
			paths.addFile(d.Entry.PathKey())
		}
	}
	r.treeMutex.setState(true, paths)
}
