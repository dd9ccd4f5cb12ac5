package identity

import (
	"crypto/hpke"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"
)

// A node's X25519 key pair is its Ed25519 key pair on the equivalent Montgomery curve (RFC 7748,
// section 4.1), so every enrolled node has one.

// GetSealingKey returns the key to which others seal a message for the certificate's holder.
func (c *Certificate) GetSealingKey() (hpke.PublicKey, error) {
	point, err := new(edwards25519.Point).SetBytes(c.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("decode the public key of %q: %w", c.Name, err)
	}
	return baseKEM.NewPublicKey(point.BytesMontgomery())
}

// GetOpeningKey returns the private key that belongs to [Certificate.GetSealingKey].
func (i *Identity) GetOpeningKey() (hpke.PrivateKey, error) {
	digest := sha512.Sum512(i.privateKey.Seed())
	return baseKEM.NewPrivateKey(digest[:32])
}
