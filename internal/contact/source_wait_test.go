package contact

import (
	"testing"
	"time"
)

func TestIdleLinkWaitsForAnAcceptanceOnlyWhileThePeerTakesFiles(t *testing.T) {
	for name, test := range map[string]struct {
		first, later   Acceptance
		expectedToWait bool
	}{
		"one large file":                   {Acceptance{IsActive: true, FileCount: 3}, Acceptance{IsActive: true, FileCount: 3}, true},
		"new files that are not offered":   {Acceptance{IsActive: true, FileCount: 3}, Acceptance{IsActive: true, FileCount: 4}, false},
		"a command that sends nothing":     {Acceptance{IsExpected: true}, Acceptance{IsExpected: true}, false},
		"a large file after a long lookup": {Acceptance{IsExpected: true}, Acceptance{IsActive: true}, true},
		"a finished acceptance":            {Acceptance{IsActive: true}, Acceptance{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			acceptance, start := test.first, time.Now()
			c := &Contact{options: Options{GetAcceptance: func() Acceptance { return acceptance }}}
			if _, isWaiting := c.checkSourceWait(start); !isWaiting {
				t.Errorf("the link does not wait for %+v, expected it to", acceptance)
			}
			acceptance = test.later
			if _, isWaiting := c.checkSourceWait(start.Add(time.Hour)); isWaiting != test.expectedToWait {
				t.Errorf("after an hour, isWaiting = %t for %+v, expected %t", isWaiting, acceptance, test.expectedToWait)
			}
		})
	}
}
