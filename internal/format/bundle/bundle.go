// Package bundle defines the payload that carries several versions under one manifest: a member table, then the
// payload of each member. Only the station and the base can tell a bundle from a file. See docs/formats/bundles.md.
package bundle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// ErrWrongHash reports a member table whose bytes are not those that the station has signed. Other pieces
// may decode to the right ones.
var ErrWrongHash = errors.New("member table has the wrong SHA-256")

// Member is one version in a bundle.
type Member struct {
	// ID is the version's permanent ID, in whichever bundle it travels.
	ID           manifest.FileID
	AcceptedAt   fleet.Time
	PayloadBytes int64
	// Secret is that of a manifest for this version alone, without Checkpoints and Key.
	Secret manifest.Secret
}

// GetContentBytes returns the size of the delivered file.
func (m *Member) GetContentBytes() int64 {
	return m.Secret.GetContentBytes(manifest.Header{SizeBytes: m.PayloadBytes})
}

// Bundle locates the members in a payload.
type Bundle struct {
	// Members are in the order of their payloads.
	Members []Member
	// Table is the start of the payload.
	Table []byte
}

// New returns the bundle of members, which it keeps. They must be of one station, in ascending order of ID, and
// within the limits of the format.
func New(members []Member) (*Bundle, error) {
	table := AppendTable(nil, members)
	if _, err := decodeTable(table); err != nil {
		return nil, err
	}
	return &Bundle{members, table}, nil
}

// Read returns the bundle that a manifest describes. It reads only the first secret.MemberTableBytes of payload.
// An error that wraps [wire.ErrMalformed] is final: the station has signed an invalid bundle.
func Read(payload io.ReaderAt, header manifest.Header, secret *manifest.Secret) (*Bundle, error) {
	if !header.ID.IsBundle() || secret.MemberTableBytes > min(header.SizeBytes, MaxTableBytes) {
		return nil, fmt.Errorf("bundle %s: %w: invalid ID, or a member table of %d bytes in a payload of %d",
			header.ID, wire.ErrMalformed, secret.MemberTableBytes, header.SizeBytes)
	}
	table := make([]byte, secret.MemberTableBytes)
	if _, err := io.ReadFull(io.NewSectionReader(payload, 0, secret.MemberTableBytes), table); err != nil {
		return nil, fmt.Errorf("read the member table of bundle %s: %w", header.ID, err)
	}
	if sha256.Sum256(table) != secret.SHA256 {
		return nil, fmt.Errorf("bundle %s: %w", header.ID, ErrWrongHash)
	}
	members, err := decodeTable(table)
	if err != nil {
		return nil, fmt.Errorf("bundle %s: %w", header.ID, err)
	}
	b := &Bundle{members, table}
	if station := members[0].ID.Station; station != header.ID.Station || b.CountPayloadBytes() != header.SizeBytes {
		return nil, fmt.Errorf("bundle %s: %w: its member table describes %d bytes of station %s, expected %d of its own station",
			header.ID, wire.ErrMalformed, b.CountPayloadBytes(), station, header.SizeBytes)
	}
	return b, nil
}

func decodeTable(table []byte) ([]Member, error) {
	d := wire.NewDecoder(table)
	if len(table) > MaxTableBytes {
		d.Failf("%d bytes exceed the limit %d", len(table), MaxTableBytes)
	}
	members := ReadTable(d)
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode the member table: %w", err)
	}
	return members, nil
}

// CountPayloadBytes returns [manifest.Header.SizeBytes] for the bundle.
func (b *Bundle) CountPayloadBytes() int64 {
	sizeBytes := int64(len(b.Table))
	for index := range b.Members {
		sizeBytes += b.Members[index].PayloadBytes
	}
	return sizeBytes
}

// NewSecret returns the secret of the bundle's manifest. The table has the hash of each member, so no payload is read.
func (b *Bundle) NewSecret(key [manifest.KeyBytes]byte) manifest.Secret {
	return manifest.Secret{SHA256: sha256.Sum256(b.Table), Key: key, MemberTableBytes: int64(len(b.Table))}
}

// Offsets yields each member with the offset of its payload in that of the bundle.
func (b *Bundle) Offsets() iter.Seq2[*Member, int64] {
	return func(yield func(*Member, int64) bool) {
		offset := int64(len(b.Table))
		for index := range b.Members {
			if !yield(&b.Members[index], offset) {
				return
			}
			offset += b.Members[index].PayloadBytes
		}
	}
}
