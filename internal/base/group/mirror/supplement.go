package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"courier/internal/base/group"
)

// One member's content areas may lack a file that another program has taken, or have a damaged one. An import therefore
// asks the other members for each file that its first source has not supplied with a recorded digest.

// A digestSet has the first bytes of each SHA-256, in order.
type digestSet []uint64

func hashName(n name) uint64 { return xxhash.Sum64String(string(n)) }

// loadDigests requires the areas without content to be copied.
func (r *importRun) loadDigests() {
	if r.digests != nil || r.options.ReadDigests == nil {
		return
	}
	digests := digestSet{}
	if err := r.options.ReadDigests(func(digest [sha256.Size]byte) { digests = append(digests, binary.BigEndian.Uint64(digest[:])) }); err != nil {
		r.options.Logger.Warn("cannot check all copied files against the history", "error", err)
	}
	slices.Sort(digests)
	r.digests = digests
}

func (s digestSet) contains(digest []byte) bool {
	_, isFound := slices.BinarySearch(s, binary.BigEndian.Uint64(digest))
	return isFound
}

// holdUnrecorded returns the files to place now. One of the first source whose digest is not recorded is held back, and
// placed unless another member has a better one.
func (r *importRun) holdUnrecorded(files []receivedFile) (recorded []receivedFile) {
	r.heldMutex.Lock()
	defer r.heldMutex.Unlock()
	for _, file := range files {
		switch earlier, wasHeld := r.held[file.name]; {
		case !file.isRecorded && r.isSupplement:
			r.removeTemporary(file)
		case !file.isRecorded:
			r.held[file.name] = file
		case wasHeld:
			r.options.Logger.Warn("a member has a damaged file, so another has supplied it", "file", file.name, "member", r.firstSource)
			r.removeTemporary(earlier)
			delete(r.held, file.name)
			file.entry = earlier.entry
			fallthrough
		default:
			if recorded = append(recorded, file); r.isSupplement {
				r.supplied[hashName(file.name)] = true
			}
		}
	}
	return recorded
}

// supplementContent follows the copy of the first source's export, which has the commands after afterIndex up to imported.
// It does without a member that fails.
func (r *importRun) supplementContent(ctx context.Context, afterIndex uint64, imported checkpoint) error {
	if r.isSupplement = true; r.need == needsEverything {
		afterIndex = imported.index // The changes since then say which names to leave to the log.
	}
	for _, peer := range r.options.Peers.ListPeers() {
		if peer.ID == r.firstSource || !peer.IsSource {
			continue
		}
		err := r.supplementFrom(ctx, peer.ID, afterIndex, imported)
		if err != nil && !errors.Is(err, errNoSource) && !errors.Is(err, errLacksChanges) {
			return err
		} else if err != nil {
			r.options.Logger.Info("the copied files are not compared with another member's", "member", peer.ID, "reason", err)
		}
	}
	for _, n := range slices.Sorted(maps.Keys(r.unverified)) {
		if r.supplied[hashName(n)] {
			continue
		} else if err := r.setOccupantAside(n); err != nil {
			return err
		}
	}
	held := slices.SortedFunc(maps.Values(r.held), func(a, b receivedFile) int { return cmp.Compare(a.name, b.name) })
	clear(r.held)
	return r.placeReceived(held)
}

func (r *importRun) supplementFrom(ctx context.Context, from group.MemberID, afterIndex uint64, imported checkpoint) error {
	return r.useExport(ctx, from, afterIndex, imported.index, func(entries *response, _ exportHeader) error {
		return r.copyEntries(ctx, entries, func(e *entry) bool {
			if e.kind != entryFile || e.linked != "" || e.command.isAfter(imported.last) || !r.layout.isContent(e.name) {
				return false
			}
			r.heldMutex.Lock()
			_, isHeld := r.held[e.name]
			isSupplied := r.supplied[hashName(e.name)]
			r.heldMutex.Unlock()
			if !isHeld && (isSupplied || !r.isTaken(e) && !r.isOwnName[e.name] && !r.unverified[e.name]) { // An earlier attempt may have placed an older version.
				return false
			}
			r.loadDigests()
			return true
		})
	})
}
