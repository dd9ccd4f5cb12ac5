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

// A heldFile is one of the first source whose digest is not recorded. It is placed unless another member has a better one.
type heldFile struct {
	*entry
	temporaryPath string
}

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

// settleFile places a received file, holds it back, or drops it. isRecorded is also true if it was not checked.
func (r *importRun) settleFile(placed *step, file heldFile, isRecorded bool) (isPlaced bool, err error) {
	if !isRecorded && r.isSupplement {
		return false, r.fs.Remove(file.temporaryPath)
	}
	r.heldMutex.Lock()
	earlier, wasHeld := r.held[file.name]
	if delete(r.held, file.name); !isRecorded {
		r.held[file.name] = file
	}
	r.heldMutex.Unlock()
	if wasHeld {
		r.options.Logger.Warn("a member has a damaged file, so another has supplied it", "file", file.name, "member", r.firstSource)
		_ = r.fs.Remove(earlier.temporaryPath) // The next start removes what is left.
		file.offset = earlier.offset
	}
	if !isRecorded {
		return false, nil
	}
	return true, r.placeImported(placed, file.temporaryPath, file.entry)
}

// supplementContent follows the copy of the first source's export, which has the commands after afterIndex up to index.
// It does without a member that fails.
func (r *importRun) supplementContent(ctx context.Context, afterIndex, index uint64) error {
	if r.isEverything {
		afterIndex = index // The changes since then say which names to leave to the log.
	}
	r.isSupplement = true
	for _, peer := range r.options.Peers.ListPeers() {
		if peer.ID == r.firstSource || !peer.IsSource {
			continue
		}
		err := r.supplementFrom(ctx, peer.ID, afterIndex, index)
		if err != nil && !errors.Is(err, errNoSource) && !errors.Is(err, errLacksChanges) {
			return err
		} else if err != nil {
			r.options.Logger.Info("the copied files are not compared with another member's", "member", peer.ID, "reason", err)
		}
	}
	placed, keys := newStep(), []uint64(nil)
	for _, n := range slices.Sorted(maps.Keys(r.held)) {
		file := r.held[n]
		if err := r.placeImported(placed, file.temporaryPath, file.entry); err != nil {
			return cmp.Or(err, r.savePlaced(placed, keys))
		}
		keys = append(keys, file.computeKey())
		delete(r.held, n)
	}
	return r.savePlaced(placed, keys)
}

func (r *importRun) supplementFrom(ctx context.Context, from group.MemberID, afterIndex, index uint64) error {
	return r.useExport(ctx, from, afterIndex, index, func(entries *response, _ checkpoint) error {
		return r.copyEntries(ctx, entries, func(e *entry) bool {
			if e.kind != entryFile || e.linked != "" || e.index > index || !r.layout.isContent(e.name) {
				return false
			}
			r.heldMutex.Lock()
			_, isHeld := r.held[e.name]
			r.heldMutex.Unlock()
			if !isHeld && (r.supplied[hashName(e.name)] || !r.isTaken(e)) {
				return false
			}
			r.loadDigests()
			return true
		})
	})
}

// removeHeld follows a failure.
func (r *importRun) removeHeld() {
	for _, file := range r.held {
		_ = r.fs.Remove(file.temporaryPath) // The next start removes what is left.
	}
}
