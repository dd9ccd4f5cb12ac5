package catalogue

import (
	"courier/internal/custody"
	"courier/internal/format/wire"
)

// maxMemberSetBytes lets the entries of a full range of bundles fit in one record.
const maxMemberSetBytes = maxPlaintextBytes/RangeSize - 128

// EncodeMembers returns the Path of the entry of a bundle, which is empty if the encoding exceeds maxMemberSetBytes.
func EncodeMembers(members custody.IDSet) string {
	if encoded := custody.AppendIDSet(nil, members); len(encoded) <= maxMemberSetBytes {
		return string(encoded)
	}
	return ""
}

// DecodeMembers reverses [EncodeMembers]. It returns no members for an invalid Path.
func (e *Entry) DecodeMembers() custody.IDSet {
	d := wire.NewDecoder([]byte(e.Path))
	if members := custody.ReadIDSet(d); d.Finish() == nil {
		return members.SelectStation(e.ID.Station)
	}
	return custody.IDSet{}
}
