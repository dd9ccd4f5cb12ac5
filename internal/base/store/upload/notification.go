package upload

import (
	"encoding/hex"
	"path"
	"strconv"
	"strings"

	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Notification announces a delivered file.
type Notification struct {
	*history.Entry
	// Destination is where the file is. The base does not change it during the notification.
	Destination string
	// IsCurrent reports that the file has its path, and is known to be the newest delivered version.
	IsCurrent bool
	// IsMissing reports that Destination did not exist just before the notification. Otherwise, a notification
	// that succeeds archives the file.
	IsMissing bool
	// The next three fields are set only for [Direct]. MayConflict reports that an earlier file had an ancestor of the path, or was below it.
	MayConflict bool
	IsDelivered func(manifest.FileID) bool
	// RecordRefusal durably notes that the remote refuses the file's path. It precedes the upload under another name.
	RecordRefusal func() error
}

// An environment and a remote's names cannot hold NUL.
func (n Notification) getSourcePath() string { return strings.ReplaceAll(n.Path, "\x00", "_") }

// GetUploadPath gives a file that is not current its unique name in the versions directory, so that it cannot replace a newer version.
func (n Notification) GetUploadPath() string {
	if n.IsCurrent {
		return n.getSourcePath()
	}
	name := path.Base(tree.Layout{}.GetVersionPath(n.Entry).Relative)
	if manifest.ValidatePath(n.Path) != nil {
		return name
	}
	return path.Join(path.Dir(n.Path), name)
}

// ListVariables returns the environment of the delivery hook.
func (n Notification) ListVariables() map[string]string {
	return map[string]string{
		"COURIER_FILE_ID":     n.ID.String(),
		"COURIER_STATION":     n.StationName,
		"COURIER_PATH":        n.GetUploadPath(),
		"COURIER_SOURCE_PATH": n.getSourcePath(),
		"COURIER_IS_CURRENT":  strconv.FormatBool(n.IsCurrent),
		"COURIER_IS_FINISHED": strconv.FormatBool(!n.IsUnfinished),
		"COURIER_IS_MISSING":  strconv.FormatBool(n.IsMissing),
		"COURIER_DESTINATION": n.Destination,
		"COURIER_SHA256":      hex.EncodeToString(n.SHA256[:]),
		"COURIER_SIZE_BYTES":  strconv.FormatInt(n.SizeBytes, 10),
	}
}
