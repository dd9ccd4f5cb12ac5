package vfs

// ChangeEvidence is what a [ChangeMonitor] has seen of a file. Renaming it away or deleting it is no change.
type ChangeEvidence uint8

// The results of [ChangeMonitor.FinishWatch].
const (
	// ChangeUnknown: the monitor has seen no change, or has lost events. It sees none from other hosts, and none on macOS.
	ChangeUnknown ChangeEvidence = iota
	// ChangeUnread: the file was written or replaced, and no process has read it since.
	ChangeUnread
	// ChangeRead: a process has read the file, through any hard link, after it was written or replaced.
	// A write through a mapping also counts, because no event shows its time.
	ChangeRead
	// ChangeUnverifiable: as ChangeUnread, but a process had the file open for writing without a visible write, as touch
	// and sqlite3 do. It may have written through a mapping, and the bytes that would show that are overwritten.
	ChangeUnverifiable
)
