package concurrency

import (
	"context"
	"sync"
)

// KeyedMutex has one mutex for each key, and memory only for the locked ones. The zero value is ready for use.
type KeyedMutex[Key comparable] struct {
	holders sync.Map // from a key to a channel that is closed when it is unlocked
}

// Lock waits for the mutex of key until ctx ends.
func (m *KeyedMutex[Key]) Lock(ctx context.Context, key Key) (unlock func(), err error) {
	unlocked := make(chan struct{})
	for {
		holder, isLocked := m.holders.LoadOrStore(key, unlocked)
		if !isLocked {
			return func() {
				m.holders.Delete(key)
				close(unlocked)
			}, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// TryLockEach locks those of keys that are free, and returns their indexes.
func (m *KeyedMutex[Key]) TryLockEach(keys []Key) (indexes []int, unlock func()) {
	unlocked := make(chan struct{})
	for index, key := range keys {
		if _, isLocked := m.holders.LoadOrStore(key, unlocked); !isLocked {
			indexes = append(indexes, index)
		}
	}
	return indexes, func() {
		for _, index := range indexes {
			m.holders.Delete(keys[index])
		}
		close(unlocked)
	}
}
