package node

import (
	"math"
	"sync"
	"time"
)

// ackRateMemory is the busy time after which a measurement has 1/e of its weight.
const ackRateMemory = time.Minute

// AckQueue estimates how long the base needs to verify and ack the payload that it has received. It takes the base
// for one queue in the order of arrival. The zero value is ready, and it is safe for concurrent use.
type AckQueue struct {
	mutex                        sync.Mutex
	receivedBytes, finishedBytes int64
	// progressTime is when bytes were last finished, or arrived in an empty queue.
	progressTime time.Time
	// recentBytes were finished in recentSeconds of a queue that was not empty.
	recentBytes, recentSeconds float64
}

// Add appends received payload, and returns the position of its end.
func (q *AckQueue) Add(now time.Time, byteCount int64) (position int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.receivedBytes == q.finishedBytes {
		q.progressTime = now
	}
	q.receivedBytes += byteCount
	return q.receivedBytes
}

// Finish removes payload that has been acked, or stored as a part of an incomplete file.
func (q *AckQueue) Finish(now time.Time, byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	seconds := now.Sub(q.progressTime).Seconds()
	weight := math.Exp(-seconds / ackRateMemory.Seconds())
	q.recentBytes, q.recentSeconds = weight*q.recentBytes+float64(byteCount), weight*q.recentSeconds+seconds
	q.finishedBytes, q.progressTime = q.finishedBytes+byteCount, now
}

// EstimateWait returns the time until the payload up to position is finished, of which ownBytes are known not to be.
// It returns 0 if nothing has been measured, or if the estimate has passed without progress.
func (q *AckQueue) EstimateWait(now time.Time, position, ownBytes int64) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.recentBytes == 0 {
		return 0
	}
	seconds := float64(max(position-q.finishedBytes, ownBytes)) * q.recentSeconds / q.recentBytes
	return max(time.Duration(min(seconds, math.MaxInt32)*float64(time.Second))-now.Sub(q.progressTime), 0)
}
