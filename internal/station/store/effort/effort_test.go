package effort

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestBudgetLimitsABurst(t *testing.T) {
	const fileBytes, fileCount = 1_000_000, 100_000
	for name, test := range map[string]struct {
		method        Method
		links         Links
		isFinal       bool
		expectedCount int
	}{
		"no contact":                      {expectedCount: 50},
		"recoding":                        {method: Recoding, expectedCount: 6},
		"no later chance":                 {method: Recoding, isFinal: true, expectedCount: 1600},
		"no later chance, a relay waits":  {method: Recoding, isFinal: true, links: Links{IsConnected: true}, expectedCount: 6},
		"parked relay":                    {method: Recoding, links: Links{IsConnected: true, ContactAge: time.Hour}, expectedCount: 1600},
		"hard disk":                       {links: Links{DiskRate: 80e6}, expectedCount: fileCount},
		"hard disk that outruns recoding": {method: Recoding, links: Links{DiskRate: 80e6}, expectedCount: 6},
		"hard disk beside a contact":      {links: Links{IsConnected: true, DiskRate: 80e6}, expectedCount: 50},
		"flash disk":                      {links: Links{DiskRate: 400e6}, expectedCount: 50},
		"slow leg":                        {links: Links{IsConnected: true, SlowestRate: 2e6}, expectedCount: fileCount},
		"slow leg, but no contact":        {links: Links{SlowestRate: 2e6}, expectedCount: 50},
		"leg that outruns recoding":       {method: Recoding, links: Links{IsConnected: true, SlowestRate: 2e6}, expectedCount: 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(2)
			for burst := range 2 {
				allowedCount := 0
				for range fileCount {
					if _, isAllowed := budget.Spend(test.method, fileBytes, test.links, !test.isFinal); isAllowed {
						allowedCount++
					}
				}
				if allowedCount != test.expectedCount {
					t.Errorf("%s: burst %d has %d compressed files, expected %d", name, burst, allowedCount, test.expectedCount)
				}
				time.Sleep(time.Hour)
			}
		})
	}
}

func TestRefundedBytesCostNothing(t *testing.T) {
	budget := NewBudget(1)
	for i := range 100 {
		refund, isAllowed := budget.Spend(Fast, 20_000_000, Links{}, true)
		if !isAllowed {
			t.Fatalf("file %d is refused", i)
		}
		refund(20_000_000)
	}
}

// testStation takes a minute for an improvement.
type testStation struct {
	*Backlog
	options Options
	stop    func()

	mutex      sync.Mutex
	models     Models
	lightCount int
	busySince  time.Time // of a disk that only reads for contacts, or the zero time
	improved   []uint32
}

func getID(sequence uint32) manifest.FileID { return manifest.FileID{Sequence: sequence} }

func newEntry(sequence uint32, method Method) Entry { return Entry{getID(sequence), method, 1 << 30} }

const failingSequence = 99

func startTestStation(t *testing.T) *testStation {
	s := &testStation{}
	s.options = Options{
		FS: vfs.NewMemory(), Path: "/improvements", Logger: slog.New(slog.DiscardHandler), CoderCount: 2,
		Improve: func(ctx context.Context, entry Entry, isLight bool) ([]Entry, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(time.Minute):
			}
			s.change(func() { s.improved = append(s.improved, entry.ID.Sequence) })
			if isLight && entry.Method == Recoding {
				s.change(func() { s.lightCount++ })
				return []Entry{{entry.ID, Refining, entry.ContentBytes}}, nil
			}
			if entry.ID.Sequence == failingSequence {
				return nil, errors.New("disk failure")
			}
			return nil, nil
		},
		GetModels: func() (models Models) {
			s.change(func() { models = s.models })
			return models
		},
		GetReadTime: func() (readTime time.Duration) {
			s.change(func() {
				if !s.busySince.IsZero() {
					readTime = time.Since(s.busySince)
				}
			})
			return readTime
		},
	}
	s.start()
	t.Cleanup(func() { s.stop() })
	return s
}

func (s *testStation) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	s.Backlog, s.stop = OpenBacklog(s.options), func() { cancel(); worker.Wait() }
	worker.Go(func() { s.Run(ctx) })
	synctest.Wait()
}

func (s *testStation) change(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func (s *testStation) expectImproved(t *testing.T, expected ...uint32) {
	t.Helper()
	time.Sleep(10 * time.Minute)
	s.change(func() {
		if !slices.Equal(s.improved, expected) {
			t.Errorf("improved payloads = %v, expected %v", s.improved, expected)
		}
		s.improved = nil
	})
}

func TestBacklogOrdersByGainAndSurvivesARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestStation(t)
		resume := s.Pause()
		s.AddEntries(newEntry(1, Recoding), newEntry(2, Fast), newEntry(3, Recoding), newEntry(failingSequence, Fast), newEntry(5, Fast))
		s.expectImproved(t)
		resume()
		s.expectImproved(t, 2, failingSequence, 5)
		s.change(func() { s.models.AllowsFull = true })
		time.Sleep(10 * time.Second)
		s.stop()
		s.start()
		s.expectImproved(t, 3, 1)
	})
}

func TestOfferEndsAnImprovement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestStation(t)
		s.AddEntries(newEntry(1, Fast), newEntry(2, Fast), newEntry(3, Fast))
		time.Sleep(time.Second)
		s.RemoveEntry(getID(1))
		s.RemoveEntry(getID(2))
		s.expectImproved(t, 3)
	})
}

func TestImprovementGivesWayToContactsOnABusyDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestStation(t)
		s.AddEntries(newEntry(1, Fast))
		time.Sleep(time.Second)
		s.change(func() { s.busySince = time.Now() })
		s.expectImproved(t)
		s.change(func() { s.busySince = time.Time{} })
		s.expectImproved(t, 1)
	})
}

func TestWaitForProgressEndsWithTheWorkThatCanRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestStation(t)
		s.AddEntries(newEntry(1, Fast), newEntry(2, Fast), newEntry(3, Recoding))
		start := time.Now()
		for s.WaitForProgress(t.Context()) {
			synctest.Wait()
		}
		if elapsed := time.Since(start); elapsed != 2*time.Minute {
			t.Errorf("the wait took %s, expected the 2m of the fast entries", elapsed)
		}
	})
}

func TestLightModelPrecedesTheFullOneWhenTimeIsShort(t *testing.T) {
	both := Models{AllowsFull: true, AllowsLight: true}
	for name, test := range map[string]struct {
		models             Models
		contentBytes       int64
		expectedOrder      []uint32
		expectedLightCount int
	}{
		"idle station":            {both, 1e9, []uint32{2, 1}, 0},
		"long backlog":            {both, 5e9, []uint32{2, 1, 2}, 1},
		"contact":                 {Models{true, true, true}, 1e9, []uint32{2, 1, 1, 2}, 2},
		"contact, old base":       {Models{AllowsFull: true, IsConnected: true}, 1e9, []uint32{2, 1}, 0},
		"base that keeps up":      {both.LimitToBase(8e6, 16e6), 1e9, []uint32{2, 1}, 0},
		"base of an unknown rate": {both.LimitToBase(1e9, 0), 1e9, []uint32{2, 1}, 0},
		"slow base":               {both.LimitToBase(9e6, 16e6), 1e9, []uint32{2, 1}, 2},
		"overloaded base":         {both.LimitToBase(25e6, 16e6), 1e9, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startTestStation(t)
				s.change(func() { s.models = test.models })
				s.AddEntries(Entry{getID(1), Recoding, test.contentBytes}, Entry{getID(2), Recoding, test.contentBytes})
				s.expectImproved(t, test.expectedOrder...)
				if s.lightCount != test.expectedLightCount {
					t.Errorf("%d payloads got the light model, expected %d", s.lightCount, test.expectedLightCount)
				}
			})
		})
	}
}

func TestAcceptanceHasPrecedenceWhileItIsShortOfTheDiskOrMemory(t *testing.T) {
	// A character is one second: W accepts and waits for the disk, a accepts, M accepts and lacks memory, i writes an improvement,
	// m is an improvement that lacks memory, and a dot is idle.
	for samples, expected := range map[string]string{
		".W.W.aaaa":       ".........",
		".M.MMWa..":       "....xxxx.",
		".mmmm":           ".....",
		".iiii":           ".....",
		".WWW.W..WW":      "..xxxxx..x",
		".WWaaaaaaaaaaaa": "..xxxxxxxxxx...",
	} {
		var precedence Precedence
		var writeTime time.Duration
		var actual []byte
		for second, sample := range samples {
			if sample == 'W' || sample == 'i' {
				writeTime += 900 * time.Millisecond
			}
			hasPrecedence := precedence.Update(time.Unix(int64(second), 0), Load{
				IsAccepting: strings.ContainsRune("WMa", sample), WriteTime: writeTime, LacksCoderMemory: sample == 'M' || sample == 'm',
			})
			actual = append(actual, map[bool]byte{true: 'x', false: '.'}[hasPrecedence])
		}
		if string(actual) != expected {
			t.Errorf("%s gives precedence at %s, expected %s", samples, actual, expected)
		}
	}
}
