package store

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/upload"
)

// A runLog has the start times of the hook's runs, by path.
type runLog struct {
	mutex sync.Mutex
	times map[string][]time.Time
}

func (l *runLog) addRun(path string) (runCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.times == nil {
		l.times = map[string][]time.Time{}
	}
	l.times[path] = append(l.times[path], time.Now())
	return len(l.times[path])
}

func (l *runLog) listRuns(prefix string) (times []time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for path, pathTimes := range l.times {
		if strings.HasPrefix(path, prefix) {
			times = append(times, pathTimes...)
		}
	}
	return times
}

func newSources(firstSequence, count uint32, prefix string) (files []*sourceFile) {
	for sequence := range count {
		files = append(files, newSource(firstSequence+sequence, fmt.Sprint(prefix, sequence), 10))
	}
	return files
}

func TestFailingFilesDelayNeitherANewFileNorItsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failingCount = 100
		x, log := newMemoryFixture(t), &runLog{}
		x.restartStore(setHook(func(n upload.Notification) error {
			if log.addRun(n.Path) == 1 || n.Path != "new" {
				return errors.New("exit status 1")
			}
			return nil
		}))
		x.sendFiles(newSources(0, failingCount, "rejected")...)
		time.Sleep(time.Hour)
		if count, limit := len(log.listRuns("rejected")), failingCount+70*upload.MaxConsecutiveFailures; count > limit {
			t.Errorf("the failing hook ran %d times in an hour, expected at most %d", count, limit)
		}
		x.sendFiles(newSource(failingCount, "new", 10))
		time.Sleep(upload.MaxNotificationRetry + 2*time.Second)
		if count := len(log.listRuns("new")); count != 2 {
			t.Errorf("the hook ran %d times for the new file within a minute, expected a failure and its retry", count)
		}
	})
}

func TestRetriesAndABacklogShareTheHook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount, failureDuration = 100, 50 * time.Second
		x, log := newMemoryFixture(t), &runLog{}
		x.restartStore(setHook(func(n upload.Notification) error {
			if log.addRun(n.Path); n.Path == "hanging" {
				time.Sleep(failureDuration)
				return errors.New("timeout")
			}
			time.Sleep(5 * time.Second)
			return nil
		}))
		x.sendFiles(newSource(0, "hanging", 10))
		x.sendFiles(newSources(1, backlogCount, "backlog")...)
		time.Sleep(failureDuration + upload.MaxNotificationRetry)
		if count := len(log.listRuns("hanging")); count < 2 {
			t.Errorf("the hook ran %d times for the failing file, expected a retry within a minute", count)
		}
		time.Sleep(2 * backlogCount * 5 * time.Second)
		if count := len(log.listRuns("backlog")); count != backlogCount {
			t.Errorf("the hook ran for %d of %d other files in twice their time", count, backlogCount)
		}
	})
}
