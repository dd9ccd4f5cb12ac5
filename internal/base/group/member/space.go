package member

import (
	"cmp"
	"context"
	"slices"
	"time"

	"courier/internal/base/group"
)

const (
	spaceCheckInterval = time.Second
	// minSpaceGainBytes keeps members whose disks are all full from handing over in turn.
	minSpaceGainBytes = 16 << 20
	// minFreeBytes exceeds what a member writes between two releases of pinned content. Its log would otherwise find no space.
	minFreeBytes = 1 << 30
)

func (m *Member) pollFreeSpace() {
	for isRunning := true; isRunning; isRunning = sleep(m.lifetime, reportInterval) {
		space, _ := m.mirror.GetSpace(m.options.Files.Directory) // A disk that fails has no space.
		m.mutex.Lock()
		m.freeBytes = space.FreeBytes
		m.mutex.Unlock()
	}
}

type voterSpace struct {
	group.MemberStatus
	freeBytes int64
}

// listVoterSpaces returns the other voters that are reachable, by descending free space. It requires mutex.
func (m *Member) listVoterSpaces() (spaces []voterSpace, majorityCount int) {
	var voterCount int
	for _, status := range m.view.Members {
		if !status.IsVoter {
			continue
		}
		voterCount++
		if report := m.getReport(status.ID); report != nil {
			spaces = append(spaces, voterSpace{status, report.FreeBytes})
		}
	}
	slices.SortStableFunc(spaces, func(a, b voterSpace) int { return cmp.Compare(b.freeBytes, a.freeBytes) })
	return spaces, voterCount/2 + 1
}

// GetFreeBytes leaves out this member's disk, which the caller measures.
func (c consensus) GetFreeBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	spaces, majorityCount := c.listVoterSpaces()
	if followerCount := majorityCount - 1; followerCount > 0 && followerCount <= len(spaces) {
		return spaces[followerCount-1].freeBytes
	}
	return 1<<63 - 1 // It is the only voter, or its term is about to end.
}

// HandOverWhenShortOfSpace runs until ctx ends. A leader stages every file, so its own disk limits the group. It therefore hands
// over if a majority without it has twice its space. That includes what it has staged, which its successor must stage again.
func (m *Member) HandOverWhenShortOfSpace(ctx context.Context, getStagedBytes func() int64) {
	for sleep(ctx, spaceCheckInterval) {
		m.mutex.Lock()
		spaces, majorityCount := m.listVoterSpaces()
		freeBytes := m.freeBytes
		m.mutex.Unlock()
		spaces = slices.DeleteFunc(spaces, func(space voterSpace) bool { return !space.IsCaughtUp })
		if len(spaces) < majorityCount {
			continue
		}
		if limitBytes := (spaces[majorityCount-1].freeBytes - minSpaceGainBytes) / 2; freeBytes < limitBytes && freeBytes+getStagedBytes() < limitBytes {
			m.logger.Info("the leader hands over to a member with more space", "member", spaces[0].Name, "free_bytes", freeBytes, "member_free_bytes", spaces[0].freeBytes)
			_ = m.callReplica(ctx, func(replica *group.Replica) error { // It fails only once ctx has ended.
				replica.TransferLeadershipTo(spaces[0].ID)
				return nil
			})
		}
	}
}
