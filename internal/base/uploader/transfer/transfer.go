// Package transfer is the contract between the uploader and a remote, and has what all remotes share: the
// verified parts of a file, their resumption, the limit of the bytes in flight, and the detection of a stalled connection.
package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"time"

	"courier/internal/format/manifest"
)

var (
	// ErrChanged reports a local file that does not have its recorded content.
	ErrChanged = errors.New("the file was changed after its delivery")
	// ErrSuperseded reports that the remote has a newer version under the name.
	ErrSuperseded = errors.New("the remote has a newer version")
	// ErrInvalidName reports a name that the remote cannot store.
	ErrInvalidName = errors.New("the remote refuses the name")
)

// A Remote stores files under slash-separated names. It is safe for concurrent use.
type Remote interface {
	// Prepare precedes the first upload and follows each failure. It fails unless the remote accepts a file.
	Prepare(ctx context.Context) error
	// Upload returns once the remote durably has the whole file under its name. It never exposes a part of it. It keeps
	// what it replaces, and replaces nothing that a later leader has written.
	Upload(ctx context.Context, file *File) error
	// Remove succeeds for an absent name too.
	Remove(ctx context.Context, name string) error
	// Abort frees an unfinished upload, if it can.
	Abort(ctx context.Context, name, uploadID string)
	Close()
}

// Environment is what a remote needs from the base.
type Environment struct {
	Dialer *Dialer
	// ConfirmLeadership fails unless no other member of the base group had become the leader when it was called.
	ConfirmLeadership func() error
	// FleetID separates the temporary files of fleets that share a remote.
	FleetID string
	// RestoredAt is when the base last noticed a restore, or zero. It tells a replaced base from its successor.
	RestoredAt time.Time
}

// A File is one attempt to upload one version.
type File struct {
	// Name is Root, a slash and the file's path. A remote displaces nothing above that path.
	Name, Root string
	ID         manifest.FileID
	Version    uint64
	ModTime    time.Time
	SizeBytes  int64
	// SHA256 is unknown for a growing file until all its parts have been read.
	SHA256   [sha256.Size]byte
	Content  io.ReaderAt
	IsUrgent bool
	// IsGrowing reports the start of a file, which replaces its predecessor without a backup.
	IsGrowing bool
	// MayConflict reports that the remote may have a file at an ancestor of Name, or files below Name.
	MayConflict bool
	// IsDelivered reports whether the base's history has a file.
	IsDelivered func(manifest.FileID) bool

	Window   *Window
	Progress *Progress
}

// LocateBackup returns where the remote entry called name goes when f displaces it. Each identity gives another directory.
func (f *File) LocateBackup(name, identity string) string {
	return fmt.Sprintf("versions/replaced-by-%s-%08x/%s", f.ID, crc32.ChecksumIEEE([]byte(name+"\x00"+identity)), path.Base(name))
}
