package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// findRcloneHook returns the absolute path of the hook, or skips the test.
func findRcloneHook(t *testing.T) string {
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip("rclone is not installed")
	}
	script, err := filepath.Abs("../packaging/uplink/rclone-hook.sh")
	requireSuccess(t, err)
	return script
}

func TestRcloneHookKeepsEveryVersion(t *testing.T) {
	script := findRcloneHook(t)
	type upload struct{ id, path string } // id is also the content
	for name, uploads := range map[string][]upload{
		"a hook runs three times":             {{"1", "a"}, {"2", "a"}, {"2", "a"}, {"2", "a"}},
		"a hook runs again after a later one": {{"1", "a"}, {"2", "a"}, {"3", "a"}, {"2", "a"}},
		"a file becomes a directory":          {{"1", "a/run [1]"}, {"2", "a/run [1]/b/sample"}},
		"a directory becomes a file":          {{"1", "run/b/sample"}, {"2", "run/run"}, {"3", "run"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remote, source := t.TempDir(), filepath.Join(t.TempDir(), "delivered")
			missingIDs := map[string]bool{}
			for _, next := range uploads {
				requireSuccess(t, os.WriteFile(source, []byte(next.id), 0o644))
				command := exec.Command(script, "move", remote)
				command.Dir = t.TempDir()
				command.Env = append(os.Environ(), "RCLONE_CONFIG="+os.DevNull, "COURIER_DESTINATION="+source, "COURIER_IS_CURRENT=true",
					"COURIER_STATION=north", "COURIER_PATH="+next.path, "COURIER_FILE_ID="+next.id)
				output, err := command.CombinedOutput()
				if content, _ := os.ReadFile(filepath.Join(remote, "files", "north", next.path)); err != nil || string(content) != next.id {
					t.Fatalf("after %+v, the remote file has %q, and the hook gave %v:\n%s", next, content, err, output)
				}
				missingIDs[next.id] = true
			}
			for path := range clitest.SummarizeTree(t, remote) {
				content, err := os.ReadFile(filepath.Join(remote, path))
				requireSuccess(t, err)
				delete(missingIDs, string(content))
			}
			if len(missingIDs) > 0 {
				t.Errorf("the remote lacks the versions %v, expected all", missingIDs)
			}
		})
	}
}

// The base archives a file if it existed before the hook and the hook succeeds.
func TestRcloneHookFailsForAFileThatVanishesAfterTheBaseHasSeenIt(t *testing.T) {
	for _, isMissing := range []bool{false, true} {
		command := exec.Command("../packaging/uplink/rclone-hook.sh", "move", t.TempDir())
		command.Env = []string{"COURIER_DESTINATION=" + filepath.Join(t.TempDir(), "absent"), fmt.Sprint("COURIER_IS_MISSING=", isMissing)}
		if err := command.Run(); (err == nil) != isMissing {
			t.Errorf("with COURIER_IS_MISSING=%t the hook gave %v, expected success to be %t", isMissing, err, isMissing)
		}
	}
}

func TestRcloneHookFailsOnlyIfAnOutagePreventsTheDeletionOfAGrowingCopy(t *testing.T) {
	t.Parallel()
	script, directory := findRcloneHook(t), t.TempDir()
	requireSuccess(t, os.Symlink("/bin/sh", filepath.Join(directory, "rclone"))) // Each subcommand is then a script.
	for _, expectedCode := range []int{0, 5} {
		for subcommand, exitCode := range map[string]int{"backend": 0, "copyto": 0, "moveto": 0, "deletefile": 1, "lsjson": expectedCode} {
			requireSuccess(t, os.WriteFile(filepath.Join(directory, subcommand), fmt.Append(nil, "exit ", exitCode), 0o644))
		}
		command := exec.Command(script, "copy", "remote")
		command.Dir = directory
		command.Env = []string{"PATH=" + directory + ":" + os.Getenv("PATH"), "COURIER_DESTINATION=copyto", "COURIER_IS_CURRENT=true",
			"COURIER_REPLACES_GROWING=true", "COURIER_STATION=north", "COURIER_PATH=day", "COURIER_FILE_ID=1"}
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode {
			t.Errorf("the hook exits with %d, expected %d: %s", command.ProcessState.ExitCode(), expectedCode, output)
		}
	}
}

func TestRcloneHookMovesEveryVersionAndEndsWithTheNewest(t *testing.T) {
	script := findRcloneHook(t)
	x, remote := newBaseTest(t), filepath.Join(t.TempDir(), "remote")
	x.requireSuccess(os.WriteFile(remote, nil, 0o644)) // uploads fail while the remote is a file
	x.base.Configure(func(c *config.Config) {
		c.DeliveryHook = []string{"env", "RCLONE_CONFIG=" + os.DevNull, script, "move", remote}
	})
	const path = "sds/-day [1] $(id).mseed"
	sendVersion := func(content string) api.File { // all versions have one size and one modification time
		source := filepath.Join(x.sourceDirectory, path)
		x.requireSuccess(os.MkdirAll(filepath.Dir(source), 0o755), os.WriteFile(source, []byte(content), 0o644),
			os.Chtimes(source, time.Time{}, time.Unix(1e9, 0)))
		return x.station.Send("--root", x.sourceDirectory, source)[0]
	}
	waitForUploads := func(expectedCount int) {
		clitest.WaitUntil(t, "the hook has moved every file", func() bool {
			movedCount := 0
			for _, file := range x.base.ListFiles("--state", "delivered") {
				if _, err := os.Stat(string(file.Destination)); os.IsNotExist(err) {
					movedCount++
				}
			}
			return movedCount == expectedCount
		})
	}

	late := sendVersion("one") // superseded before its hook succeeds
	replaced := sendVersion("two")
	x.station.Visit(x.base.Start())
	x.waitForWarning("delivery_hook_failed", true)
	x.requireSuccess(os.Remove(remote))
	waitForUploads(2)
	newest := sendVersion("new")
	x.station.Visit(x.base)
	waitForUploads(3)

	x.expectContent(remote+"/files/north/"+path, newest)
	hasContent := map[string]bool{}
	for _, file := range clitest.SummarizeTree(t, remote+"/versions") {
		hasContent[file.SHA256] = true
	}
	if !hasContent[late.SHA256] || !hasContent[replaced.SHA256] {
		t.Errorf("the remote's versions have the hashes %v, expected %s and %s", hasContent, late.SHA256, replaced.SHA256)
	}
}

func TestRcloneHookReplacesAGrowingCopyInOneAttempt(t *testing.T) {
	t.Parallel()
	script, remote, source := findRcloneHook(t), t.TempDir(), filepath.Join(t.TempDir(), "growing")
	for _, content := range []string{"one", "one two"} {
		requireSuccess(t, os.WriteFile(source, []byte(content), 0o644))
		command := exec.Command(script, "move", remote)
		command.Env = append(os.Environ(), "RCLONE_CONFIG="+os.DevNull, "RCLONE_RETRIES=1", "COURIER_DESTINATION="+source, "COURIER_IS_GROWING=true",
			"COURIER_STATION=north", "COURIER_PATH=day", "COURIER_SOURCE_PATH=day", "COURIER_FILE_ID=1")
		output, err := command.CombinedOutput()
		if uploaded, _ := os.ReadFile(filepath.Join(remote, "growing/north/day")); err != nil || string(uploaded) != content {
			t.Fatalf("the remote has %q, expected %q; the hook gave %v:\n%s", uploaded, content, err, output)
		}
	}
}

func TestRcloneHookCarriesAGrowingFileUntilItIsFinished(t *testing.T) {
	t.Parallel()
	script, watched, remote := findRcloneHook(t), t.TempDir(), filepath.Join(t.TempDir(), "remote")
	requireSuccess(t, os.WriteFile(remote, nil, 0o644)) // uploads fail while the remote is a file
	fleet := clitest.NewFleet(t)
	base := fleet.Base.Configure(func(c *config.Config) {
		c.DeliveryHook = []string{"env", "RCLONE_CONFIG=" + os.DevNull, script, "move", remote}
		c.GrowingUploadInterval.Duration = time.Second
	}).Start()
	station := fleet.AddNode("north", "station").Configure(func(c *config.Config) {
		c.Watches = []config.Watch{{Directory: watched, Prefix: "sds", SettleTime: &config.Duration{Duration: 3 * time.Second}}}
	}).Start()
	const name = "-day [1] $(id).log"
	source, err := os.Create(filepath.Join(watched, name))
	requireSuccess(t, err)
	ctx, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	go func() {
		defer source.Close()
		for line := 0; ctx.Err() == nil; line++ {
			fmt.Fprintln(source, line, strings.Repeat("sample ", 100))
			time.Sleep(10 * time.Millisecond)
		}
	}()
	clitest.WaitUntil(t, "the base warns of the failed upload", func() bool {
		station.Visit(base)
		return strings.Contains(base.MustRun("status"), "failed for the growing file")
	})
	requireSuccess(t, os.Remove(remote))

	growingCopy := filepath.Join(remote, "growing/north/sds", name)
	var uploaded []byte
	for range 2 {
		previousBytes := len(uploaded)
		clitest.WaitUntil(t, "the remote has more of the growing file", func() bool {
			station.Visit(base)
			uploaded, _ = os.ReadFile(growingCopy)
			return len(uploaded) > previousBytes
		})
		if content, err := os.ReadFile(source.Name()); err != nil || !bytes.HasPrefix(content, uploaded) {
			t.Fatalf("the remote's %d bytes are not the start of the source (error %v)", len(uploaded), err)
		}
	}

	stopWriter()
	base.Stop() // The next process has not uploaded the growing file itself.
	base.Configure(func(c *config.Config) { c.GrowingUploadInterval.Duration = time.Hour }).Start()
	clitest.WaitUntil(t, "the finished file has replaced the growing one", func() bool {
		station.Visit(base)
		_, finishedErr := os.Stat(filepath.Join(remote, "files/north/sds", name))
		_, err := os.Stat(growingCopy)
		return finishedErr == nil && os.IsNotExist(err)
	})
	clitest.CompareTrees(t, filepath.Join(remote, "files/north/sds"), watched)
}
