package upload

import (
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// A retryQueue decides when the hook runs again for the files for which it has failed. A file is due within
// MaxNotificationRetry. Two limits can delay it: the retries pause after MaxConsecutiveFailures, and while other
// files await their first run, failing retries take at most half of the time.
type retryQueue struct {
	files custody.IDSet
	// queues has the files that have failed once, which go first, and those that have failed again.
	queues [2][]scheduledRetry

	failureCount int // since the last success or pause
	pause        time.Duration
	pausedUntil  time.Time
	yieldsUntil  time.Time // to the files that have not failed
}

type scheduledRetry struct {
	id    manifest.FileID
	delay time.Duration
	dueAt time.Time
}

func doubleRetryDelay(delay time.Duration) time.Duration {
	return min(max(2*delay, minNotificationRetry), MaxNotificationRetry)
}

// getDueTime returns when takeDueFile next returns a file if no other awaits its first run.
func (q *retryQueue) getDueTime() (dueAt time.Time, hasFailures bool) {
	for _, queue := range q.queues {
		if len(queue) > 0 && (!hasFailures || queue[0].dueAt.Before(dueAt)) {
			dueAt, hasFailures = queue[0].dueAt, true
		}
	}
	if dueAt.Before(q.pausedUntil) {
		dueAt = q.pausedUntil
	}
	return dueAt, hasFailures
}

// takeDueFile returns the next file to retry now. hasOtherFiles reports files that await their first run.
func (q *retryQueue) takeDueFile(hasOtherFiles bool) (retry scheduledRetry, isDue bool) {
	now := time.Now()
	if now.Before(q.pausedUntil) || hasOtherFiles && now.Before(q.yieldsUntil) {
		return retry, false
	}
	for index, queue := range q.queues {
		if len(queue) > 0 && !now.Before(queue[0].dueAt) {
			q.queues[index] = queue[1:]
			return queue[0], true
		}
	}
	return retry, false
}

// recordFailure schedules a file whose run has failed after runTime. previousDelay is 0 for a first run.
func (q *retryQueue) recordFailure(id manifest.FileID, previousDelay, runTime time.Duration) {
	now, delay, queueIndex := time.Now(), doubleRetryDelay(previousDelay), 0
	if previousDelay > 0 {
		queueIndex, q.yieldsUntil = 1, now.Add(runTime)
		if q.failureCount++; q.failureCount == MaxConsecutiveFailures {
			q.failureCount, q.pause = 0, doubleRetryDelay(q.pause)
			q.pausedUntil = now.Add(q.pause)
		}
	}
	q.files = q.files.Union(custody.NewIDSet(id))
	q.queues[queueIndex] = append(q.queues[queueIndex], scheduledRetry{id, delay, now.Add(delay)})
}

// forgetFile is for a file that is not in a queue. It then awaits its first run again.
func (q *retryQueue) forgetFile(id manifest.FileID) { q.files = q.files.Subtract(custody.NewIDSet(id)) }

// recordSuccess also ends a pause, because the hook works.
func (q *retryQueue) recordSuccess(id manifest.FileID) {
	q.forgetFile(id)
	q.failureCount, q.pause, q.pausedUntil = 0, 0, time.Time{}
}
