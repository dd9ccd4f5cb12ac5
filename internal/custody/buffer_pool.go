package custody

import "sync"

// bufferPool recycles the long slices that each comparison builds and drops.
type bufferPool[T any] struct{ pool sync.Pool }

// takeBuffer returns an empty slice.
func (p *bufferPool[T]) takeBuffer() []T {
	if buffer, isPooled := p.pool.Get().(*[]T); isPooled {
		return *buffer
	}
	return nil
}

func (p *bufferPool[T]) returnBuffer(buffer []T) {
	clear(buffer)
	buffer = buffer[:0]
	p.pool.Put(&buffer)
}

var (
	askedItemPool   bufferPool[askedItem]
	sectionItemPool bufferPool[sectionItem]
	topicPool       bufferPool[topic]
)
