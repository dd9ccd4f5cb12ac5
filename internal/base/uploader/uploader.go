// Package uploader is the built-in alternative to the delivery hook. It names each file as the rclone hook does, and tells
// an outage from the failure of one file. Package upload of the store decides which file is next, and records the results.
package uploader

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"

	"courier/internal/base/store/tree"
	"courier/internal/base/store/upload"
	"courier/internal/base/uploader/s3remote"
	"courier/internal/base/uploader/sftpremote"
	"courier/internal/base/uploader/transfer"
	"courier/internal/config"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// Options configures [New].
type Options struct {
	// Settings is valid, and has absolute paths.
	Settings config.Upload
	FS       vfs.FS
	// ProgressDirectory has one file for each unfinished upload of a large file. It is created on demand.
	ProgressDirectory string
	// Environment gets its dialer from [New].
	transfer.Environment
	Logger *slog.Logger
}

// An Uploader is safe for concurrent use, except for files whose paths overlap.
type Uploader struct {
	options Options
	remote  transfer.Remote
	dialer  *transfer.Dialer
	window  *transfer.Window

	preparations singleflight.Group
	mutex        sync.Mutex
	// preparationCount is that of the successful calls of [transfer.Remote.Prepare].
	preparationCount int
	isReady          bool
	running          map[*transfer.Progress]bool
	fileCount        int64
}

// New does no I/O.
func New(options Options) (*Uploader, error) {
	target, err := options.Settings.ParseURL()
	if err != nil {
		return nil, err
	}
	u := &Uploader{options: options, dialer: &transfer.Dialer{}, window: transfer.NewWindow(), running: map[*transfer.Progress]bool{}}
	environment := options.Environment
	environment.Dialer = u.dialer
	if target.Scheme == config.SchemeS3 {
		u.remote = s3remote.New(options.Settings, target, environment)
	} else {
		u.remote = sftpremote.New(options.Settings, target, environment)
	}
	return u, nil
}

// Totals is the work of an uploader since its start.
type Totals struct {
	FileCount, SentBytes int64
	// UnfinishedBytes is what the remote has of the files that are being uploaded.
	UnfinishedBytes int64
}

// GetTotals does no I/O.
func (u *Uploader) GetTotals() Totals {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	totals := Totals{FileCount: u.fileCount, SentBytes: u.window.CountSentBytes()}
	for progress := range u.running {
		totals.UnfinishedBytes += progress.CountSentBytes()
	}
	return totals
}

// GetWindowBytes returns how many bytes keep the link busy.
func (u *Uploader) GetWindowBytes() int64 { return u.window.GetLimit() }

// CheckRemote returns an error wrapping [upload.ErrUnavailable] during an outage that an upload has noticed.
func (u *Uploader) CheckRemote(ctx context.Context) error {
	_, err := u.prepareRemote(ctx)
	return err
}

// Close closes the connections.
func (u *Uploader) Close() { u.remote.Close() }

// UploadFile uploads a delivered file as [upload.Direct] requires. replacesGrowing also removes the upload of its start.
func (u *Uploader) UploadFile(ctx context.Context, file upload.Notification, replacesGrowing bool) error {
	currentRoot, lateRoot := "files/"+file.StationName, "versions/late/"+file.StationName
	late := file
	late.IsCurrent = false
	// Each name is for a file that cannot have the one before it.
	names := [][2]string{{currentRoot, file.GetUploadPath()}, {lateRoot, late.GetUploadPath()}, {lateRoot, path.Base(tree.Layout{}.GetVersionPath(file.Entry).Relative)}}
	if !file.IsCurrent {
		names = names[1:]
	}
	var err error
	for _, name := range names {
		err = u.uploadAs(ctx, file, name[0], name[1], false)
		if !errors.Is(err, transfer.ErrSuperseded) && !errors.Is(err, transfer.ErrInvalidName) {
			break
		} else if name[0] == currentRoot && errors.Is(err, transfer.ErrInvalidName) && file.RecordRefusal != nil {
			if err := file.RecordRefusal(); err != nil {
				return fmt.Errorf("record that the remote refuses the path: %w", err)
			}
		}
		u.options.Logger.Warn("file goes to versions/late on the remote", "file", file.ID, "path", file.Path, "reason", err)
	}
	if errors.Is(err, transfer.ErrChanged) {
		return upload.ErrNotIntact
	} else if err != nil {
		return err
	}
	if replacesGrowing {
		removeErr := u.remote.Remove(ctx, "growing/"+file.StationName+"/"+file.Path)
		if err := u.checkRemote(ctx, removeErr, u.countPreparations()); err != nil { // If the remote answers, it forbids deletions.
			return err
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.fileCount++
	return nil
}

// UploadGrowing uploads the start of a file that is still being written.
func (u *Uploader) UploadGrowing(ctx context.Context, file upload.Notification) error {
	return u.uploadAs(ctx, file, "growing/"+file.StationName, strings.ReplaceAll(file.Path, "\x00", "_"), true)
}

func (u *Uploader) uploadAs(ctx context.Context, file upload.Notification, root, name string, isGrowing bool) error {
	preparationCount, err := u.prepareRemote(ctx)
	if err != nil {
		return err
	}
	content, err := u.options.FS.OpenFile(file.Destination, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer content.Close()
	attempt := transfer.File{
		Name: root + "/" + name, Root: root, ID: file.ID, Version: file.Version, ModTime: file.ModTime, SizeBytes: file.SizeBytes, SHA256: file.SHA256,
		Content: content, IsUrgent: file.Priority == manifest.PriorityUrgent, IsGrowing: isGrowing, MayConflict: file.MayConflict, IsDelivered: file.IsDelivered, Window: u.window,
	}
	if err = u.runAttempt(ctx, attempt); isFinal(err) {
		return err
	} else if remoteErr := u.checkRemote(ctx, err, preparationCount); remoteErr != nil {
		return remoteErr
	}
	attempt.MayConflict = true // The history of a restored base may lack the file that is in the way.
	return u.runAttempt(ctx, attempt)
}

// isFinal reports a result that another attempt would repeat.
func isFinal(err error) bool {
	return err == nil || errors.Is(err, transfer.ErrChanged) || errors.Is(err, transfer.ErrSuperseded) || errors.Is(err, transfer.ErrInvalidName)
}

// runAttempt resumes the upload of a large file. It leaves no other unfinished upload on a remote that answers.
func (u *Uploader) runAttempt(ctx context.Context, file transfer.File) error {
	file.Progress = &transfer.Progress{}
	if file.IsLarge() {
		progressName := file.ID.String()
		if file.IsGrowing { // Each increment has another ID, and mostly the parts of the last.
			progressName = fmt.Sprintf("growing-%.16x", sha256.Sum256([]byte(file.Name)))
		}
		file.Progress = transfer.OpenProgress(u.options.FS, filepath.Join(u.options.ProgressDirectory, progressName))
	}
	abort := func() {
		if file.Progress.UploadID != "" {
			u.remote.Abort(ctx, file.Progress.Name, file.Progress.UploadID)
			file.Progress.Discard()
		}
	}
	if file.Progress.Name != file.Name {
		abort()
	}
	u.mutex.Lock()
	u.running[file.Progress] = true
	u.mutex.Unlock()
	err := u.remote.Upload(ctx, &file)
	if isFinal(err) || !file.IsLarge() {
		abort()
	}
	file.Progress.Close()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.running, file.Progress)
	return err
}

func (u *Uploader) countPreparations() int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.preparationCount
}

// checkRemote follows an operation with the result err, which began after preparationCount preparations. It
// returns an error wrapping [upload.ErrUnavailable] if that has failed and the remote accepts no other file either.
func (u *Uploader) checkRemote(ctx context.Context, err error, preparationCount int) error {
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	u.mutex.Lock()
	u.isReady = u.isReady && u.preparationCount != preparationCount // The failures of one outage share a preparation.
	u.mutex.Unlock()
	return u.CheckRemote(ctx)
}

// prepareRemote returns the number of preparations so far.
func (u *Uploader) prepareRemote(ctx context.Context) (preparationCount int, err error) {
	_, err, _ = u.preparations.Do("", func() (any, error) {
		u.mutex.Lock()
		isReady := u.isReady
		u.mutex.Unlock()
		if isReady {
			return nil, nil
		}
		err := u.remote.Prepare(ctx)
		if u.dialer.ExtendTimeout(err == nil); err != nil {
			return nil, fmt.Errorf("%w: %w", upload.ErrUnavailable, err)
		}
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.isReady, u.preparationCount = true, u.preparationCount+1
		return nil, nil
	})
	return u.countPreparations(), err
}
