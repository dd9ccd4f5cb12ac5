package station_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/config"
)

func TestFileThatReturnsAfterASendTakesThePath(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 1000)
	r.settleFiles()
	r.deliverAll()
	original := r.readSource("day")
	r.requireNoError(r.station.Disk.Rename(watchedDirectory+"day", "/day"))
	r.station.Send("day", 2000, api.SendOptions{Priority: "normal"})
	r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].RemoveWhen = config.RemoveWhenDelivered })
	r.settleFiles()
	r.deliverAll()
	r.requireNoError(r.station.Disk.Rename("/day", watchedDirectory+"day"))
	r.settleFiles()
	r.deliverAll()
	r.expectAtBase(deliveredDirectory+"day", original)
}

func TestExpiredWatchedFileDoesNotRevertSentVersion(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 1000)
	r.settleFiles()
	r.expireFile(r.station.GetFile("day"))
	r.station.Send("day", 2000, api.SendOptions{Priority: "normal"})
	r.settleFiles()
	r.station.Restart()
	r.settleFiles()
	if files := r.station.QueryFiles(api.FileQuery{}); len(files) != 2 {
		t.Errorf("files = %+v, expected the expired and the sent version", files)
	}
}

func TestFileThatReturnsAfterItsDisplacementTakesThePath(t *testing.T) {
	r := newRoute(t)
	r.requireNoError(r.station.Disk.Mkdir(watchedDirectory+"run", 0o700))
	r.writeRandom("run/trace", 0, 1000)
	r.settleFiles()
	r.deliverAll()
	r.requireNoError(r.station.Disk.Rename(watchedDirectory+"run/trace", "/trace"))
	r.station.Send("run", 2000, api.SendOptions{Priority: "normal"})
	r.settleFiles()
	r.deliverAll()
	r.requireNoError(r.station.Disk.Rename("/trace", watchedDirectory+"run/trace"))
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("run/trace")
}
