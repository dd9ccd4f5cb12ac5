package base_test

import (
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

// destroySpoolAndIndex accepts the file "a" and zeroes every record of it in the station's store before any contact.
func (x restoreFleet) destroySpoolAndIndex() (id string) {
	id = x.station.Send("a", 100, api.SendOptions{}).ID
	time.Sleep(3 * time.Second)
	x.station.RestartWith(func(*config.Config) {
		const directory = "/node/store/station/"
		spools, err := x.station.Disk.ReadDir(directory + "spool")
		x.requireSuccess(err)
		for _, path := range []string{directory + "index.log", directory + "spool/" + spools[0].Name()} {
			content, err := vfs.ReadFile(x.station.Disk, path)
			x.requireSuccess(err, vfs.WriteFileAtomic(x.station.Disk, path, make([]byte, len(content)), 0o600))
		}
	})
	time.Sleep(3 * time.Second)
	return id
}

func TestBaseNamesAFileWhoseSpoolAndIndexAreDestroyed(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		id := x.destroySpoolAndIndex()
		if files := x.station.QueryFiles(api.FileQuery{State: fleet.FileSourceLost}); len(files) != 1 || files[0].ID != id {
			x.Errorf("the station lists %+v as lost, expected file %s", files, id)
		}
		x.fast.Visit(x.station, x.base)
		if files := x.base.QueryFiles(api.FileQuery{State: fleet.FileSourceLost}); len(files) != 1 || files[0].ID != id || files[0].Path != "a" {
			x.Errorf("the base lists %+v as lost, expected file %s with its path", files, id)
		}
	})
}
