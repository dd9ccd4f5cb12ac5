package vfs

import "crypto/sha256"

// Replicated is the [FS] of the leader of a base group. A change in one of its replicated directories takes effect on any
// member only once a majority has it durably, and every change of a name fails once the leader has lost its term. A write becomes
// visible to other handles at Sync or Close, and a link between delivered files at SyncDirectory. Concurrent changes share their round trips.
type Replicated interface {
	FS
	// IsReplicated reports whether every member has its own copy of path.
	IsReplicated(path string) bool
	// ConfirmLeadership returns nil only if this member was the leader at some time during the call.
	ConfirmLeadership() error
	// CheckTerm fails once the term is known to have ended. It does not wait.
	CheckTerm() error
	// CopyAhead copies the large local file at path to a majority, so that its rename delays no other change.
	// It changes the file's change time.
	CopyAhead(path string, digest [sha256.Size]byte) error
	// DescribeRename applies to the next rename of the local file at path into a replicated directory. Once that has
	// succeeded, no other file may get the path in this term.
	DescribeRename(path string, description RenameDescription)
	// StartBatch returns a tree whose renames of local files into a directory of delivered files only begin, and share their commits.
	StartBatch(confined Tree) RenameBatch
	// ListIntents returns the intents of the renames that have happened since the last ClearIntents, and possibly earlier ones.
	ListIntents() ([][]byte, error)
	// ClearIntents allows the group to forget the intents so far.
	ClearIntents()
	// ReportRemoval removes the file at path from the other members, after another program has removed it or left a stub
	// here. It does not wait, and does nothing if this member still has a file of sizeBytes there.
	ReportRemoval(path string, sizeBytes int64)
}

// A RenameBatch is safe for concurrent use.
type RenameBatch interface {
	Tree
	// Finish waits for the renames that have begun, and returns the error of each that has failed, by its source.
	Finish() map[string]error
}

// RenameDescription is what the other members of a base group need to know about a delivery.
type RenameDescription struct {
	SHA256 [sha256.Size]byte
	// Intent is committed atomically with the rename.
	Intent []byte
	// OccupantPath, unless empty, receives a file that a member still has at the destination although the leader has none.
	// A file of another size than OccupantBytes is another version, and is set aside instead.
	OccupantPath  string
	OccupantBytes int64
}

// ConfirmLeadership is [Replicated.ConfirmLeadership]. It returns nil for any other file system.
func ConfirmLeadership(fileSystem FS) error {
	if replicated, isReplicated := fileSystem.(Replicated); isReplicated {
		return replicated.ConfirmLeadership()
	}
	return nil
}
