package tree

import (
	"path/filepath"
	"strings"

	"courier/internal/format/manifest"
)

// ParseDestination reverses the location of a delivered file, also for a directory or a glob. pattern is a file ID or a
// path with a leading slash. Both results are empty for the output directory itself.
func (l Layout) ParseDestination(destination string) (stationName, pattern string, isValid bool) {
	destination = filepath.Clean(destination) + "/"
	for _, root := range []string{l.OutputDirectory, l.JoinWorkPath(GrowingDirectoryName)} {
		if relative, isInside := strings.CutPrefix(destination, filepath.Clean(root)+"/"); isInside {
			stationName, path, _ := strings.Cut(relative, "/")
			return stationName, strings.TrimSuffix("/"+path, "/"), true
		}
	}
	relative, isInside := strings.CutPrefix(destination, l.GetVersionsDirectory()+"/")
	stationName, name, _ := strings.Cut(relative, "/")
	const idFieldCount = 3
	fields := strings.Split(name, "-")
	id, err := manifest.ParseFileID(strings.Join(fields[:min(len(fields), idFieldCount)], "-"))
	return stationName, id.String(), isInside && err == nil
}
