package sftpremote

import (
	"context"
	"slices"
	"sync"
)

// A batcher lets concurrent callers share one slow operation that starts after their calls.
type batcher[Result any] struct {
	// run returns one result for each of paths, which are distinct.
	run                       func(ctx context.Context, paths []string) ([]Result, error)
	maxPathCount, maxRunCount int

	mutex    sync.Mutex
	queue    []*batch[Result]
	runCount int
}

type batch[Result any] struct {
	paths   []string
	results []Result
	err     error
	done    chan struct{}
}

// call runs with the context of any caller, so all must have the same.
func (b *batcher[Result]) call(ctx context.Context, path string) (result Result, err error) {
	b.mutex.Lock()
	if len(b.queue) == 0 || len(b.queue[len(b.queue)-1].paths) == b.maxPathCount {
		b.queue = append(b.queue, &batch[Result]{done: make(chan struct{})})
	}
	own := b.queue[len(b.queue)-1]
	index := slices.Index(own.paths, path)
	if index < 0 {
		index, own.paths = len(own.paths), append(own.paths, path)
	}
	if b.runCount < b.maxRunCount {
		b.runCount++
		go b.drainQueue(ctx)
	}
	b.mutex.Unlock()
	if <-own.done; own.err != nil {
		return result, own.err
	}
	return own.results[index], nil
}

func (b *batcher[Result]) drainQueue(ctx context.Context) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.queue) > 0 {
		next := b.queue[0]
		b.queue = b.queue[1:]
		b.mutex.Unlock()
		next.results, next.err = b.run(ctx, next.paths)
		close(next.done)
		b.mutex.Lock()
	}
	b.runCount--
}
