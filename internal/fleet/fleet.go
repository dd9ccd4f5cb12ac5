// Package fleet defines the identifiers and units that every other package shares.
package fleet

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// NodeID identifies a node. It derives from the node's name, so it survives the replacement of
// the node's keys. Enrolment refuses a name whose ID is already in use.
type NodeID uint32

// Authority is the author of everything that the fleet key signs. No node has this ID.
const Authority NodeID = 0

// ComputeNodeID returns the ID of the node with the given name.
func ComputeNodeID(name string) NodeID {
	digest := sha256.Sum256([]byte(name))
	return max(NodeID(binary.BigEndian.Uint32(digest[:])), Authority+1)
}

func (id NodeID) String() string { return fmt.Sprintf("%08x", uint32(id)) }

// Role is what a key may do. The values are part of the wire and disk formats.
type Role uint8

// The roles of nodes, and of the fleet key.
const (
	RoleStation Role = iota + 1
	RoleRelay
	RoleBase
	RoleAuthority
)

func (r Role) String() string {
	if r < RoleStation || r > RoleAuthority {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return [...]string{"station", "relay", "base", "fleet"}[r-RoleStation]
}

// ParseRole parses the role of a node, ignoring letter case.
func ParseRole(text string) (Role, error) {
	for role := RoleStation; role <= RoleBase; role++ {
		if strings.EqualFold(text, role.String()) {
			return role, nil
		}
	}
	return 0, fmt.Errorf("unknown role %q: expected station, relay or base", text)
}

// Time is a number of seconds since the Unix epoch. It ranks transfers and informs operators; no
// deletion, authentication or merge depends on it.
type Time int64

// ConvertTime truncates t to seconds.
func ConvertTime(t time.Time) Time { return Time(t.Unix()) }

// UTC returns t as a [time.Time] within the years 1 to 9999. A peer can report any value, and JSON
// cannot represent other years.
func (t Time) UTC() time.Time {
	const minTime, maxTime = -62135596800, 253402300799
	return time.Unix(int64(min(max(t, minTime), maxTime)), 0).UTC()
}

// Epoch identifies one run of a daemon. It is random, so a node that is restored from a backup
// does not repeat the identifiers that it issued after the backup.
type Epoch uint64

// MaxEpoch limits an epoch to 40 bits, so that the ack of 1,000 epochs fits in 8 kB.
const MaxEpoch Epoch = 1<<40 - 1

// GenerateEpoch returns a random epoch.
func GenerateEpoch() Epoch {
	var random [8]byte
	rand.Read(random[:])
	return Epoch(binary.BigEndian.Uint64(random[:])) & MaxEpoch
}

func (e Epoch) String() string { return fmt.Sprintf("%010x", uint64(e)) }
