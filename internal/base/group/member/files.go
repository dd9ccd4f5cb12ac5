package member

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"courier/internal/base/group"
	"courier/internal/base/group/logfile"
	"courier/internal/base/group/mirror"
	"courier/internal/format/wire"
	"courier/internal/identity"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// originFormat names a file whose own identity shows whether its directory is a copy.
const originFormat statefile.Format = "courier group origin 1"

// Files names the files of a member.
type Files struct {
	mirror.Layout
	NodeDirectory string
	// LogDirectory has the log. It is on the disk of the node's store, and is not replicated.
	LogDirectory string
	// HistoryPath is a replica of the base's history.
	HistoryPath string
}

func (f Files) getLogPath() string { return filepath.Join(f.LogDirectory, "raft.log") }

func (f Files) listOriginPaths() []string {
	return []string{filepath.Join(f.LogDirectory, "origin"), filepath.Join(f.Directory, "origin")}
}

// describeOrigin returns the body of the origin files: the member, and then the identities of its required content areas.
func (f Files) describeOrigin(fileSystem vfs.FS, key *identity.Member) (owner, body []byte, err error) {
	owner = wire.AppendUint64(wire.AppendBytes(nil, key.GroupID), key.ID)
	body = slices.Clone(owner)
	for _, area := range f.Areas {
		if area.IsContent && area.IsRequired && err == nil {
			body, err = statefile.AppendIdentity(body, fileSystem, area.Path)
		}
	}
	return owner, body, err
}

func (f Files) saveState(fileSystem vfs.FS, key *identity.Member, log group.Log) error {
	_, body, err := f.describeOrigin(fileSystem, key)
	if err := cmp.Or(err, vfs.MkdirAllSynced(fileSystem, f.LogDirectory, 0o700)); err != nil {
		return err
	}
	err = logfile.Create(fileSystem, f.getLogPath(), log)
	for _, path := range f.listOriginPaths() {
		if err == nil {
			err = originFormat.WriteOriginal(fileSystem, path, body)
		}
	}
	return err
}

// HasLog reports whether the store has been that of a member.
func (f Files) HasLog(fileSystem vfs.FS) bool {
	_, err := fileSystem.Stat(f.getLogPath())
	return err == nil
}

// ConvertMember returns the learner that certificate describes.
func ConvertMember(certificate identity.MemberCertificate) group.Member {
	return group.Member{ID: group.MemberID(certificate.ID), Name: certificate.Name, Address: certificate.Address}
}

// checkOrigin makes the member start again as one that has lost everything, if either of its disks is new, a copy, or
// older than the other. It deletes none of the base's files.
func (f Files) checkOrigin(fileSystem vfs.FS, key *identity.Member, logger *slog.Logger) error {
	for _, area := range f.Areas {
		if _, err := fileSystem.Stat(area.Path); err != nil && area.IsRequired {
			return err
		}
	}
	isIntact := true
	for _, path := range f.listOriginPaths() {
		_, isOriginal, err := originFormat.ReadOriginal(fileSystem, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statefile.ErrDamaged) && !vfs.IsUnreadable(err) {
			return err
		}
		isIntact = isIntact && isOriginal
	}
	if isIntact {
		file, log, err := logfile.Open(fileSystem, f.getLogPath())
		if err != nil {
			return err
		}
		index, err := mirror.ReadLoggedIndex(fileSystem, f.Layout)
		if err = errors.Join(err, file.Close()); err != nil || log.IsStale || log.GetEnd().Index >= index {
			return err
		}
	}
	logger.Info("this member has no state of its own, and will copy another's")
	owner, expectedBody, err := f.describeOrigin(fileSystem, key)
	if err != nil {
		return err
	}
	origin := mirror.TreeForeign
	if body, isOriginal, _ := originFormat.ReadOriginal(fileSystem, f.listOriginPaths()[1]); isOriginal && bytes.Equal(body, expectedBody) {
		origin = mirror.TreeOriginal
	} else if bytes.HasPrefix(body, owner) {
		origin = mirror.TreeCopied
	}
	if err := mirror.Reset(fileSystem, f.Layout, origin); err != nil {
		return err
	}
	return f.saveState(fileSystem, key, group.Log{State: group.State{IsStale: true}})
}

// Distrust makes a stopped member forget its log at its next start, and compare its files with another member's.
func (f Files) Distrust(fileSystem vfs.FS) error {
	if err := fileSystem.Remove(f.listOriginPaths()[0]); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fileSystem.SyncDirectory(f.LogDirectory)
}

type noPeers struct{}

func (noPeers) ListPeers() []mirror.Peer { return nil }

func (noPeers) Request(context.Context, group.MemberID, []byte) (io.ReadCloser, error) {
	return nil, errors.ErrUnsupported
}

// Replay gives the directories of a stopped member as much of its log as it has the content of. isComplete is false if
// the member was copying another's directories, so that its own may lack anything.
func (f Files) Replay(ctx context.Context, fileSystem vfs.FS, logger *slog.Logger) (isComplete bool, err error) {
	if _, err := fileSystem.Stat(f.Directory); errors.Is(err, fs.ErrNotExist) { // A backup has none.
		return false, nil
	}
	file, log, err := logfile.Open(fileSystem, f.getLogPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	m, err := mirror.Open(mirror.Options{FS: fileSystem, Layout: f.Layout, Peers: noPeers{}, Logger: logger, OnProgress: func() {}})
	if err != nil {
		return false, err
	}
	if m.GetProgress().DurableIndex >= log.Base.CommandIndex {
		err = m.Replay(ctx, log.ListCommands())
	}
	return !m.GetProgress().IsCopying, errors.Join(err, m.Close())
}
