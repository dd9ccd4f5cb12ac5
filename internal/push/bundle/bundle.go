// Package bundle is the format of a push: an archive that is cut into pieces like any file, signed with
// the fleet key, and sealed to its recipients. docs/formats/push.md describes it.
package bundle

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/identity"
)

// MaxPayloadBytes limits the total size of the files in a push.
const MaxPayloadBytes = 1 << 30

// Kind says what the archive of a push holds. It takes the place of the path in the manifest.
type Kind string

// The kinds.
const (
	KindFiles  Kind = "files"  // files for the inbox
	KindConfig Kind = "config" // one TOML document of settings
	// KindWatches is KindConfig for a document that edits individual watches.
	KindWatches Kind = "watches"
	// KindUpgrade is KindFiles for a first stage, which fails unless the node tries one of its files as a binary.
	KindUpgrade Kind = "upgrade"
	KindLog     Kind = "log" // no file; it requests the recent log
)

// ErrInvalid is wrapped by the error of a push that can never be opened.
var ErrInvalid = errors.New("invalid push")

var pushKEM = hpke.DHKEM(ecdh.X25519())

// Key is the X25519 private key to which the manifest of one push is sealed.
type Key []byte

// GenerateKey returns a random key.
func GenerateKey() Key {
	key := make(Key, 32)
	rand.Read(key)
	return key
}

// Piece is a complete piece with its signature.
type Piece struct {
	Manifest  []byte   `json:"manifest"`
	Index     uint8    `json:"index"`
	Blocks    [][]byte `json:"blocks"`
	Signature []byte   `json:"signature"`
}

// Draft is a push before it is sealed.
type Draft struct {
	Kind     Kind
	Sequence uint32
	Time     fleet.Time
	// Timestamp decides which of two pushes is newer, also if a restored base has repeated a sequence
	// number. It is the Unix time in milliseconds, raised above the timestamp of every known push.
	Timestamp  int64
	Payload    *io.SectionReader
	Recipients []*identity.Certificate
	// Key may be nil, unless the caller needs it for [NewRecord].
	Key Key
}

// Seal passes each piece of the push to emit, and returns the record that announces it.
func Seal(draft Draft, fleetKey manifest.Signer, emit func(Piece) error) (*custody.Push, error) {
	sizeBytes := draft.Payload.Size()
	header := manifest.Header{
		ID:        manifest.FileID{Station: fleet.Authority, Epoch: fleet.GenerateEpoch(), Sequence: draft.Sequence},
		SizeBytes: sizeBytes, AcceptedAt: draft.Time, BlockBytes: manifest.DefaultBlockBytes,
		// Data waits for at most one piece, so the pieces are as small as the format allows.
		K:      uint8(min(max(sizeBytes/(64<<10), 1), manifest.MaxK)),
		Cipher: manifest.CipherChaCha20Poly1305, // many relays have no AES instructions
	}
	if draft.Key == nil {
		draft.Key = GenerateKey()
	}
	pushKey, keyErr := pushKEM.NewPrivateKey(draft.Key)
	push, err := NewRecord(header, draft.Key, draft.Recipients...)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, err
	}

	digest := sha256.New()
	if _, err := io.Copy(digest, io.NewSectionReader(draft.Payload, 0, sizeBytes)); err != nil {
		return nil, err
	}
	secret := manifest.Secret{Path: string(draft.Kind), ModTime: time.UnixMilli(draft.Timestamp), SHA256: [sha256.Size]byte(digest.Sum(nil))}
	rand.Read(secret.Key[:])
	m, err := manifest.Seal(push.Header, secret, pushKey.PublicKey(), fleetKey)
	if err != nil {
		return nil, err
	}
	return push, sealPieces(m, secret, draft.Payload, fleetKey, emit)
}

// NewRecord returns the record that lets recipients open the push with header and key.
func NewRecord(header manifest.Header, key Key, recipients ...*identity.Certificate) (*custody.Push, error) {
	push := &custody.Push{Header: header}
	for _, recipient := range recipients {
		sealedKey, err := sealKey(key, header.ID, recipient)
		if err != nil {
			return nil, fmt.Errorf("seal the push to %q: %w", recipient.Name, err)
		}
		push.Recipients = append(push.Recipients, custody.PushRecipient{Node: recipient.ID, SealedKey: sealedKey})
	}
	return push, nil
}

func sealKey(key Key, id manifest.FileID, recipient *identity.Certificate) ([]byte, error) {
	sealingKey, err := recipient.GetSealingKey()
	if err != nil {
		return nil, err
	}
	return hpke.Seal(sealingKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), encodeKeyInfo(id), key)
}

func encodeKeyInfo(id manifest.FileID) []byte {
	return manifest.AppendFileID([]byte("courier push key 1\x00"), id)
}

func sealPieces(m *manifest.Manifest, secret manifest.Secret, payload io.ReaderAt, fleetKey manifest.Signer, emit func(Piece) error) error {
	cipher, err := piece.NewCipher(m.Cipher, secret.Key)
	if err != nil {
		return err
	}
	for index := range m.K {
		sealed := Piece{Manifest: m.Encoded, Index: index}
		var digest piece.Digest
		for stripe := range m.StripeCount() {
			block := make([]byte, m.BlockSize(stripe)) // zeros pad the end of the payload
			if _, err := payload.ReadAt(block, m.BlockOffset(index, stripe)); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			sealed.Blocks = append(sealed.Blocks, cipher.Seal(nil, index, stripe, block))
			digest.AddBlock(sealed.Blocks[stripe])
		}
		sealed.Signature = digest.Sign(piece.ID{File: m.ID, Index: index}, fleetKey)
		if err := emit(sealed); err != nil {
			return err
		}
	}
	return nil
}

// Opened is a push whose key a recipient has unsealed.
type Opened struct {
	header manifest.Header
	secret manifest.Secret
}

// Open unseals the manifest of a push, which the caller has verified. The error wraps [ErrInvalid].
func Open(m *manifest.Manifest, sealedKey []byte, self *identity.Identity) (*Opened, error) {
	secret, err := openSecret(m, sealedKey, self)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &Opened{m.Header, secret}, nil
}

func openSecret(m *manifest.Manifest, sealedKey []byte, self *identity.Identity) (secret manifest.Secret, err error) {
	openingKey, err := self.GetOpeningKey()
	if err != nil {
		return secret, err
	}
	encodedKey, err := hpke.Open(openingKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), encodeKeyInfo(m.ID), sealedKey)
	if err != nil {
		return secret, err
	}
	pushKey, err := pushKEM.NewPrivateKey(encodedKey)
	if err != nil {
		return secret, err
	}
	return m.Open(pushKey)
}

// GetKind returns what the push holds.
func (o *Opened) GetKind() Kind { return Kind(o.secret.Path) }

// GetTimestamp returns [Draft.Timestamp].
func (o *Opened) GetTimestamp() int64 { return o.secret.ModTime.UnixMilli() }

// PieceReader is the ReadPieces method of a [piece.Source].
type PieceReader func(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error

// copyPayload decrypts the pieces to output, and then checks the hash of the whole.
func (o *Opened) copyPayload(output io.Writer, readPieces PieceReader) error {
	cipher, err := piece.NewCipher(o.header.Cipher, o.secret.Key)
	if err != nil {
		return err
	}
	ranges := make([]piece.Range, o.header.K)
	for index := range o.header.K {
		ranges[index].Index = index
	}
	digest := sha256.New()
	decrypter := &pieceDecrypter{cipher: cipher, output: io.MultiWriter(output, digest), remainingBytes: o.header.SizeBytes}
	err = readPieces(o.header.ID, ranges, func(r piece.Range) piece.Writer {
		decrypter.index, decrypter.stripe = r.Index, 0
		return decrypter
	})
	if err == nil && [sha256.Size]byte(digest.Sum(nil)) != o.secret.SHA256 {
		return fmt.Errorf("%w: the payload does not have the signed hash", ErrInvalid)
	}
	return err
}

// pieceDecrypter is a [piece.Writer] for data pieces in ascending order.
type pieceDecrypter struct {
	piece.DiscardWriter
	cipher         *piece.Cipher
	output         io.Writer
	remainingBytes int64
	index          uint8
	stripe         int
}

func (d *pieceDecrypter) WriteBlock(sealed []byte) error {
	block, err := d.cipher.Open(nil, d.index, d.stripe, sealed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	d.stripe++
	block = block[:min(int64(len(block)), d.remainingBytes)]
	d.remainingBytes -= int64(len(block))
	_, err = d.output.Write(block)
	return err
}
