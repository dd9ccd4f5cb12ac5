package store

import (
	"testing"
	"time"
)

func TestVersionOutranksAnAbandonedInquiry(t *testing.T) {
	f, request := newFixture(t), newRequest("a")
	request.PredatesStore = true
	requireNoError(t, writeSource(f.memory, "a", generateContent("old", minDeltaBytes)))
	requireNoError(t, f.memory.Chtimes(request.SourcePath, time.Now().Add(time.Hour))) // It raises the number, as a clock that is ahead does.
	inquiry := f.acceptRequest(request)
	requireNoError(t, writeSource(f.memory, "a", generateContent("new", minDeltaBytes)))
	requireNoError(t, f.node.reviewDeltas(f.Station, inquiry.ID))
	version := f.acceptRequest(newRequest("a"))

	f.restartStation()
	requireNoError(t, f.RemoveSettled(f.node.isSettled))
	if latest, err := f.GetLatest("a"); version.Version <= inquiry.Version || latest == nil || latest.ID != version.ID {
		t.Errorf("GetLatest() = %+v, %v, expected %s with a number above %d", latest, err, version.ID, inquiry.Version)
	}
}

func TestAbandonedInquiryIsNotExpiredAfterARestart(t *testing.T) {
	f, request := newFixture(t), newRequest("a")
	request.PredatesStore = true
	requireNoError(t, writeSource(f.memory, "a", generateContent("a", minDeltaBytes)))
	inquiry := f.acceptRequest(request)
	f.node.expiries.Store(inquiry.ID, true) // The spool file has outlasted the run that abandoned the inquiry.
	f.reopenStation()
	requireNoError(t, f.RemoveSettled(f.node.isSettled))
	if latest, err := f.GetLatest("a"); latest != nil || err != nil {
		t.Errorf("GetLatest() = %+v, %v, expected no version", latest, err)
	}
}
