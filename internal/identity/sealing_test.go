package identity_test

import (
	"crypto/hpke"
	"errors"
	"testing"

	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
)

func TestOnlyTheRecipientOpensASealedMessage(t *testing.T) {
	nodes := identitytest.NewFleet(t)
	other, recipient := nodes.EnrollNode("base", fleet.RoleBase), nodes.EnrollNode("station", fleet.RoleStation)
	for _, reader := range []*identity.Identity{recipient, other} {
		sealingKey, sealingErr := recipient.GetSealingKey()
		openingKey, openingErr := reader.GetOpeningKey()
		sealed, err := hpke.Seal(sealingKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), nil, []byte("text"))
		if err := errors.Join(sealingErr, openingErr, err); err != nil {
			t.Fatal(err)
		}
		text, err := hpke.Open(openingKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), nil, sealed)
		if (string(text) == "text") != (reader == recipient) {
			t.Errorf("%s opened %q, %v", reader.Name, text, err)
		}
	}
}
