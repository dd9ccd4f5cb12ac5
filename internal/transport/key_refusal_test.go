package transport

import (
	"errors"
	"testing"

	"courier/internal/identity"
	"courier/internal/knownbug"
)

func checkRelayRefusal(t *testing.T, isDialedByRelay bool) {
	_, station, relay := enrollPair(t)
	revoked, member := startNode(t, station, Options{}), startNode(t, relay, Options{})
	if err := member.options.Keyring.AddRevocation(identity.Revocation{Node: station.ID, Generation: 1}.Encode()); err != nil {
		t.Fatal(err)
	}
	if isDialedByRelay {
		expectConnect(t, member, revoked, identity.ErrRevoked)
	} else {
		expectConnect(t, revoked, member, identity.ErrRevoked)
	}
	if err := revoked.GetKeyRefusal(); !errors.Is(err, ErrUnconfirmedRefusal) {
		t.Errorf("GetKeyRefusal() = %v, expected ErrUnconfirmedRefusal", err)
	}
}

func TestStationThatDialsLearnsOfARelaysRefusal(t *testing.T) { checkRelayRefusal(t, false) }

func TestStationThatIsDialedLearnsOfARelaysRefusal(t *testing.T) {
	knownbug.Expect(t, "F7", "GetKeyRefusal() = <nil>")
	checkRelayRefusal(t, true)
}
