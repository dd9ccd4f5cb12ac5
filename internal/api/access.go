package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"courier/internal/daemon/version"
	"courier/internal/storage/vfs"
)

// AccessFileName is the file in a node directory through which clients find the daemon.
const AccessFileName = "api.json"

const (
	accessFileBytes = 256
	// btrfsAccessFileBytes keeps the file out of the metadata, where Btrfs never overwrites in place.
	btrfsAccessFileBytes = 4096
)

// access is the content of the access file. It is empty after a clean shutdown.
type access struct {
	Port int `json:"port,omitempty"`
	// Token authenticates the client.
	Token string `json:"token,omitempty"`
	// ServerKey authenticates the daemon. After a crash another process may own
	// Port, and it must neither receive a request nor answer one.
	ServerKey string `json:"server_key,omitempty"`
	// Directory is the daemon's absolute path of the node directory, which tells a copy from the original.
	Directory string `json:"directory,omitempty"`
	// Release is the daemon's. A client of the same release may send a request in its binary form.
	Release string `json:"release,omitempty"`
}

// formatURL uses the key as the host, so that a pooled connection is reused only for the same key.
func (a access) formatURL(endpointName string) string {
	return "https://" + net.JoinHostPort(a.ServerKey, strconv.Itoa(a.Port)) + pathPrefix + endpointName
}

// writeAccessFile overwrites the file in place at a minimum length. That
// allocates no block, so a node whose disk is full can still start.
func writeAccessFile(nodeDirectory string, content access) error {
	if path, _ := filepath.Abs(nodeDirectory); content.ServerKey != "" {
		content.Directory, content.Release = path, version.String()
	}
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(nodeDirectory, AccessFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	// A restored backup may have a wider mode. exFAT has no modes and rejects the call.
	_ = file.Chmod(0o600)
	if vfs.IsCopyOnWrite(file) && file.Truncate(0) == nil {
		vfs.DisableCopyOnWrite(file)
	}
	sizeBytes := accessFileBytes
	if vfs.IsOnBtrfs(file) {
		sizeBytes = btrfsAccessFileBytes
	}
	_, err = fmt.Fprintf(file, "%-*s\n", sizeBytes-1, encoded)
	return errors.Join(err, file.Truncate(int64(max(sizeBytes, len(encoded)+1))), file.Close())
}

// readAccessFile returns an error wrapping [ErrNotRunning] if the file is missing, empty or torn.
func readAccessFile(nodeDirectory string) (access, error) {
	encoded, err := os.ReadFile(filepath.Join(nodeDirectory, AccessFileName))
	if errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(nodeDirectory); err != nil {
			return access{}, fmt.Errorf("%w: directory %q does not exist", ErrNotRunning, nodeDirectory)
		}
	} else if err != nil {
		return access{}, fmt.Errorf("read the API token, which needs the node's user or root: %w", err)
	}
	var content access
	if json.Unmarshal(encoded, &content) != nil || content.ServerKey == "" {
		return access{}, fmt.Errorf("%w in %q", ErrNotRunning, nodeDirectory)
	}
	if isCopyOf(nodeDirectory, content.Directory, encoded) {
		return access{}, fmt.Errorf("%w in %q, which is a copy of %q", ErrNotRunning, nodeDirectory, content.Directory)
	}
	return content, nil
}

// isCopyOf reports whether original is another directory with the same access file. A client in another mount
// namespace may not see the daemon's path at all.
func isCopyOf(directory, original string, encoded []byte) bool {
	originalEncoded, err := os.ReadFile(filepath.Join(original, AccessFileName))
	info, statErr := os.Stat(directory)
	originalInfo, originalErr := os.Stat(original)
	return errors.Join(err, statErr, originalErr) == nil && bytes.Equal(encoded, originalEncoded) && !os.SameFile(info, originalInfo)
}
