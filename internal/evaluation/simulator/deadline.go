package simulator

import (
	"errors"
	"fmt"
	"math"

	"courier/internal/evaluation/scenario"
)

// ErrDeadlineMissed ends a run whose byte_p99 is certain to exceed [Options.MaxByteP99].
var ErrDeadlineMissed = errors.New("more than 1% of the bytes have missed the deadline")

// DeadlineError is the form in which [Run] returns [ErrDeadlineMissed].
type DeadlineError struct {
	// Seconds is the offer time of the file that brought the late bytes above 1%.
	Seconds float64
}

func (e DeadlineError) Error() string {
	return fmt.Sprintf("%v by %.0f s", ErrDeadlineMissed, e.Seconds)
}

func (DeadlineError) Unwrap() error { return ErrDeadlineMissed }

// scheduleDeadlines examines each file when its deadline has passed, and sets deadlineErr once
// the late files make up more than 1% of the bytes.
func (sim *simulation) scheduleDeadlines() {
	deadline := sim.options.MaxByteP99
	if deadline == 0 {
		return
	}
	files, toleratedBytes := sim.scenario.Files, sim.scenario.OfferedBytes()/100
	var scheduleCheck func(index int)
	scheduleCheck = func(index int) {
		if index == len(files) {
			return
		}
		// A delivery is recorded, with its exact time, at the end of the link's step. A check stops all nodes, so it waits for the full hour.
		checkSeconds := math.Ceil((files[index].TimeSeconds+float64(deadline)+2*maxStepSeconds)/scenario.Hour) * scenario.Hour
		sim.scheduleEvent(checkSeconds, func() {
			if scenario.Latency(sim.outcomes[index].deliverySeconds-files[index].TimeSeconds) > deadline {
				toleratedBytes -= files[index].SizeBytes
			}
			if toleratedBytes < 0 {
				sim.deadlineErr = DeadlineError{files[index].TimeSeconds}
			}
			scheduleCheck(index + 1)
		})
	}
	scheduleCheck(0)
}
