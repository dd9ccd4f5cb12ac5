package push

import (
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/config"
	"courier/internal/knownbug"
	"courier/internal/push/bundle"
)

func TestForwardClockStepDoesNotEndATrial(t *testing.T) {
	knownbug.Expect(t, "reset-clock-blocks-pushes", "the trial has failed")
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 1, config.FileName, "listen = ':1'")))
		current := s.state.get().Trial
		// The step passes the deadline by an hour. The saved uptime follows it, so no uptime has elapsed.
		time.Sleep(time.Until(current.Deadline.UTC()) + time.Hour)
		hasFailed, err := s.chargeTrial(current, new(s.core.Clock.Uptime()), true)
		requireSuccess(t, err)
		if hasFailed {
			t.Errorf("the trial has failed with RemainingTime = %v", current.RemainingTime)
		}
	})
}
