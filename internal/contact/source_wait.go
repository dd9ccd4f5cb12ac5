package contact

import "time"

// MaxPreparationDelay keeps a node that prepares files which the peer does not take from holding that peer.
// It covers a watch's default settle time and the scan that follows.
const MaxPreparationDelay = 90 * time.Second

// Acceptance describes the files that a station takes in, whether or not it has a contact.
type Acceptance struct {
	// IsActive reports that a file is being copied into the store, or is queued for that.
	IsActive bool
	// IsExpected reports that files will probably be queued within MaxPreparationDelay.
	IsExpected bool
	// FileCount is the number of new files since the start of the node.
	FileCount uint64
}

// sourceWait is the state of an idle link that waits for files which its node is about to add. An offer resets it.
type sourceWait struct {
	// startedAt is the origin of MaxPreparationDelay, and zero without a wait.
	startedAt time.Time
	// fileCount is [Acceptance.FileCount] at the start of the wait.
	fileCount uint64
}

// checkSourceWait reports what an idle link should wait for. One large file can take longer to accept than any
// fixed delay, so MaxPreparationDelay does not run during an acceptance until the peer has left a new file untaken.
func (c *Contact) checkSourceWait(now time.Time) (awaitsPreparation, awaitsAcceptance bool) {
	var acceptance Acceptance
	if c.options.GetAcceptance != nil {
		acceptance = c.options.GetAcceptance()
	}
	isPreparing, isAccepting := c.options.IsPreparingFiles != nil && c.options.IsPreparingFiles(), acceptance.IsActive || acceptance.IsExpected
	wait := &c.sourceWait
	switch {
	case !isPreparing && !isAccepting:
		*wait = sourceWait{}
	case wait.startedAt.IsZero() || acceptance.IsActive && acceptance.FileCount == wait.fileCount:
		*wait = sourceWait{now, acceptance.FileCount}
	}
	isWithinDelay := now.Sub(wait.startedAt) < MaxPreparationDelay
	return isPreparing && isWithinDelay, isAccepting && isWithinDelay
}

// hasUnplannedChange reports whether the node's work may have ended with files that are not planned yet.
func (c *Contact) hasUnplannedChange() bool {
	select {
	case <-c.nodeChanged:
		return c.options.IsPreparingFiles != nil
	default:
		return false
	}
}
