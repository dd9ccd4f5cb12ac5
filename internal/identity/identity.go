package identity

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"courier/internal/fleet"
)

// FileName is the name of a node's key file in its node directory.
const FileName = "identity.pem"

// Identity is a node's certificate and private keys. It is safe for concurrent use.
type Identity struct {
	Certificate
	// BasePublicKey is the key to which stations seal manifests.
	BasePublicKey hpke.PublicKey
	// BasePrivateKey opens manifests. It is nil except at the base.
	BasePrivateKey hpke.PrivateKey

	privateKey ed25519.PrivateKey
	fleetKey   ed25519.PublicKey
}

// Load reads the identity in nodeDirectory and checks every key in it against the fleet key.
// The error wraps [fs.ErrNotExist] if no node is enrolled there.
func Load(nodeDirectory string) (*Identity, error) {
	path := filepath.Join(nodeDirectory, FileName)
	file, err := readPEMFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is not a node directory (is its disk mounted?): %w", nodeDirectory, err)
	} else if err != nil {
		return nil, fmt.Errorf("read identity: %w", err)
	}
	identity, err := decodeIdentity(file)
	if err != nil {
		return nil, fmt.Errorf("identity %q is damaged: %w", path, err)
	}
	return identity, nil
}

func decodeIdentity(file pemFile) (*Identity, error) {
	if err := file.requireKeys(blockNodePrivateKey, blockFleetPublicKey); err != nil {
		return nil, err
	}
	identity := &Identity{
		privateKey: ed25519.NewKeyFromSeed(file.getBlock(blockNodePrivateKey)),
		fleetKey:   file.getBlock(blockFleetPublicKey),
	}
	certificate, err := verifyCertificate(identity.fleetKey, file.getBlock(blockCertificate))
	if err != nil {
		return nil, err
	}
	if !certificate.PublicKey.Equal(identity.privateKey.Public()) {
		return nil, errors.New("node private key does not match the certificate")
	}
	identity.Certificate = *certificate
	if identity.BasePublicKey, err = decodeBasePublicKey(file, identity.fleetKey); err != nil {
		return nil, err
	}
	if identity.Role == fleet.RoleBase {
		if identity.BasePrivateKey, err = decodeBasePrivateKey(file); err != nil {
			return nil, err
		}
	}
	return identity, nil
}

// formatBaseKeyMessage returns what the fleet key signs to endorse the base's public key.
func formatBaseKeyMessage(basePublicKey []byte) []byte {
	return append([]byte("courier base key v1\x00"), basePublicKey...)
}

// decodeBasePublicKey checks the key's signature because any 32 bytes are a valid X25519 key:
// after a bit flip a station would seal files that nobody can open.
func decodeBasePublicKey(file pemFile, fleetKey ed25519.PublicKey) (hpke.PublicKey, error) {
	key := file.getBlock(blockBasePublicKey)
	if !ed25519.Verify(fleetKey, formatBaseKeyMessage(key), file.getBlock(blockBaseKeySignature)) {
		return nil, errors.New("base public key is not signed by the fleet key")
	}
	return baseKEM.NewPublicKey(key)
}

func decodeBasePrivateKey(file pemFile) (hpke.PrivateKey, error) {
	key, err := baseKEM.NewPrivateKey(file.getBlock(blockBasePrivateKey))
	if err != nil {
		return nil, fmt.Errorf("decode base private key: %w", err)
	}
	if !bytes.Equal(key.PublicKey().Bytes(), file.getBlock(blockBasePublicKey)) {
		return nil, errors.New("base private key does not match the base public key")
	}
	return key, nil
}

// Sign returns the node's Ed25519 signature of message, which must start with a domain prefix.
func (i *Identity) Sign(message []byte) []byte { return ed25519.Sign(i.privateKey, message) }

// GetTLSKey returns the private key that belongs to the node's certificate.
func (i *Identity) GetTLSKey() crypto.Signer { return i.privateKey }

// GetFleetFingerprint returns the fingerprint of the fleet that enrolled the node.
func (i *Identity) GetFleetFingerprint() Fingerprint { return computeFingerprint(i.fleetKey) }
