package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"courier/internal/storage/vfs"
)

const fileHeader = `# Settings of this courier node. A commented-out key shows its default.
# After editing, run "courier config check" and restart the node.

`

// Write validates settings and durably replaces the configuration file in nodeDirectory.
func Write(nodeDirectory string, settings Config) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	return ReplaceFile(vfs.OS, filepath.Join(nodeDirectory, FileName), settings)
}

// ReplaceFile durably writes settings to path. The new file has no permission that the previous one lacks,
// because the arguments of a hook can hold a password.
func ReplaceFile(fileSystem vfs.FS, path string, settings Config) error {
	document, err := Format(settings)
	if err != nil {
		return err
	}
	mode := fs.FileMode(0o644)
	if info, err := fileSystem.Stat(path); err == nil {
		mode = info.Mode().Perm()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A temporary file that a crash has left would keep its own mode.
	if err := vfs.RemoveIfExists(fileSystem, path+vfs.TemporarySuffix); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(fileSystem, path, []byte(document), mode)
}

// Format returns settings as a commented TOML document. Top-level keys that
// have their default value are commented out, so they follow later releases.
func Format(settings Config) (string, error) {
	defaults, err := toml.Marshal(Default())
	if err != nil {
		return "", fmt.Errorf("encode default configuration: %w", err)
	}
	encoded, err := toml.Marshal(settings)
	if err != nil {
		return "", fmt.Errorf("encode configuration: %w", err)
	}
	defaultLines := slices.Collect(strings.Lines(string(defaults)))
	var document strings.Builder
	document.WriteString(fileHeader)
	isTopLevel := true
	for line := range strings.Lines(string(encoded)) {
		isTopLevel = isTopLevel && line[0] != '['
		switch {
		case !isTopLevel || line[0] == '#' || line[0] == '\n':
			document.WriteString(line)
		case slices.Contains(defaultLines, line):
			document.WriteString("#" + line + "\n")
		default:
			document.WriteString(line + "\n")
		}
	}
	return document.String(), nil
}
