package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/pem"
	"fmt"
	"os"

	"courier/internal/storage/vfs"
)

// PEM block types. The suffix is the format version; docs/formats/identity.md has the contents.
const (
	blockCertificate      = "CERTIFICATE"
	blockNodePrivateKey   = "COURIER NODE PRIVATE KEY V1"
	blockMemberPrivateKey = "COURIER MEMBER PRIVATE KEY V1"
	blockFleetPrivateKey  = "COURIER FLEET PRIVATE KEY V1"
	blockFleetPublicKey   = "COURIER FLEET PUBLIC KEY V1"
	blockBasePrivateKey   = "COURIER BASE PRIVATE KEY V1"
	blockBasePublicKey    = "COURIER BASE PUBLIC KEY V1"
	blockBaseKeySignature = "COURIER BASE KEY SIGNATURE V1"
)

// baseKEM is the HPKE key type to which stations seal manifests.
var baseKEM = hpke.DHKEM(ecdh.X25519())

// pemFile is the blocks of one file, in order.
type pemFile []*pem.Block

func readPEMFile(path string) (pemFile, error) {
	text, err := os.ReadFile(path)
	return decodePEM(text), err
}

func decodePEM(text []byte) pemFile {
	var file pemFile
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		file = append(file, block)
	}
	return file
}

// writeTo replaces path atomically and durably with a file that only its owner can read.
func (f pemFile) writeTo(path string) error {
	var text []byte
	for _, block := range f {
		text = append(text, pem.EncodeToMemory(block)...)
	}
	return vfs.WriteFileAtomic(vfs.OS, path, text, 0o600)
}

// getBlock returns the contents of the first block of blockType, or nil.
func (f pemFile) getBlock(blockType string) []byte {
	for _, block := range f {
		if block.Type == blockType {
			return block.Bytes
		}
	}
	return nil
}

// requireKeys checks that each of blockTypes is present with 32 bytes, the size of every Ed25519
// seed, Ed25519 public key and X25519 key.
func (f pemFile) requireKeys(blockTypes ...string) error {
	for _, blockType := range blockTypes {
		if sizeBytes := len(f.getBlock(blockType)); sizeBytes != ed25519.SeedSize {
			return fmt.Errorf("PEM block %q has %d bytes, expected %d", blockType, sizeBytes, ed25519.SeedSize)
		}
	}
	return nil
}
