package link

import (
	"errors"
	"testing"
)

func TestDialedAddressIsChargedToItsLinkUntilItAnswersOverNone(t *testing.T) {
	owner, guest := startNode(t, satellite), startNode(t)
	runContact(t, owner, guest, budgetBytes)
	dialed := station
	dialed.DialedAddress = "Ridge:7420"
	guest.Begin(nil, dialed, owner.ListLinks()[0].GetTerms()).End()
	owner.ListLinks()[0].NoteAlias("Base:7420")
	for address, node := range map[string]*testNode{"ridge:7420": guest, "BASE:7420": owner} {
		node.restart()
		if route := node.FindRoute(address); route == nil || !errors.Is(route.CheckDial(), ErrBudgetExhausted) {
			t.Errorf("FindRoute(%q) = %v after a restart, expected a link without budget", address, route)
		}
		node.ForgetRoute(address)
		if node.restart(); node.FindRoute(address) != nil {
			t.Errorf("FindRoute(%q) is not nil after ForgetRoute and a restart", address)
		}
	}
}

func TestCrashDuringAHandshakeIsCounted(t *testing.T) {
	options := satellite
	options.MaxBytesPerDay = 100_000
	owner := startNode(t, options)
	for range 3 {
		owner.ListLinks()[0].BeginDial()
		owner.ListLinks()[0].BeginDial()
		owner.Save()
		owner.restart()
	}
	if usedBytes := owner.getUsedBytes(); usedBytes != 6*handshakeBytes {
		t.Errorf("%d bytes count after 3 crashes during 2 handshakes each, expected %d", usedBytes, 6*handshakeBytes)
	}
}
