package archive

import (
	"errors"
	"slices"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
)

func TestBatchRefusesExactlyItsInvalidRecords(t *testing.T) {
	nodes := identitytest.NewFleet(t)
	base, relay, stranger := nodes.EnrollNode("base", fleet.RoleBase), nodes.EnrollNode("relay", fleet.RoleRelay), nodes.EnrollNode("stranger", fleet.RoleRelay)
	signHint := func(author fleet.NodeID, signer *identity.Identity, hint custody.Hint) *custody.Record {
		ledger := custody.NewLedger(author, 1, signer)
		ledger.Publish(hint)
		return slices.Collect(ledger.Records())[0]
	}
	var valid []*custody.Record
	for time := range fleet.Time(70) {
		valid = append(valid, signHint(relay.ID, relay, &custody.Profile{Role: fleet.RoleRelay, Time: time}))
	}
	for name, test := range map[string]struct {
		record      *custody.Record
		expectedErr error // nil stands for any
	}{
		"forged":         {signHint(base.ID, relay, &custody.Profile{Role: fleet.RoleBase}), identity.ErrInvalidSignature},
		"unsigned":       {signHint(relay.ID, stranger, &custody.Profile{Role: fleet.RoleRelay}), identity.ErrInvalidSignature},
		"unknown author": {signHint(stranger.ID, stranger, &custody.Profile{Role: fleet.RoleRelay}), identity.ErrUnknownNode},
		"unauthorized":   {signHint(relay.ID, relay, &custody.Request{}), nil},
		"forged fact":    {custody.NewFact(base.ID, &custody.Ack{}, relay), identity.ErrInvalidSignature},
	} {
		for _, invalidIndex := range []int{1, 64, 71} {
			records := slices.Insert(append([]*custody.Record{NewCertificateRecord(&relay.Certificate)}, valid...), invalidIndex, test.record)
			for index, err := range VerifyRecords(records, identity.NewKeyring(base)) {
				if (err != nil) != (index == invalidIndex) || err != nil && test.expectedErr != nil && !errors.Is(err, test.expectedErr) {
					t.Errorf("%s at index %d: record %d has the error %v", name, invalidIndex, index, err)
				}
			}
		}
	}
}

func TestBatchRefusesTheHintsOfAKeyThatItRevokes(t *testing.T) {
	nodes := identitytest.NewFleet(t)
	base, relay := nodes.EnrollNode("base", fleet.RoleBase), nodes.EnrollNode("relay", fleet.RoleRelay)
	ledger := custody.NewLedger(relay.ID, 1, relay)
	ledger.Merge(NewCertificateRecord(&relay.Certificate))
	ledger.Publish(&custody.Profile{Role: fleet.RoleRelay})
	ledger.Publish(&custody.Health{})
	statement := identity.Revocation{Node: relay.ID, Generation: 1}.Encode()
	records := append(slices.Collect(ledger.Records()), custody.NewFact(fleet.Authority, &custody.Revocation{Node: relay.ID, Statement: statement}, nodes))
	if errs := VerifyRecords(records, identity.NewKeyring(base)); errs[0] != nil || !IsKeyWithdrawn(errs[1]) || !IsKeyWithdrawn(errs[2]) || errs[3] != nil {
		t.Errorf("the errors are %v, expected a withdrawn key for the two hints alone", errs)
	}
}
