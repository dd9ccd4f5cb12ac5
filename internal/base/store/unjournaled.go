package store

import (
	"errors"
	"path/filepath"
	"strings"

	"courier/internal/storage/vfs"
)

// unjournaledFileName has the ID of the [vfs.UnjournaledMount] of the last start, and then the paths in its lost+found that the
// base has examined, all separated by NUL. See journal/ext4-without-a-journal.md.
const unjournaledFileName = "unjournaled-mount"

// An unjournaledDisk is an output disk whose names a power loss can tear.
type unjournaledDisk struct {
	*vfs.UnjournaledMount
	// isRemounted reports that the disk may have lost its power since the last start.
	isRemounted   bool
	examinedPaths []string
}

// findUnjournaledDisk returns nil for any other disk. It must precede the first write of the staging journal.
func (s *Store) findUnjournaledDisk() *unjournaledDisk {
	mount := vfs.FindUnjournaledMount(s.fs, s.layout.OutputDirectory)
	if mount == nil {
		return nil
	}
	if content, err := vfs.ReadFile(s.fs, filepath.Join(s.layout.IndexDirectory, unjournaledFileName)); err == nil {
		fields := strings.Split(string(content), "\x00")
		return &unjournaledDisk{mount, fields[0] != mount.ID, fields[1:]}
	}
	journal, err := s.fs.Stat(s.layout.GetJournalPath()) // Release 0.4.0 recorded no mount.
	return &unjournaledDisk{mount, err != nil || journal.ModTime().Before(mount.BootTime), nil}
}

// restoreLostFiles must follow repairTornRenames, because it records the mount. Its failures do not stop deliveries, and the next start tries again.
func (s *Store) restoreLostFiles(disk *unjournaledDisk) {
	examinedPaths, err := s.deliveries.RestoreLostFiles(disk.LostDirectory, disk.examinedPaths)
	content := strings.Join(append([]string{disk.ID}, examinedPaths...), "\x00")
	err = errors.Join(err, vfs.WriteFileAtomic(s.fs, filepath.Join(s.layout.IndexDirectory, unjournaledFileName), []byte(content), 0o600))
	if err != nil && disk.isRemounted {
		s.options.Logger.Warn("delivered files that a power cut may have moved to lost+found are not restored", "directory", disk.LostDirectory, "error", err)
	}
}
