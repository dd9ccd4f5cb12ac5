package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// Reasons for refusing a key or a signature.
var (
	ErrRevoked          = errors.New("key is revoked")
	ErrSuperseded       = errors.New("key was replaced by a newer one")
	ErrInvalidSignature = errors.New("invalid signature")
)

// Keyring is the certificates and revocations that a node has seen. The order in which they are
// added does not matter. It is safe for concurrent use.
type Keyring struct {
	fleetKey ed25519.PublicKey
	self     fleet.NodeID

	mutex   sync.RWMutex
	nodes   map[fleet.NodeID]nodeKeys
	changed chan struct{}
	// withdrawn has the nodes with a revocation or with several keys. It is only appended to.
	withdrawn []fleet.NodeID
}

// nodeKeys is what is known of one node. Its slices are replaced, never modified.
type nodeKeys struct {
	certificates []*Certificate // newest first
	revocations  []Revocation
}

func (n nodeKeys) findCertificate(der []byte) *Certificate {
	for _, certificate := range n.certificates {
		if bytes.Equal(certificate.DER, der) {
			return certificate
		}
	}
	return nil
}

func (n nodeKeys) isRevoked(certificate *Certificate) bool {
	return slices.ContainsFunc(n.revocations, func(r Revocation) bool { return certificate.Generation <= r.Generation })
}

// NewKeyring returns a keyring for the fleet of self that contains the certificate of self.
func NewKeyring(self *Identity) *Keyring {
	return &Keyring{
		fleetKey: self.fleetKey,
		self:     self.ID,
		nodes:    map[fleet.NodeID]nodeKeys{self.ID: {certificates: []*Certificate{&self.Certificate}}},
		changed:  make(chan struct{}),
	}
}

func (k *Keyring) getKeys(node fleet.NodeID) nodeKeys {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.nodes[node]
}

func (k *Keyring) updateKeys(node fleet.NodeID, update func(*nodeKeys)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	keys := k.nodes[node]
	update(&keys)
	k.nodes[node] = keys
	if (len(keys.revocations) > 0 || len(keys.certificates) > 1) && !slices.Contains(k.withdrawn, node) {
		k.withdrawn = append(k.withdrawn, node)
	}
	close(k.changed)
	k.changed = make(chan struct{})
}

// ListNodesWithWithdrawnKeys returns the nodes of which a key may be revoked or superseded. The slice is immutable.
func (k *Keyring) ListNodesWithWithdrawnKeys() []fleet.NodeID {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return slices.Clip(k.withdrawn)
}

// WatchChanges returns a channel that is closed when a certificate or a revocation is added.
func (k *Keyring) WatchChanges() <-chan struct{} {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	return k.changed
}

// AddCertificate verifies der against the fleet key and adds it, even if its key is revoked.
func (k *Keyring) AddCertificate(der []byte) (*Certificate, error) {
	certificate, err := verifyCertificate(k.fleetKey, bytes.Clone(der))
	if err != nil {
		return nil, err
	}
	if known := k.getKeys(certificate.ID).findCertificate(der); known != nil {
		return known, nil
	}
	k.updateKeys(certificate.ID, func(keys *nodeKeys) {
		if keys.findCertificate(der) == nil {
			keys.certificates = append(slices.Clip(keys.certificates), certificate)
			slices.SortStableFunc(keys.certificates, func(a, b *Certificate) int { return cmp.Compare(b.Generation, a.Generation) })
		}
	})
	return certificate, nil
}

// AddUnlessSuperseding verifies der against the fleet key. It adds the certificate only if the node has no
// earlier key that is still valid, whose machine may be in service.
func (k *Keyring) AddUnlessSuperseding(der []byte) (*Certificate, error) {
	certificate, err := verifyCertificate(k.fleetKey, bytes.Clone(der))
	if err != nil || certificate.Generation > 1 && !k.getKeys(certificate.ID).isRevoked(&Certificate{Generation: certificate.Generation - 1}) {
		return certificate, err
	}
	return k.AddCertificate(der)
}

// AddRevocation adds an encoded [Revocation] whose signature by the fleet key the caller has checked.
func (k *Keyring) AddRevocation(statement []byte) error {
	revocation, err := DecodeRevocation(statement)
	if err != nil {
		return err
	}
	k.updateKeys(revocation.Node, func(keys *nodeKeys) {
		if !slices.ContainsFunc(keys.revocations, func(known Revocation) bool { return bytes.Equal(known.Encode(), statement) }) {
			keys.revocations = append(slices.Clip(keys.revocations), revocation)
		}
	})
	return nil
}

// GetCertificate returns the newest certificate of node, even if its key is revoked.
func (k *Keyring) GetCertificate(node fleet.NodeID) (*Certificate, bool) {
	if certificates := k.getKeys(node).certificates; len(certificates) > 0 {
		return certificates[0], true
	}
	return nil, false
}

// ListCertificates returns the known certificates of node, newest first. The slice is immutable.
func (k *Keyring) ListCertificates(node fleet.NodeID) []*Certificate {
	return k.getKeys(node).certificates
}

// IsRevoked reports whether node has a revocation and no known key that is newer.
func (k *Keyring) IsRevoked(node fleet.NodeID) bool {
	keys := k.getKeys(node)
	return len(keys.revocations) > 0 && (len(keys.certificates) == 0 || keys.isRevoked(keys.certificates[0]))
}

// CheckPeer returns an error wrapping [ErrRevoked] or [ErrSuperseded] if the holder of certificate
// may not take part in a contact.
func (k *Keyring) CheckPeer(certificate *Certificate) error {
	keys := k.getKeys(certificate.ID)
	if keys.isRevoked(certificate) {
		return describeKey(certificate, ErrRevoked)
	}
	if len(keys.certificates) > 0 && keys.certificates[0].Generation > certificate.Generation {
		return describeKey(certificate, ErrSuperseded)
	}
	return nil
}

// Verify checks that a key of author that is not revoked signed message, and returns the author's
// role. The author [fleet.Authority] is the fleet key. The error wraps [ErrUnknownNode],
// [ErrRevoked] or [ErrInvalidSignature].
func (k *Keyring) Verify(author fleet.NodeID, message, signature []byte) (fleet.Role, error) {
	if author == fleet.Authority {
		if !ed25519.Verify(k.fleetKey, message, signature) {
			return 0, fmt.Errorf("fleet key: %w", ErrInvalidSignature)
		}
		return fleet.RoleAuthority, nil
	}
	signer, err := k.findSigner(author, message, signature, ed25519.Verify)
	if err != nil {
		return 0, err
	}
	if k.getKeys(author).isRevoked(signer) {
		return 0, describeKey(signer, ErrRevoked)
	}
	return signer.Role, nil
}

// VerifyFile implements [manifest.Verifier]. A revoked key stays valid for the files within the
// cut-off of any of its revocations, so a second revocation can correct a cut-off that was too early.
// Its parts may always travel, because only the base can read whether a valid version needs one.
func (k *Keyring) VerifyFile(id manifest.FileID, message, signature []byte) error {
	if id.IsPush() {
		_, err := k.Verify(fleet.Authority, message, signature)
		return err
	}
	signer, err := k.findSigner(id.Station, message, signature, ed25519.Verify)
	if err != nil {
		return err
	}
	if signer.Role != fleet.RoleStation {
		return fmt.Errorf("%w: %q is a %s, expected a station", ErrInvalidSignature, signer.Name, signer.Role)
	}
	if id.IsFile() && k.IsBeyondCutOff(id, signer.Generation) {
		return describeKey(signer, ErrRevoked)
	}
	return nil
}

// IsBeyondCutOff reports whether the station's key of generation is revoked, and no cut-off includes id.
// Generation 0 means an unknown key, and is judged like the newest one.
func (k *Keyring) IsBeyondCutOff(id manifest.FileID, generation uint64) bool {
	keys := k.getKeys(id.Station)
	if generation == 0 && len(keys.certificates) > 0 {
		generation = keys.certificates[0].Generation
	}
	keepsFile := func(r Revocation) bool { return generation <= r.Generation && r.keepsFile(id) }
	return keys.isRevoked(&Certificate{Generation: generation}) && !slices.ContainsFunc(keys.revocations, keepsFile)
}

// FindSignerGeneration returns the generation of the key that signed m, which the caller has verified, or 0.
func (k *Keyring) FindSignerGeneration(m *manifest.Manifest) uint64 {
	if certificates := k.ListCertificates(m.ID.Station); len(certificates) == 1 {
		return certificates[0].Generation
	}
	message, signature := m.SplitSignature()
	signer, err := k.findSigner(m.ID.Station, message, signature, ed25519.Verify)
	if err != nil {
		return 0
	}
	return signer.Generation
}

func (k *Keyring) findSigner(author fleet.NodeID, message, signature []byte, verify func(key ed25519.PublicKey, message, signature []byte) bool) (*Certificate, error) {
	certificates := k.getKeys(author).certificates
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%w %s", ErrUnknownNode, author)
	}
	for _, certificate := range certificates {
		if verify(certificate.PublicKey, message, signature) {
			return certificate, nil
		}
	}
	return nil, fmt.Errorf("node %q: %w", certificates[0].Name, ErrInvalidSignature)
}

func describeKey(certificate *Certificate, reason error) error {
	return fmt.Errorf("node %q, generation %d: %w", certificate.Name, certificate.Generation, reason)
}
