package station

import (
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/contact"
)

func TestSendThatMakesNoProgressIsExpectedOnlyForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var service Service
		service.sends.commandCount.Add(1)
		for range 2 { // The second is a later contact.
			service.sends.renewWait()
			time.Sleep(contact.MaxPreparationDelay - time.Second)
			if !service.GetAcceptance().IsExpected {
				t.Error("IsExpected = false within MaxPreparationDelay, expected true")
			}
			time.Sleep(time.Second)
			if service.GetAcceptance().IsExpected {
				t.Error("IsExpected = true after MaxPreparationDelay, expected false")
			}
		}
	})
}
