package identity

import (
	"fmt"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

const revocationFormatVersion = 1

// Revocation permanently withdraws keys of a node. It travels in a record that the fleet key signs.
type Revocation struct {
	Node fleet.NodeID
	// Generation is that of the newest revoked key. Every older key is revoked too.
	Generation uint64
	// LastValidFiles has, for each epoch of a station and each [manifest.FileID.GetBlock], the last file that stays valid.
	// Those have no order, so one ID could not express the cut-off. Files of other blocks are invalid.
	LastValidFiles []manifest.FileID
}

// Encode returns the statement that [Keyring.AddRevocation] accepts.
func (r Revocation) Encode() []byte {
	statement := wire.AppendUint32([]byte{revocationFormatVersion}, r.Node)
	statement = wire.AppendUvarint(statement, r.Generation)
	return wire.AppendList(statement, r.LastValidFiles, manifest.AppendFileID)
}

// DecodeRevocation reverses [Revocation.Encode].
func DecodeRevocation(statement []byte) (Revocation, error) {
	d := wire.NewDecoder(statement)
	if version := d.ReadUint8(); version != revocationFormatVersion {
		d.Failf("format version %d, expected %d", version, revocationFormatVersion)
	}
	revocation := Revocation{fleet.NodeID(d.ReadUint32()), d.ReadUvarint(), wire.ReadList(d, manifest.ReadFileID)}
	if err := d.Finish(); err != nil {
		return Revocation{}, fmt.Errorf("decode revocation: %w", err)
	}
	return revocation, nil
}

// keepsFile reports whether id is within the cut-off.
func (r Revocation) keepsFile(id manifest.FileID) bool {
	return slices.ContainsFunc(r.LastValidFiles, func(last manifest.FileID) bool {
		return id.Epoch == last.Epoch && id.GetBlock() == last.GetBlock() && id.Sequence <= last.Sequence
	})
}
