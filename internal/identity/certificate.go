// Package identity issues, stores and verifies the keys of a fleet.
//
// The operator's fleet directory ([Fleet]) holds the Ed25519 fleet key, which signs one X.509
// [Certificate] per enrolled machine and every [Revocation]. A node loads its own [Identity] and
// collects the certificates and revocations of the others in a [Keyring].
//
// No check in this package reads a clock, because a relay may boot in 1970.
package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"time"

	"courier/internal/fleet"
)

// maxCertificateBytes bounds the input of the X.509 parser. An issued certificate has under 600 bytes.
const maxCertificateBytes = 2048

// ErrOtherFleet reports a certificate that this fleet's key did not sign.
var ErrOtherFleet = errors.New("certificate is from another fleet")

// Certificate binds a public key to a node's name, role and kind. It is immutable.
type Certificate struct {
	ID   fleet.NodeID
	Name string
	Role fleet.Role
	Kind string
	// Generation is 1 for the first machine enrolled under Name and grows with each replacement.
	Generation uint64
	PublicKey  ed25519.PublicKey
	DER        []byte
}

// Fingerprint identifies a fleet in messages and discovery beacons. It authenticates nothing.
type Fingerprint [8]byte

func (f Fingerprint) String() string { return hex.EncodeToString(f[:]) }

func computeFingerprint(fleetKey ed25519.PublicKey) Fingerprint {
	digest := sha256.Sum256(fleetKey)
	return Fingerprint(digest[:len(Fingerprint{})])
}

func formatIssuerName(fleetKey ed25519.PublicKey) string {
	return "courier fleet " + computeFingerprint(fleetKey).String()
}

// issueCertificate signs nodeKey with fleetKey. The subject's CN, O and OU hold name, role and kind.
func issueCertificate(fleetKey ed25519.PrivateKey, nodeKey ed25519.PublicKey, enrollment Enrollment, generation uint64) (*Certificate, error) {
	fleetPublicKey := getPublicKey(fleetKey)
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetUint64(generation),
		Subject:      pkix.Name{CommonName: enrollment.Name, Organization: []string{enrollment.Role.String()}},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // "no expiration" in RFC 5280
		KeyUsage:     x509.KeyUsageDigitalSignature,
	}
	if enrollment.Kind != "" {
		template.Subject.OrganizationalUnit = []string{enrollment.Kind}
	}
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: formatIssuerName(fleetPublicKey)}}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer, nodeKey, fleetKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %q: %w", enrollment.Name, err)
	}
	return verifyCertificate(fleetPublicKey, der)
}

// verifyCertificate decodes der and checks that fleetKey signed it. The result references der.
func verifyCertificate(fleetKey ed25519.PublicKey, der []byte) (*Certificate, error) {
	if len(der) > maxCertificateBytes {
		return nil, fmt.Errorf("certificate has %d bytes, limit is %d", len(der), maxCertificateBytes)
	}
	parsed, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("decode certificate: %w", err)
	}
	name := parsed.Subject.CommonName
	if !ed25519.Verify(fleetKey, parsed.RawTBSCertificate, parsed.Signature) {
		return nil, fmt.Errorf("%w: %q has issuer %q, expected a signature by %q",
			ErrOtherFleet, name, parsed.Issuer.CommonName, formatIssuerName(fleetKey))
	}
	nodeKey, isEd25519 := parsed.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || len(parsed.Subject.Organization) != 1 {
		return nil, fmt.Errorf("certificate of %q lacks an Ed25519 key or a role", name)
	}
	role, err := fleet.ParseRole(parsed.Subject.Organization[0])
	if err != nil {
		return nil, fmt.Errorf("certificate of %q: %w", name, err)
	}
	if !isCanonical(parsed) {
		return nil, fmt.Errorf("certificate of %q has unsigned extra bytes", name)
	}
	certificate := &Certificate{
		ID:         fleet.ComputeNodeID(name),
		Name:       name,
		Role:       role,
		Generation: parsed.SerialNumber.Uint64(),
		PublicKey:  nodeKey,
		DER:        der,
	}
	if kinds := parsed.Subject.OrganizationalUnit; len(kinds) > 0 {
		certificate.Kind = kinds[0]
	}
	return certificate, nil
}

// isCanonical reports whether parsed is the only encoding of its signed part. The X.509 parser
// ignores bytes after the signature, and certificates are permanent gossip: without this check
// a relay could fill every ledger with variants of one valid certificate.
func isCanonical(parsed *x509.Certificate) bool {
	canonical, err := asn1.Marshal(struct {
		Signed    asn1.RawValue
		Algorithm pkix.AlgorithmIdentifier
		Signature asn1.BitString
	}{
		asn1.RawValue{FullBytes: parsed.RawTBSCertificate},
		pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 3, 101, 112}}, // Ed25519, RFC 8410
		asn1.BitString{Bytes: parsed.Signature, BitLength: 8 * len(parsed.Signature)},
	})
	return err == nil && bytes.Equal(canonical, parsed.Raw)
}

func getPublicKey(privateKey ed25519.PrivateKey) ed25519.PublicKey {
	return privateKey.Public().(ed25519.PublicKey)
}
