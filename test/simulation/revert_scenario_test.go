package simulation

import (
	"fmt"
	"testing"
	"time"

	"courier/test/promises/rules"
)

// The uplink takes the original before its hook, so it is never archived. The base is restored before the hook of the revert.
func TestScenarioRevertOfAnEmptiedStationGetsItsHookAfterARestore(test *testing.T) {
	for _, isRevertTaken := range []bool{false, true} {
		test.Run(fmt.Sprint("isRevertTaken=", isRevertTaken), func(test *testing.T) {
			runScenario(test, nil, func(t *trial) {
				station := t.stations[0]
				path, original := station.newSource("sent", ""), newIncompressibleContent(1, 1000)
				deliverWithoutHook := func(isTaken bool) {
					t.hookFailsUntil.Store(new(time.Now().Add(24 * time.Hour)))
					station.sendVersion(path, original)
					t.runContactRound(time.Second)
					t.runContactRound(time.Second)
					for round := 0; isTaken && round < 20; round++ { // Each run takes a random part of the files.
						t.archive.moveFiles()
					}
				}
				deliverWithoutHook(true)
				t.hookFailsUntil.Store(nil)
				time.Sleep(10 * time.Minute)
				t.base.takeBackup()
				station.sendVersion(path, newIncompressibleContent(2, 1000))
				t.runContactRound(time.Second)
				t.runContactRound(time.Second)
				station.loseState(rules.FaultWipe)
				deliverWithoutHook(isRevertTaken)
				t.base.loseState(rules.FaultRestore)
			})
		})
	}
}
