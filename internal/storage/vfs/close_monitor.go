package vfs

import "io"

// A CloseMonitor learns that a writer has closed a file. Unlike a [Lease] it has no effect on the writer,
// and it proves nothing: another writer may remain. It is not safe for concurrent use.
type CloseMonitor interface {
	io.Closer
	// WasClosed reports whether, since the previous call for path, a writer has closed the file or renamed
	// it to path, and no write has followed. It returns false if that is unknown, as in the first call.
	WasClosed(path string) bool
	// Retain ends the monitoring of each path for which isNeeded returns false.
	Retain(isNeeded func(path string) bool)
}
