// Package tree names the base's directories, and has the file operations that are safe in them although other programs
// change the output tree at any time. docs/formats/base.md lists the paths.
package tree

import (
	"context"
	"io/fs"

	"courier/internal/storage/vfs"
)

// Tree reads and changes the directories of a [Layout]. It is safe for concurrent use.
type Tree struct {
	fs vfs.FS
	// Confined is the file system, confined to the output directory.
	Confined vfs.Tree
	fileMode fs.FileMode
	lifetime context.Context
}

// New returns the tree of layout, whose delivered files have fileMode. The end of lifetime cancels its reads.
func New(lifetime context.Context, fileSystem vfs.FS, layout Layout, fileMode fs.FileMode) *Tree {
	return &Tree{fs: fileSystem, Confined: fileSystem.Confine(layout.OutputDirectory), fileMode: fileMode, lifetime: lifetime}
}
