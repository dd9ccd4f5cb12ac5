package ingest

import (
	"errors"
	"io/fs"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

var (
	// ErrChanged is wrapped by errors that report a file that was modified while it was copied.
	ErrChanged = errors.New("the file is still changing")
	// ErrTooLarge is wrapped by errors that report a file above Opener.MaxFileBytes.
	ErrTooLarge = errors.New("the file is too large")
)

// Request offers one file to the station.
type Request struct {
	// SourcePath is the file to copy. The station never modifies it.
	SourcePath string
	// Path is the name under which the base delivers it.
	Path          string
	Priority      manifest.Priority
	LossTolerance uint8
	// Again accepts and delivers the file even if the same version was accepted before.
	Again bool
	// ResendOf is [manifest.Secret.ResendOf].
	ResendOf manifest.FileID
	// FS, if not nil, is the file system of SourcePath.
	FS vfs.FS
	// Expected, if not nil, has the [vfs.Stamp] that the file must still have.
	Expected fs.FileInfo
	// IsGrowing allows changes during the copy. The station accepts the content that the file had at one instant.
	IsGrowing bool
	// IsIncrement is set by the store for an increment.
	IsIncrement bool
	// DataSet is [manifest.Secret.DataSet].
	DataSet string
	// IsUnfinished is [manifest.Secret.IsUnfinished].
	IsUnfinished bool
	// PredatesStore reports that an earlier store may have sent the file, and that it will stay where it is.
	// The result may then be an inquiry; see the store's File.IsInquiry.
	PredatesStore bool
	// MayCorrect reports a sent file whose path a watch may have accepted; see [manifest.Correction].
	MayCorrect bool
	// PrecedesRestore, if not nil, reports a version that the file must not be taken for, because the fleet
	// may know of its expiry or of a later version.
	PrecedesRestore func(manifest.FileID) bool
	// Progress, if not nil, receives the number of bytes read so far.
	Progress func(readBytes int64)
}
