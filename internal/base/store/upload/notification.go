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

	// awaitsConfirmation reports an unconfirmed file that has its path, and so has no second link for its next run.
	awaitsConfirmation bool
}

// ListVariables returns the environment of the delivery hook. A file that is not current gets its unique
// name in the versions directory, so a hook that copies to COURIER_PATH cannot replace a newer version.
func (n Notification) ListVariables() map[string]string {
	sourcePath := strings.ReplaceAll(n.Path, "\x00", "_") // an environment cannot hold NUL
	uploadPath := sourcePath
	if !n.IsCurrent {
		uploadPath = path.Base(tree.Layout{}.GetVersionPath(n.Entry).Relative)
		if manifest.ValidatePath(n.Path) == nil {
			uploadPath = path.Join(path.Dir(n.Path), uploadPath)
		}
	}
	return map[string]string{
		"COURIER_FILE_ID":     n.ID.String(),
		"COURIER_STATION":     n.StationName,
		"COURIER_PATH":        uploadPath,
		"COURIER_SOURCE_PATH": sourcePath,
		"COURIER_IS_CURRENT":  strconv.FormatBool(n.IsCurrent),
		"COURIER_IS_FINISHED": strconv.FormatBool(!n.IsUnfinished),
		"COURIER_IS_MISSING":  strconv.FormatBool(n.IsMissing),
		"COURIER_DESTINATION": n.Destination,
		"COURIER_SHA256":      hex.EncodeToString(n.SHA256[:]),
		"COURIER_SIZE_BYTES":  strconv.FormatInt(n.SizeBytes, 10),
	}
}
