package daemon

import (
	"fmt"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/storage/vfs"
)

// DescribeMissingJournal returns the risk and its remedy if the output disk of the base in directory has no journal, or else "".
func DescribeMissingJournal(fileSystem vfs.FS, directory string, settings config.Config) string {
	mount := vfs.FindUnjournaledMount(fileSystem, base.BuildLayout(directory, settings).OutputDirectory)
	if mount == nil {
		return ""
	}
	return fmt.Sprintf("ext4 on %s has no journal, so a power cut can move delivered files to %s, from which a start of the base "+
		"restores them if it may read that directory; add a journal with 'tune2fs -j %[1]s' and mount the disk again", mount.DevicePath, mount.LostDirectory)
}
