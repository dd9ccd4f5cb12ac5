package scheduler

import "math"

// Queue is a max-heap by rank in which equal ranks keep their insertion order. Its zero value is
// empty. It replaces container/heap, which allocates for every element.
type Queue[T any] struct {
	entries   []queueEntry[T]
	pushCount int
}

type queueEntry[T any] struct {
	rank     float64
	sequence int
	value    T
}

func (e *queueEntry[T]) precedes(other *queueEntry[T]) bool {
	return e.rank > other.rank || e.rank == other.rank && e.sequence < other.sequence
}

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return len(q.entries) }

// Clear removes every element.
func (q *Queue[T]) Clear() { q.entries, q.pushCount = q.entries[:0], 0 }

// PeekRank returns the highest rank, or negative infinity if the queue is empty.
func (q *Queue[T]) PeekRank() float64 {
	if len(q.entries) == 0 {
		return math.Inf(-1)
	}
	return q.entries[0].rank
}

// Push adds an element.
func (q *Queue[T]) Push(value T, rank float64) {
	q.pushCount++
	q.entries = append(q.entries, queueEntry[T]{rank, q.pushCount, value})
	for i := len(q.entries) - 1; i > 0; {
		parent := (i - 1) / 2
		if !q.entries[i].precedes(&q.entries[parent]) {
			break
		}
		q.entries[i], q.entries[parent] = q.entries[parent], q.entries[i]
		i = parent
	}
}

// Pop removes the element with the highest rank. The queue is not empty.
func (q *Queue[T]) Pop() (value T, rank float64) {
	head, last := q.entries[0], len(q.entries)-1
	q.entries[0] = q.entries[last]
	q.entries = q.entries[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && q.entries[child+1].precedes(&q.entries[child]) {
			child++
		}
		if !q.entries[child].precedes(&q.entries[i]) {
			break
		}
		q.entries[i], q.entries[child] = q.entries[child], q.entries[i]
	}
	return head.value, head.rank
}
