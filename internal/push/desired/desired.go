// Package desired stores pushes for the nodes that are enrolled after them. The fleet directory has those of
// all groups, and enrollment copies the matching ones to the node directory.
package desired

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

const (
	directoryName     = "desired"
	descriptionSuffix = ".json"
	payloadSuffix     = ".tar.gz"
	// keptVersionCount is the number of pushes of the same files that a store keeps. The newest can be faulty.
	keptVersionCount = 3
)

// Push describes a stored push.
type Push struct {
	ID        manifest.FileID `json:"id"`
	Kind      bundle.Kind     `json:"kind"`
	Timestamp int64           `json:"timestamp"`
	// Selectors are the values of --to.
	Selectors []string `json:"selectors"`
	Paths     []string `json:"paths,omitempty"`
	// IsSecondStage is set if a node may apply the push only once the base has released it.
	IsSecondStage bool `json:"is_second_stage,omitempty"`
}

// Store is the pushes in a fleet directory or a node directory.
type Store struct {
	FS        vfs.FS
	Directory string
}

func (s Store) getPath(id manifest.FileID, suffix string) string {
	return filepath.Join(s.Directory, directoryName, id.String()+suffix)
}

// ListPushes returns the pushes, oldest first.
func (s Store) ListPushes() (pushes []Push, err error) {
	entries, err := s.FS.ReadDir(filepath.Join(s.Directory, directoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if path := filepath.Join(s.Directory, directoryName, entry.Name()); strings.HasSuffix(path, descriptionSuffix) {
			var push Push
			content, err := vfs.ReadFile(s.FS, path)
			if err := errors.Join(err, json.Unmarshal(content, &push)); err != nil {
				return nil, fmt.Errorf("read %s: %w", path, err)
			}
			pushes = append(pushes, push)
		}
	}
	slices.SortFunc(pushes, func(a, b Push) int { return custody.ComparePushIDs(a.ID, b.ID) })
	return pushes, nil
}

// AddPush durably stores push, and removes the oldest pushes of the same files to the same recipients.
func (s Store) AddPush(push Push, payload io.Reader) error {
	description, err := json.Marshal(push)
	if err := errors.Join(err, vfs.MkdirAllSynced(s.FS, filepath.Join(s.Directory, directoryName), 0o700)); err != nil {
		return err
	}
	err = vfs.FillFileAtomic(s.FS, s.getPath(push.ID, payloadSuffix), 0o600, func(file vfs.File) error {
		_, err := io.Copy(io.NewOffsetWriter(file, 0), payload)
		return err
	})
	if err != nil {
		return err
	}
	if err := vfs.WriteFileAtomic(s.FS, s.getPath(push.ID, descriptionSuffix), description, 0o600); err != nil {
		return err
	}
	versions, err := s.ListPushes()
	versions = slices.DeleteFunc(versions, func(other Push) bool {
		return other.Kind != bundle.KindFiles || !slices.Equal(other.Paths, push.Paths) || !slices.Equal(other.Selectors, push.Selectors)
	})
	for _, old := range versions[:max(len(versions)-keptVersionCount, 0)] {
		err = errors.Join(err, s.RemovePush(old.ID))
	}
	return err
}

// HasPush reports whether the store has a push.
func (s Store) HasPush(id manifest.FileID) bool {
	_, err := s.FS.Lstat(s.getPath(id, descriptionSuffix))
	return err == nil
}

// RemovePush removes a push, if the store has it.
func (s Store) RemovePush(id manifest.FileID) error {
	if err := vfs.RemoveIfExists(s.FS, s.getPath(id, descriptionSuffix)); err != nil {
		return err
	}
	return vfs.RemoveIfExists(s.FS, s.getPath(id, payloadSuffix))
}

// ReadPayload calls read with the archive of a push.
func (s Store) ReadPayload(id manifest.FileID, read func(io.Reader) error) error {
	file, err := s.FS.OpenFile(s.getPath(id, payloadSuffix), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(io.NewSectionReader(file, 0, math.MaxInt64))
}
