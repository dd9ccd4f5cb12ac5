package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// versionList is what a station of release 0.4.0 sends in place of its rows. Nodes only carry it, for a base of that release.
type versionList struct {
	takeover TakeoverID
	rest     []byte
}

// Kind implements [Body].
func (*versionList) Kind() Kind { return KindVersionList }

// IsAuthorized implements [Body].
func (*versionList) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation
}

func (v *versionList) implies(other Body) bool {
	list, ok := other.(*versionList)
	return ok && v.takeover.isLaterThan(list.takeover)
}

func (v *versionList) appendTo(b []byte) []byte {
	return append(AppendTakeoverID(b, v.takeover), v.rest...)
}

func readVersionList(d *wire.Decoder) Body {
	return &versionList{ReadTakeoverID(d), d.ReadFixed(max(d.Len()-manifest.SignatureBytes, 0))}
}
