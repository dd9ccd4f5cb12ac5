package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// AccessFileName is the file in a node directory through which clients find the daemon.
const AccessFileName = "api.json"

const (
	accessFileBytes   = 256
	serverTokenHeader = "Courier-Server-Token"
)

// access is the content of the access file. It is empty after a clean shutdown.
type access struct {
	Address string `json:"address,omitempty"`
	// Token authenticates the client.
	Token string `json:"token,omitempty"`
	// ServerToken authenticates the daemon: after a crash, another process may
	// own Address, and its response must not be taken for an acceptance.
	ServerToken string `json:"server_token,omitempty"`
}

// writeAccessFile overwrites the file in place at a fixed length. That
// allocates no block, so a node whose disk is full can still start.
func writeAccessFile(nodeDirectory string, content access) error {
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
	_, err = fmt.Fprintf(file, "%-*s\n", accessFileBytes-1, encoded)
	return errors.Join(err, file.Truncate(accessFileBytes), file.Close())
}

// readAccessFile returns an error wrapping [ErrNotRunning] if the file is missing, empty or torn.
func readAccessFile(nodeDirectory string) (access, error) {
	encoded, err := os.ReadFile(filepath.Join(nodeDirectory, AccessFileName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return access{}, fmt.Errorf("read API token: %w", err)
	}
	var content access
	if json.Unmarshal(encoded, &content) != nil || content.Address == "" {
		return access{}, fmt.Errorf("%w in %q", ErrNotRunning, nodeDirectory)
	}
	return content, nil
}
