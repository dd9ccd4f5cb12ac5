package vfs

import "io"

// IsOnBtrfs is true only on Linux.
func IsOnBtrfs(io.Closer) bool { return false }

// IsCopyOnWrite is known only on Linux.
func IsCopyOnWrite(io.Closer) bool { return false }

// DisableCopyOnWrite is possible only on Linux.
func DisableCopyOnWrite(io.Closer) {}
