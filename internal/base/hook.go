package base

import (
	"encoding/hex"
	"strconv"
	"strings"

	"courier/internal/base/store"
	"courier/internal/storage/history"
)

func buildHookVariables(layout store.Layout, entry *history.Entry) map[string]string {
	return map[string]string{
		"COURIER_FILE_ID":     entry.ID.String(),
		"COURIER_STATION":     entry.StationName,
		"COURIER_PATH":        strings.ReplaceAll(entry.Path, "\x00", "_"), // an environment cannot hold NUL
		"COURIER_DESTINATION": layout.LocateFile(entry),
		"COURIER_SHA256":      hex.EncodeToString(entry.SHA256[:]),
		"COURIER_SIZE_BYTES":  strconv.FormatInt(entry.SizeBytes, 10),
	}
}
