// Package sftpremote uploads to a directory of an SFTP server.
//
// A file is written in partial/SESSION/ and renamed. Each process has its own SESSION, and removes those of the others
// before its first upload, so the rename of a deposed leader finds no file. A base that finds the session of one that was
// restored later replaces nothing, because SFTP stores no version with a file.
package sftpremote

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pkg/sftp"
	"golang.org/x/sync/singleflight"

	"courier/internal/base/uploader/transfer"
	"courier/internal/config"
	"courier/internal/storage/concurrency"
)

const (
	// resumablePrefix starts the names of the partial files that the next session takes over.
	resumablePrefix = "large-"
	// maxRequestCount bounds the requests of one batch or cleanup that are in flight.
	maxRequestCount = 128
)

// Remote implements [transfer.Remote].
type Remote struct {
	settings    config.Upload
	target      *url.URL
	environment transfer.Environment
	pool        pool
	sessionName string // relative to root

	// root is absolute. The first Prepare that succeeds sets it.
	root         string
	hasChecksums atomic.Bool
	successor    atomic.Pointer[string] // the session of a base that was restored later than this one
	abandoned    sync.Map               // the IDs of the uploads that an outage has kept from being aborted

	checksums, largeChecksums batcher[string]
	directorySyncs            batcher[error]
	directoryCreations        singleflight.Group
	directoryMutex            sync.Mutex
	directories               map[string]bool // the names that are known to be durable directories
}

// New does no I/O.
func New(settings config.Upload, target *url.URL, environment transfer.Environment) *Remote {
	r := &Remote{settings: settings, target: target, environment: environment}
	r.sessionName = fmt.Sprintf("partial/%s-%d-%s", environment.FleetID, r.getRestoredAt(), rand.Text()[:12])
	r.pool = pool{address: net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), "22")), dialer: environment.Dialer, logins: concurrency.NewSemaphore(maxLoginCount)}
	// With the SFTP channel, these stay below the 10 sessions that OpenSSH allows a connection.
	r.checksums = batcher[string]{run: r.runChecksums, maxPathCount: maxRequestCount, maxRunCount: 4}
	r.largeChecksums = batcher[string]{run: r.runChecksums, maxPathCount: 1, maxRunCount: 4}
	r.directorySyncs = batcher[error]{run: r.runDirectorySyncs, maxPathCount: maxRequestCount, maxRunCount: 4}
	return r
}

func (r *Remote) getRestoredAt() int64 { return max(r.environment.RestoredAt.Unix(), 0) }

func (r *Remote) locate(name string) string { return r.root + "/" + name }

// Prepare implements [transfer.Remote]. It reads the keys again.
func (r *Remote) Prepare(ctx context.Context) error {
	l, err := loadLogin(r.settings, r.target.User.Username(), r.pool.address)
	if err != nil {
		return err
	}
	r.pool.setLogin(l)
	r.forgetDirectories()
	probe := rand.Text()
	err = r.pool.use(ctx, 0, func(c *connection) error {
		if err := r.findRoot(c.sftp); err != nil {
			return err
		}
		if err := r.openSession(c.sftp); err != nil {
			return err
		}
		file, err := c.sftp.OpenFile(r.locate(r.sessionName+"/probe"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		if err != nil {
			return describeError("create", r.locate(r.sessionName+"/probe"), err)
		}
		_, err = file.Write([]byte(probe))
		return describeError("write", file.Name(), errors.Join(err, file.Close()))
	})
	if err != nil {
		return err
	}
	digest, err := r.computeChecksum(ctx, r.locate(r.sessionName+"/probe"), false)
	if err != nil && !errors.Is(err, errNoCommand) {
		return err
	}
	r.hasChecksums.Store(digest == fmt.Sprintf("%x", sha256.Sum256([]byte(probe))))
	uploadIDs := []string{"probe"}
	for uploadID := range r.abandoned.Range {
		r.abandoned.Delete(uploadID)
		uploadIDs = append(uploadIDs, uploadID.(string))
	}
	concurrency.RunEach(maxRequestCount, uploadIDs, func(uploadID string) error {
		r.Abort(ctx, "", uploadID)
		return nil
	})
	return nil
}

// findRoot does not create the directory, which would hide a typing error or an unmounted disk.
func (r *Remote) findRoot(client *sftp.Client) error {
	directory := cmp.Or(r.target.Path, "/~")
	if rest, isInHome := strings.CutPrefix(directory+"/", "/~/"); isInHome {
		directory = "./" + rest
	}
	if _, err := client.Stat(directory); err != nil {
		return describeError("find the directory", directory, err)
	}
	if r.root != "" {
		return nil
	}
	root, err := client.RealPath(directory)
	if err == nil {
		r.root = strings.TrimSuffix(root, "/") + "/."
	}
	return err
}

// openSession creates the directory of this session, and removes those of the earlier ones. It lists them before it
// confirms the leadership, so it cannot remove a later leader's.
func (r *Remote) openSession(client *sftp.Client) error {
	_ = client.Mkdir(r.locate("partial")) // The calls below fail if either is missing.
	mkdirErr := client.Mkdir(r.locate(r.sessionName))
	sessions, err := client.ReadDir(r.locate("partial"))
	if err != nil {
		return describeError("create", r.locate(r.sessionName), cmp.Or(mkdirErr, err))
	}
	if err := r.environment.ConfirmLeadership(); err != nil {
		return err
	}
	var successor *string
	for _, session := range sessions {
		name := "partial/" + session.Name()
		suffix, isOwnFleet := strings.CutPrefix(session.Name(), r.environment.FleetID+"-")
		restoredAtText, _, _ := strings.Cut(suffix, "-")
		restoredAt, err := strconv.ParseInt(restoredAtText, 10, 64)
		if !isOwnFleet || err != nil || !session.IsDir() || name == r.sessionName {
			continue
		} else if restoredAt > r.getRestoredAt() {
			successor = &name
		} else if err := r.removeSession(client, r.locate(name)); err != nil {
			return describeError("remove the earlier session", r.locate(name), err)
		}
	}
	r.successor.Store(successor)
	return nil
}

// confirmReplacement precedes each change of an existing name.
func (r *Remote) confirmReplacement() error {
	if successor := r.successor.Load(); successor != nil {
		return fmt.Errorf("a restored copy of this base uses the remote, and may have uploaded a newer version; if it is gone, remove %q",
			path.Clean(r.locate(*successor)))
	}
	return r.environment.ConfirmLeadership()
}

func (r *Remote) removeSession(client *sftp.Client, directory string) error {
	children, err := client.ReadDir(directory)
	if err != nil {
		return err
	}
	errs := concurrency.RunEach(maxRequestCount, children, func(child fs.FileInfo) error {
		if strings.HasPrefix(child.Name(), resumablePrefix) {
			return client.Rename(directory+"/"+child.Name(), r.locate(r.sessionName+"/"+child.Name()))
		}
		return client.Remove(directory + "/" + child.Name())
	})
	if err := client.RemoveDirectory(directory); err != nil {
		return cmp.Or(cmp.Or(errs...), err)
	}
	return nil
}

// Remove implements [transfer.Remote].
func (r *Remote) Remove(ctx context.Context, name string) error {
	return r.pool.use(ctx, 0, func(c *connection) error {
		if info, err := statEntry(c.sftp, r.locate(name)); info == nil || info.IsDir() {
			return err
		}
		return describeError("remove", r.locate(name), c.sftp.Remove(r.locate(name)))
	})
}

// Abort implements [transfer.Remote].
func (r *Remote) Abort(ctx context.Context, _, uploadID string) {
	if r.Remove(ctx, r.sessionName+"/"+path.Base(uploadID)) != nil {
		r.abandoned.Store(uploadID, nil)
	}
}

// Close implements [transfer.Remote].
func (r *Remote) Close() { r.pool.close() }

// statEntry returns nil for an absent path, and does not follow a final symbolic link.
func statEntry(client *sftp.Client, path string) (fs.FileInfo, error) {
	info, err := client.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return info, describeError("stat", path, err)
}

// describeError returns nil for nil. OpenSSH reports a name that is too long or invalid as a bad message.
func describeError(operation, remotePath string, err error) error {
	if status, isStatus := errors.AsType[*sftp.StatusError](err); isStatus && status.FxCode() == sftp.ErrSSHFxBadMessage {
		err = fmt.Errorf("%w: %w", transfer.ErrInvalidName, err)
	}
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %q: %w", operation, path.Clean(remotePath), err)
}
