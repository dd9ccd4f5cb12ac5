package watch

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/config"
	"courier/internal/storage/statefile"
)

// removalDirectoriesFormat lists the directories in which a removal may have been interrupted, separated by NUL.
const removalDirectoriesFormat statefile.Format = "courier removal directories 1"

const removalDirectoriesName = "removal-directories"

// RecoverUnwatched reverses the interrupted removals in the directories that an earlier run watched and
// watchers do not. It tries a directory at every start until it has read all of it.
func RecoverUnwatched(ctx context.Context, watchers []*Watcher, removals *Removals, source *TimeoutFS, stateDirectory string, logger *slog.Logger) {
	statePath := filepath.Join(stateDirectory, removalDirectoriesName)
	body, err := removalDirectoriesFormat.Read(source.FS, statePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the list of directories with remove_when", "error", err)
	}
	saved := strings.FieldsFunc(string(body), func(character rune) bool { return character == 0 })
	saveDirectories := func(directories []string) {
		if slices.Equal(directories, saved) {
			return
		}
		saved = directories
		if err := removalDirectoriesFormat.Write(source.FS, statePath, []byte(strings.Join(directories, "\x00"))); err != nil {
			logger.Warn("cannot save the list of directories with remove_when", "error", err)
		}
	}

	var current []string
	for _, w := range watchers {
		if w.removesFiles() {
			current = append(current, w.options.Directory)
		}
	}
	unwatched := slices.DeleteFunc(slices.Clone(saved), func(directory string) bool { return slices.Contains(current, directory) })
	saveDirectories(slices.Concat(current, unwatched))
	for _, directory := range unwatched {
		w := &Watcher{source: source, overflow: overflowState{limits: defaultLimits}, options: Options{Watch: config.Watch{Directory: directory}, Removals: removals, Logger: logger}}
		if err := w.recoverTree(ctx, ""); err != nil {
			logger.Info("cannot finish the search for interrupted removals", "directory", directory, "error", err)
			current = append(current, directory)
		}
	}
	saveDirectories(current)
}

// recoverTree calls recoverAside for each entry below relativeDirectory that a removal has created.
func (w *Watcher) recoverTree(ctx context.Context, relativeDirectory string) (err error) {
	reader := w.newDirectoryReader(relativeDirectory)
	for entry := range reader.iterateEntries() {
		switch relativePath := path.Join(relativeDirectory, entry.Name()); {
		case ctx.Err() != nil:
			return ctx.Err()
		case isAsideName(entry.Name()):
			err = errors.Join(err, w.recoverAside(relativePath))
		case entry.IsDir():
			err = errors.Join(err, w.recoverTree(ctx, relativePath))
		}
	}
	return errors.Join(reader.err, err)
}
