package custody

import (
	"cmp"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

// MaxClaimCount limits each list in [Claims].
const MaxClaimCount = 1024

// Claims tells relays how much space to leave for a station's pending files. docs/scheduler.md
// explains the rule that uses it.
type Claims struct {
	// Time is the station's clock when it published the hint.
	Time fleet.Time
	// Files has, for each pending file that can travel whole, a claim that is at least as old and as large.
	Files []Claim
	Split Split
}

// Claim is the space that a file needs on a relay, and the file's position in the fleet-wide order.
type Claim struct {
	ID        manifest.FileID
	Time      fleet.Time
	SizeBytes int64
}

// Compare orders claims from the oldest to the newest.
func (c Claim) Compare(other Claim) int {
	return cmp.Or(cmp.Compare(c.Time, other.Time), c.ID.Compare(other.ID))
}

// SplitState is the progress of a [Split]. The values are part of the wire and disk formats.
type SplitState uint8

// The states of a split.
const (
	SplitNone      SplitState = iota // the station has no file to split
	SplitRequested                   // the station waits for reports from relays and other stations
	SplitActive                      // relays take the indexes that are assigned to them
	SplitSuspended                   // relays hold pieces, but those that remain cannot hold k
)

// Split describes the one file that a station divides among relays, because no route can carry it whole.
type Split struct {
	State SplitState
	// Claim has the time of the request or of the latest suspension, and the space for one piece.
	Claim
	// K is the number of data pieces.
	K uint8
	// Assignments ascend by relay.
	Assignments []Assignment
}

// Assignment is the indexes of a split file that one relay carries.
type Assignment struct {
	Relay   fleet.NodeID
	Indexes piece.IndexSet
}

// GetAssignedIndexes returns the indexes that relay carries.
func (s Split) GetAssignedIndexes(relay fleet.NodeID) piece.IndexSet {
	for _, assignment := range s.Assignments {
		if assignment.Relay == relay {
			return assignment.Indexes
		}
	}
	return piece.IndexSet{}
}

// Kind implements [Body].
func (*Claims) Kind() Kind { return KindClaims }

// IsAuthorized implements [Body].
func (*Claims) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleStation }

// Subject implements [Hint]. Stations that share relays need each other's claims.
func (*Claims) Subject() Chunk { return Chunk{} }

// isObsolete is false, because the claim of a settled file also stands for smaller, newer files.
func (*Claims) isObsolete(IDSet) bool { return false }

func (c *Claims) appendTo(b []byte) []byte {
	b = wire.AppendList(wire.AppendVarint(b, c.Time), c.Files, appendClaim)
	b = append(b, byte(c.Split.State))
	if c.Split.State == SplitNone {
		return b
	}
	return wire.AppendList(append(appendClaim(b, c.Split.Claim), c.Split.K), c.Split.Assignments, func(b []byte, assignment Assignment) []byte {
		return piece.AppendIndexSet(wire.AppendUint32(b, assignment.Relay), assignment.Indexes)
	})
}

func appendClaim(b []byte, claim Claim) []byte {
	return wire.AppendSize(wire.AppendVarint(manifest.AppendFileID(b, claim.ID), claim.Time), claim.SizeBytes)
}

func readClaims(d *wire.Decoder) Body {
	c := &Claims{Time: fleet.Time(d.ReadVarint()), Files: wire.ReadBoundedList(d, MaxClaimCount, readClaim)}
	c.Split.State = SplitState(d.ReadBounded(uint64(SplitSuspended)))
	if c.Split.State != SplitNone {
		c.Split.Claim, c.Split.K = readClaim(d), d.ReadUint8()
		c.Split.Assignments = wire.ReadBoundedList(d, MaxClaimCount, func(d *wire.Decoder) Assignment {
			return Assignment{fleet.NodeID(d.ReadUint32()), piece.ReadIndexSet(d)}
		})
	}
	return c
}

func readClaim(d *wire.Decoder) Claim {
	return Claim{manifest.ReadFileID(d), fleet.Time(d.ReadVarint()), d.ReadSize()}
}

// GetClaims returns a station's claims, or nil.
func (l *Ledger) GetClaims(station fleet.NodeID) *Claims {
	claims, _ := l.GetHint(station, KindClaims, Chunk{}).(*Claims)
	return claims
}
