package test

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

func listEvents(t *testing.T, base *clitest.Node, after string) []api.Event {
	t.Helper()
	return clitest.DecodeLines[api.Event](t, base.MustRun("events", "--json", "--after", after))
}

func summarizeEvents(events []api.Event) (lines []string) {
	for _, event := range events {
		lines = append(lines, event.Type+" "+event.Station+"/"+string(event.Path))
	}
	return lines
}

func TestEventFeedResumesAcrossAKillAndRefusesACursorAfterARestore(t *testing.T) {
	x := newArchivalTest(t, func(*config.Config) {})
	requireSuccess(t, os.Mkdir(x.remoteDirectory, 0o700))
	follower := exec.CommandContext(t.Context(), clitest.GetBinary(t), "events", "-d", x.base.Directory, "--json", "--follow")
	output, err := follower.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, follower.Start())
	decoder := json.NewDecoder(bufio.NewReader(output))
	expectEvent := func(expected string) (event api.Event) {
		t.Helper()
		requireSuccess(t, decoder.Decode(&event))
		if actual := summarizeEvents([]api.Event{event})[0]; actual != expected {
			t.Fatalf("the next event is %q, expected %q", actual, expected)
		}
		return event
	}

	x.sendText("first \xff\n", "1")
	x.runRoundTrip()
	if event := expectEvent("delivered station/first \xff\n"); readText(t, string(event.Destination)) != "1" || *event.SizeBytes != 1 {
		t.Errorf("event %+v does not describe the file", event)
	}
	beforeBackup := expectEvent("archived station/first \xff\n").Cursor
	backup := filepath.Join(t.TempDir(), "backup")
	x.base.MustRun("backup", backup)
	x.sendText("unwanted", "2")
	x.station.MustRun("expire", x.station.ListFiles("unwanted")[0].ID)
	x.runRoundTrip()
	afterBackup := expectEvent("expired station/unwanted").Cursor

	x.base.Kill()
	if err := follower.Wait(); follower.ProcessState.ExitCode() != 1 {
		t.Errorf("the follower of a killed base ended with %v, expected exit code 1", err)
	}
	x.base.Start()
	x.sendText("third", "3")
	x.runRoundTripsUntil("the file is archived", func() bool { return len(listEvents(t, x.base, afterBackup)) >= 2 })
	if actual, expected := summarizeEvents(listEvents(t, x.base, afterBackup)), []string{"delivered station/third", "archived station/third"}; !slices.Equal(actual, expected) {
		t.Errorf("after the restart the events are %q, expected %q", actual, expected)
	}
	if text := x.base.MustRun("events"); strings.Count(text, "\n") != 5 {
		t.Errorf("the text has no line for each of 5 events:\n%s", text)
	}
	requireExit(t, x.base.Run("events", "--after", "yesterday"), 2, "malformed cursor")
	requireExit(t, x.station.Run("events"), 1, "base")

	x.base.Destroy()
	requireSuccess(t, os.CopyFS(x.base.Directory, os.DirFS(backup)))
	x.base.MustRun("init", "store")
	x.truck.Visit(x.base.Start())
	requireExit(t, x.base.Run("events", "--after", afterBackup), 4, "restored")
	requireExit(t, x.base.Run("events", "--after", beforeBackup), 0, "")
}

func TestPythonConsumerStoresEachEventOnce(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	x := newArchivalTest(t, func(*config.Config) {})
	directory := t.TempDir()
	requireSuccess(t, os.Symlink(clitest.GetBinary(t), filepath.Join(directory, "courier")))
	runPython := func(arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), "python3", arguments...)
		command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
		output, err := command.Output()
		requireSuccess(t, err)
		return strings.TrimSpace(string(output))
	}
	database := filepath.Join(directory, "events.db")
	runSQL := func(statement string) string {
		return runPython("-c", "import sqlite3, sys; print(sqlite3.connect(sys.argv[1], isolation_level=None).execute(sys.argv[2]).fetchall())", database, statement)
	}
	consumeAndExpect := func(expected string) {
		t.Helper()
		runPython("../packaging/events/consumer.py", x.base.Directory, database)
		if rows := runSQL("SELECT type, path FROM events ORDER BY rowid"); rows != expected {
			t.Fatalf("the consumer has stored %s, expected %s", rows, expected)
		}
	}
	x.sendText("a\xff", "1")
	x.runRoundTrip()
	consumeAndExpect(`[('delivered', b'a\xff')]`)
	runSQL("DELETE FROM events") // Only the cursor now prevents a repeat.
	x.sendText("b", "2")
	x.runRoundTrip()
	consumeAndExpect(`[('delivered', b'b')]`)
	runSQL("UPDATE progress SET cursor = '2-0000000000000000'")
	consumeAndExpect(`[('delivered', b'b'), ('delivered', b'a\xff')]`)
}
