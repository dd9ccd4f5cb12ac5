package staging

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// The kernel creates or renames one file of a directory at a time, so the members of bundles are spread over subdirectories.
// Recovery looks for a member where its ID places it, which makes both constants a part of the format.
const (
	shardCount = 8
	// shardRunLength consecutive members of a station share a shard.
	shardRunLength = 256
)

// A shard is a subdirectory of the staging directory. Its first member creates it.
type shard struct {
	path          string
	creationSlots concurrency.Semaphore
}

func newShards(stagingPath string) (shards []shard) {
	for index := range shardCount {
		shards = append(shards, shard{filepath.Join(stagingPath, fmt.Sprint("members-", index)), concurrency.NewSemaphore(1)})
	}
	return shards
}

// NewMemberPayload returns the content of a member of a bundle.
func (d *Directory) NewMemberPayload(id manifest.FileID) Payload {
	s := &d.shards[(uint32(id.Station)+id.Sequence/shardRunLength)%shardCount]
	return Payload{fs: d.fs, Path: s.path + string(filepath.Separator) + id.String() + DataSuffix, creationSlots: s.creationSlots, isMember: true}
}

// ListMembers returns the path of every file in the shards.
func (d *Directory) ListMembers() (paths []string, err error) {
	for _, s := range d.shards {
		entries, err := d.fs.ReadDir(s.path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			paths = append(paths, filepath.Join(s.path, entry.Name()))
		}
	}
	return paths, nil
}

// openPath creates the shard of a new member if necessary.
func (p *Payload) openPath(flag int, mode fs.FileMode) (vfs.File, error) {
	file, err := p.fs.OpenFile(p.Path, flag, mode)
	if !p.isMember || flag&os.O_CREATE == 0 || !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := p.fs.Mkdir(filepath.Dir(p.Path), 0o700); err != nil {
		return nil, err
	}
	return p.fs.OpenFile(p.Path, flag, mode)
}
