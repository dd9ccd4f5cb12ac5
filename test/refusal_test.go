package test

import (
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
)

func TestRefusedSendIsReportedUntilItsPathIsAccepted(t *testing.T) {
	t.Parallel()
	station := clitest.NewFleet(t).AddNode("station", "station", "--quota", "1MB").Start()
	_, id := sendRandomFile(t, station, "first")
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "second"), 600_000)
	requireExit(t, station.Run("send", source), 3, "refused")
	station.Stop()
	station.Start()
	if files := station.ListFiles("--state", "refused"); len(files) != 1 || station.GetStatus().RefusedFiles != 1 || !hasWarningCode(station, "files_refused") {
		t.Errorf("refused files %+v and status %+v, expected one file in both and a warning", files, station.GetStatus())
	}
	station.MustRun("expire", id)
	station.Send("--priority", "urgent", source)
	if count := station.GetStatus().RefusedFiles; count != 0 {
		t.Errorf("refused_files = %d after the acceptance, expected 0", count)
	}
	requireExit(t, station.Run("send", source), 0, "keeps priority urgent")
}
