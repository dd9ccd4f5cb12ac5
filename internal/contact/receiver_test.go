package contact

import (
	"testing"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

func TestOfferBeyondThePendingLimitIsInvitedAgain(t *testing.T) {
	file := &manifest.Manifest{}
	c := &Contact{plan: &scheduler.Contact{}, outbound: newOutbound(nil, time.Second)}
	for _, sizeBytes := range []int64{2 * maxPendingBytes, 1} {
		c.receiver.offers = append(c.receiver.offers, receivedOffer{manifest: file, admitted: piece.NewIndexSet(0), requestedBytes: sizeBytes})
		c.receiver.pendingBytes += sizeBytes
	}
	file.ID.Station = 1
	c.answerOffer(&unansweredOffer{offerMessage: offerMessage{manifest: file}})
	if c.inviteDeferredOffers(); c.plan.TakeRetry() {
		t.Error("TakeRetry = true above the limit, expected false")
	}
	c.handlePayloadResult(payloadResult{hasRequestEnded: true})
	if c.inviteDeferredOffers(); !c.plan.TakeRetry() {
		t.Error("TakeRetry = false after the large request has ended, expected true")
	}
}
