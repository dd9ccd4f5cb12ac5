// Package recentlog keeps the end of a node's log in its directory, so that the base can fetch it even
// after a restart.
package recentlog

import (
	"os"
	"path/filepath"
	"sync"

	"courier/internal/storage/vfs"
)

const (
	fileName      = "recent.log"
	rotatedSuffix = ".1"
	maxFileBytes  = 32 << 10
)

// Writer appends to the recent log. It is safe for concurrent use.
type Writer struct {
	FS            vfs.FS
	NodeDirectory string
	mutex         sync.Mutex
}

// Write neither syncs nor fails, so that a failing disk cannot silence the log's other outputs.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	path := filepath.Join(w.NodeDirectory, fileName)
	if info, err := w.FS.Stat(path); err == nil && info.Size()+int64(len(line)) > maxFileBytes && w.FS.Rename(path, path+rotatedSuffix) != nil {
		return len(line), nil
	}
	if file, err := w.FS.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		defer file.Close()
		sizeBytes, _ := file.Size()
		_, _ = file.WriteAt(line[:min(len(line), maxFileBytes)], sizeBytes)
	}
	return len(line), nil
}

// Read returns what is readable of the recent log, up to 64 KiB.
func Read(fileSystem vfs.FS, nodeDirectory string) []byte {
	older, _ := vfs.ReadFile(fileSystem, filepath.Join(nodeDirectory, fileName+rotatedSuffix))
	newer, _ := vfs.ReadFile(fileSystem, filepath.Join(nodeDirectory, fileName))
	log := append(older, newer...)
	return log[max(len(log)-2*maxFileBytes, 0):]
}
