package promises

import (
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"testing"
)

var historyPath = flag.String("history", "", "history.jsonl of a trial, for TestSavedHistory")

var eventTypes = []event{
	creationEvent{}, sendEvent{}, listingEvent{}, auditEvent{}, appearanceEvent{}, prefixEvent{}, hookEvent{}, removalEvent{},
	expiryEvent{}, resendEvent{}, confirmationEvent{}, waitEvent{}, contactDoneEvent{}, verificationEvent{}, pushEvent{},
	inboxEvent{}, faultEvent{}, intrusionEvent{}, disclosureEvent{},
}

// TestSavedHistory judges the history of an earlier trial again, for example after a change of the checker.
func TestSavedHistory(t *testing.T) {
	if *historyPath == "" {
		t.Skip("needs -history")
	}
	log, err := os.ReadFile(*historyPath)
	if err != nil {
		t.Fatal(err)
	}
	lines, err := decodeLines[map[string]json.RawMessage](log)
	if err != nil {
		t.Fatal(err)
	}
	c := newChecker()
	for index, line := range lines {
		for _, example := range eventTypes {
			if encoded := line[reflect.TypeOf(example).Name()]; encoded != nil {
				decoded := reflect.New(reflect.TypeOf(example)).Interface().(event)
				if err := json.Unmarshal(encoded, decoded); err != nil {
					t.Fatal(err)
				}
				c.applyEvent(decoded)
			}
		}
		if c.index != index+1 {
			t.Fatalf("line %d has an event that is not in eventTypes", index+1)
		}
	}
	reportViolations(t, c.computeVerdict().violations)
}
