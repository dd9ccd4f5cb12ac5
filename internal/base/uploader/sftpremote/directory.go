package sftpremote

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/pkg/sftp"

	"courier/internal/storage/concurrency"
)

const maxKnownDirectories = 100_000

func (r *Remote) forgetDirectories() {
	r.directoryMutex.Lock()
	defer r.directoryMutex.Unlock()
	r.directories = map[string]bool{".": true}
}

func (r *Remote) isKnownDirectory(name string) bool {
	r.directoryMutex.Lock()
	defer r.directoryMutex.Unlock()
	return r.directories[name]
}

// createDirectory durably creates a directory and its ancestors. It displaces a file that is in the way below u.Root.
func (u *upload) createDirectory(ctx context.Context, name string) error {
	if u.isKnownDirectory(name) {
		return nil
	}
	var created []string
	if err := u.createUnsynced(ctx, name, &created); err != nil {
		return err
	}
	if err := errors.Join(concurrency.RunEach(len(created), created, func(name string) error { return u.syncDirectory(ctx, path.Dir(name)) })...); err != nil {
		return err
	}
	u.directoryMutex.Lock()
	defer u.directoryMutex.Unlock()
	if len(u.directories) > maxKnownDirectories {
		u.directories = map[string]bool{".": true}
	}
	for _, name := range created {
		u.directories[name] = true
	}
	return nil
}

// createUnsynced appends to created the directories whose names may not be durable.
func (u *upload) createUnsynced(ctx context.Context, name string, created *[]string) error {
	if u.isKnownDirectory(name) {
		return nil
	} else if err := u.createUnsynced(ctx, path.Dir(name), created); err != nil {
		return err
	}
	*created = append(*created, name)
	_, err, _ := u.directoryCreations.Do(name, func() (any, error) {
		return nil, u.pool.use(ctx, 0, func(c *connection) error {
			mkdirErr := c.sftp.Mkdir(u.locate(name))
			if mkdirErr == nil {
				return nil
			}
			info, err := c.sftp.Stat(u.locate(name))
			if err == nil && info.IsDir() {
				return nil
			} else if err != nil || !strings.HasPrefix(name, u.Root+"/") {
				return describeError("create the directory", u.locate(name), mkdirErr)
			} else if err := u.displaceEntry(ctx, c.sftp, name, info); err != nil {
				return err
			}
			return describeError("create the directory", u.locate(name), c.sftp.Mkdir(u.locate(name)))
		})
	})
	return err
}

// prepareBackup durably creates the directory for the backup of the entry called name, and returns the backup's name.
func (u *upload) prepareBackup(ctx context.Context, name string, info fs.FileInfo) (string, error) {
	backupName := u.LocateBackup(name, fmt.Sprint(info.Size(), info.ModTime().Unix()))
	return backupName, u.createDirectory(ctx, path.Dir(backupName))
}

// displaceEntry moves a file or a directory to versions/. Its path leads through the directory of the session, which a later leader removes.
func (u *upload) displaceEntry(ctx context.Context, client *sftp.Client, name string, info fs.FileInfo) error {
	backupName, err := u.prepareBackup(ctx, name, info)
	if err := errors.Join(err, u.confirmReplacement()); err != nil {
		return err
	}
	if info.IsDir() {
		defer u.forgetDirectories()
	}
	if err := client.Rename(u.locate(u.sessionName+"/../../"+name), u.locate(backupName)); err != nil {
		return describeError("displace", u.locate(name), err)
	}
	return u.syncDirectory(ctx, path.Dir(backupName))
}

// syncDirectory makes the earlier changes of a directory's entries durable, if the server can.
func (r *Remote) syncDirectory(ctx context.Context, name string) error {
	syncErr, err := r.directorySyncs.call(ctx, r.locate(name))
	return describeError("sync", r.locate(name), errors.Join(syncErr, err))
}

func (r *Remote) runDirectorySyncs(ctx context.Context, paths []string) ([]error, error) {
	return concurrency.RunEach(len(paths), paths, func(path string) error {
		return r.pool.use(ctx, 0, func(c *connection) error {
			if !canSync(c.sftp) {
				return nil
			}
			directory, err := c.sftp.Open(path)
			if errors.Is(err, fs.ErrPermission) || errors.As(err, new(*sftp.StatusError)) { // Not every server opens a directory as a file.
				return nil
			} else if err != nil {
				return err
			}
			err = directory.Sync()
			go directory.Close() // Its answer is of no use.
			if status, isStatus := errors.AsType[*sftp.StatusError](err); isStatus && status.FxCode() != sftp.ErrSSHFxFailure {
				return nil // The server's file system has no fsync of a directory.
			}
			return err
		})
	}), nil
}

func canSync(client *sftp.Client) bool {
	version, exists := client.HasExtension("fsync@openssh.com")
	return exists && version == "1"
}
