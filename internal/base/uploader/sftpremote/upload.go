package sftpremote

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"time"

	"github.com/pkg/sftp"
	"golang.org/x/sync/errgroup"

	"courier/internal/base/uploader/transfer"
)

// packetBytes is the size of a write that every server accepts.
const packetBytes = 32 << 10

type upload struct {
	*Remote
	*transfer.File
	partialPath string
}

// Upload implements [transfer.Remote].
func (r *Remote) Upload(ctx context.Context, file *transfer.File) error {
	u := &upload{Remote: r, File: file}
	if file.MayConflict { // Some servers fail the stat below a file.
		if err := u.createDirectory(ctx, path.Dir(file.Name)); err != nil {
			return err
		}
	}
	var occupant fs.FileInfo
	err := r.pool.use(ctx, 0, func(c *connection) (err error) {
		occupant, err = statEntry(c.sftp, r.locate(file.Name))
		return err
	})
	if err != nil {
		return err
	}
	isSame, err := u.isSameFile(ctx, occupant)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return u.createDirectory(ctx, path.Dir(file.Name)) })
	if isSame {
		err = u.VisitParts(ctx, func(transfer.Part) error { return nil })
	} else {
		err = u.writePartial(ctx)
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	if !isSame {
		if err := r.pool.use(ctx, 0, func(c *connection) error { return u.publish(ctx, c.sftp, occupant) }); err != nil {
			return err
		}
		file.Progress.Discard()
	}
	return r.syncDirectory(ctx, path.Dir(file.Name))
}

// getModTime returns what the protocol's 32 bits can hold.
func (u *upload) getModTime() time.Time {
	return time.Unix(min(max(u.ModTime.Unix(), 0), math.MaxUint32), 0)
}

// isSameFile recognizes an earlier attempt whose result was not recorded. A new version can have the size and the time of its predecessor.
func (u *upload) isSameFile(ctx context.Context, occupant fs.FileInfo) (bool, error) {
	if occupant == nil || u.IsGrowing || !occupant.Mode().IsRegular() || occupant.Size() != u.SizeBytes || !occupant.ModTime().Equal(u.getModTime()) {
		return false, nil
	}
	var digest string
	err := u.pool.use(ctx, u.SizeBytes, func(c *connection) error {
		linkName := u.sessionName + "/" + rand.Text() // No user's text reaches the server's shell.
		if u.hasChecksums.Load() && c.sftp.Symlink(u.locate(u.Name), u.locate(linkName)) == nil {
			var err error
			digest, err = u.computeChecksum(ctx, u.locate(linkName), u.IsLarge())
			return errors.Join(err, c.sftp.Remove(u.locate(linkName)))
		}
		file, err := c.sftp.Open(u.locate(u.Name))
		if errors.Is(err, fs.ErrPermission) { // It then counts as another version.
			return nil
		} else if err != nil {
			return err
		}
		hash := sha256.New()
		_, err = file.WriteTo(hash)
		digest = hex.EncodeToString(hash.Sum(nil))
		return errors.Join(err, file.Close())
	})
	return digest == hex.EncodeToString(u.SHA256[:]), describeError("compare", u.locate(u.Name), err)
}

// writePartial returns once the file at u.partialPath is complete, durable and verified.
func (u *upload) writePartial(ctx context.Context) error {
	if u.Progress.UploadID != "" {
		u.partialPath = u.locate(u.sessionName + "/" + path.Base(u.Progress.UploadID))
	} else if err := u.createPartial(ctx); err != nil {
		return err
	}
	_, err := u.SendParts(ctx, func(ctx context.Context, part transfer.Part) (string, error) {
		return "", u.pool.use(ctx, part.SizeBytes, func(c *connection) error {
			return u.changePartial(c.sftp, func(file *sftp.File) error { return u.writePart(c.sftp, file, part) })
		})
	})
	if err == nil && u.IsLarge() {
		err = u.pool.use(ctx, 0, func(c *connection) error {
			return u.changePartial(c.sftp, func(file *sftp.File) error {
				if u.IsGrowing { // An earlier attempt may have had a longer file.
					if err := file.Truncate(u.SizeBytes); err != nil {
						return err
					}
				}
				return u.setModTime(c.sftp)
			})
		})
	}
	if errors.Is(err, fs.ErrNotExist) { // Someone has cleared partial/.
		u.Progress.Discard()
	}
	if err != nil || !u.hasChecksums.Load() {
		return describeError("write", u.partialPath, err)
	}
	digest, err := u.computeChecksum(ctx, u.partialPath, u.IsLarge())
	if expected := hex.EncodeToString(u.SHA256[:]); err == nil && digest != expected {
		u.Abort(ctx, u.Name, u.Progress.UploadID)
		u.Progress.Discard()
		return fmt.Errorf("the server's copy has the SHA-256 %q, expected %s", digest, expected)
	}
	return err
}

// createPartial leaves the creation of a small file to its only part.
func (u *upload) createPartial(ctx context.Context) error {
	name := u.ID.String() + "-" + rand.Text()[:8]
	if u.IsLarge() {
		name = resumablePrefix + name
	}
	u.Progress.Begin(u.Name, name)
	if u.partialPath = u.locate(u.sessionName + "/" + name); !u.IsLarge() {
		return nil
	}
	return describeError("create", u.partialPath, u.pool.use(ctx, 0, func(c *connection) error {
		file, err := c.sftp.OpenFile(u.partialPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		if err != nil {
			return err
		}
		return errors.Join(file.Close(), u.syncDirectory(ctx, u.sessionName))
	}))
}

// changePartial opens the partial file, calls change, and syncs and closes the file.
func (u *upload) changePartial(client *sftp.Client, change func(*sftp.File) error) error {
	flags := os.O_WRONLY
	if !u.IsLarge() {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	file, err := client.OpenFile(u.partialPath, flags)
	if err != nil {
		return err
	}
	if err = change(file); err == nil && canSync(client) {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (u *upload) writePart(client *sftp.Client, file *sftp.File, part transfer.Part) error {
	if _, err := file.Seek(part.Offset, io.SeekStart); err != nil {
		return err
	}
	count, err := file.ReadFromWithConcurrency(u.OpenVerifiedPart(part), int(part.SizeBytes/packetBytes)+1)
	switch {
	case err != nil:
		return err
	case count != part.SizeBytes:
		return fmt.Errorf("wrote %d bytes of part %d, expected %d", count, part.Number, part.SizeBytes)
	case !u.IsLarge():
		return u.setModTime(client)
	}
	return nil
}

// setModTime accepts a refusal, since the time is not part of the content, and servers on object stores have none.
func (u *upload) setModTime(client *sftp.Client) error {
	err := client.Chtimes(u.partialPath, u.getModTime(), u.getModTime())
	if errors.Is(err, fs.ErrPermission) || errors.As(err, new(*sftp.StatusError)) {
		return nil
	}
	return err
}

// publish renames the partial file. Where the server can, the name is never absent.
func (u *upload) publish(ctx context.Context, client *sftp.Client, occupant fs.FileInfo) error {
	_, canReplace := client.HasExtension("posix-rename@openssh.com")
	if occupant != nil && canReplace && occupant.Mode().IsRegular() {
		if isKept, err := u.linkBackup(ctx, client, occupant); err != nil {
			return err
		} else if isKept {
			return describeError("replace", u.locate(u.Name), client.PosixRename(u.partialPath, u.locate(u.Name)))
		}
	}
	if occupant != nil && u.IsGrowing && !occupant.IsDir() {
		if err := u.Remove(ctx, u.Name); err != nil {
			return err
		}
	} else if occupant != nil {
		if err := u.displaceEntry(ctx, client, u.Name, occupant); err != nil {
			return err
		}
	}
	return describeError("rename to", u.locate(u.Name), client.Rename(u.partialPath, u.locate(u.Name)))
}

// linkBackup reports whether the occupant may now be replaced. That is false on a file system without hard links.
func (u *upload) linkBackup(ctx context.Context, client *sftp.Client, occupant fs.FileInfo) (isKept bool, err error) {
	if err := u.confirmReplacement(); err != nil || u.IsGrowing {
		return err == nil, err
	}
	backupName, err := u.prepareBackup(ctx, u.Name, occupant)
	if err != nil {
		return false, err
	}
	if client.Link(u.locate(u.Name), u.locate(backupName)) != nil {
		if earlier, err := statEntry(client, u.locate(backupName)); earlier == nil {
			return false, err
		}
	}
	return true, u.syncDirectory(ctx, path.Dir(backupName))
}
