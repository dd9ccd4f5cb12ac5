package test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
)

// A hookTest runs the rclone hook against a local remote, with a wrapper in front of rclone.
type hookTest struct {
	*testing.T
	script, directory, remote string
}

func newHookTest(t *testing.T) hookTest {
	t.Parallel()
	x := hookTest{T: t, script: findRcloneHook(t), directory: t.TempDir(), remote: t.TempDir()}
	x.setWrapper("")
	return x
}

// setWrapper makes each rclone command run the shell code prelude first. There $rclone is the real program, and
// $destination is the last argument.
func (x hookTest) setWrapper(prelude string) {
	program, err := exec.LookPath("rclone")
	requireSuccess(x.T, err)
	wrapper := fmt.Sprintf("#!/bin/sh\nrclone=%q\nfor destination; do :; done\n%s\nexec \"$rclone\" \"$@\"\n", program, prelude)
	// A program that this process has written can be busy in a concurrent fork, so a shell writes it.
	requireSuccess(x.T, exec.Command("sh", "-c", `printf %s "$1" >"$2" && chmod +x "$2"`, "sh", wrapper, x.directory+"/rclone").Run())
}

// runHook uploads content as the current version of path.
func (x hookTest) runHook(path, content string) error {
	source := filepath.Join(x.directory, "delivered")
	requireSuccess(x.T, os.WriteFile(source, []byte(content), 0o644))
	command := exec.Command(x.script, "move", x.remote)
	command.Dir = x.directory
	command.Env = append(os.Environ(), "PATH="+x.directory+":"+os.Getenv("PATH"), "TMPDIR="+x.directory, "RCLONE_CONFIG="+os.DevNull,
		"COURIER_DESTINATION="+source, "COURIER_IS_CURRENT=true", "COURIER_STATION=north", "COURIER_PATH="+path,
		fmt.Sprintf("COURIER_FILE_ID=%.4x", sha256.Sum256([]byte(content))), fmt.Sprintf("COURIER_SHA256=%x", sha256.Sum256([]byte(content))))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// expectContents compares the distinct contents of the remote's files outside partial/ with expected.
func (x hookTest) expectContents(expected ...string) {
	x.Helper()
	hasContent := map[string]bool{}
	for path := range clitest.SummarizeTree(x.T, x.remote) {
		if !strings.HasPrefix(path, "partial/") {
			content, err := os.ReadFile(filepath.Join(x.remote, path))
			requireSuccess(x.T, err)
			hasContent[string(content)] = true
		}
	}
	if contents := slices.Sorted(maps.Keys(hasContent)); !slices.Equal(contents, expected) {
		x.Errorf("the remote has the contents %q, expected %q", contents, expected)
	}
}

// truncateUpload is a prelude that lets an upload end after 3 bytes, as rclone 1.60 does in an outage.
const truncateUpload = `"$rclone" "$@" && printf cut >"$destination"`

func TestRcloneHookKeepsThePreviousVersionWhenRcloneRetries(t *testing.T) {
	x := newHookTest(t)
	requireSuccess(t, x.runHook("a", "version 1"))
	x.setWrapper(`case "$*" in copyto*"--retries 1"*) ;; copyto*) ` + truncateUpload + ` ;; esac`)
	requireSuccess(t, x.runHook("a", "version 2"))
	x.expectContents("version 1", "version 2")
}

func TestInterruptedRcloneHookLeavesNoTruncatedVersion(t *testing.T) {
	x := newHookTest(t)
	requireSuccess(t, x.runHook("a", "version 1"))
	x.setWrapper(`[ "$1" != copyto ] || { ` + truncateUpload + `; kill -s KILL $PPID; exit 1; }`)
	if x.runHook("a", "version 2") == nil {
		t.Fatal("the killed hook succeeded")
	}
	x.expectContents("version 1")
	x.setWrapper("")
	requireSuccess(t, x.runHook("a", "version 2"))
	x.expectContents("version 1", "version 2")
}

func TestRcloneHookUploadsToAnAppendOnlyRemote(t *testing.T) {
	const forbidChanges = `case $1 in moveto | deletefile) exit 1 ;; esac`
	x := newHookTest(t)
	x.setWrapper(forbidChanges)
	requireSuccess(t, x.runHook("a", "1"))
	x.setWrapper("")
	requireSuccess(t, x.runHook("b", "2"))
	x.setWrapper(forbidChanges)
	_ = x.runHook("c", "3") // This run finds that the permissions have changed.
	requireSuccess(t, x.runHook("c", "3"))
	x.expectContents("1", "2", "3")
}

func TestRcloneHookDoesNotUploadInPlaceAfterAnOutageDuringItsProbe(t *testing.T) {
	for _, subcommand := range []string{"copyto", "moveto", "deletefile"} {
		t.Run(subcommand, func(t *testing.T) {
			x := newHookTest(t)
			x.setWrapper(`[ "$1" != ` + subcommand + ` ] || [ -e has-failed ] || { touch has-failed; exit 1; }
case "$*" in copyto*--copy-links*) ` + truncateUpload + `; kill -s KILL $PPID; exit 1 ;; esac`)
			if x.runHook("a", "version 1") == nil {
				t.Fatal("the interrupted hook succeeded")
			}
			x.expectContents()
		})
	}
}

func TestRcloneHookPublishesNoReplacedFile(t *testing.T) {
	x := newHookTest(t)
	requireSuccess(t, x.runHook("a", "version 1"))
	x.setWrapper(`[ "$1" != copyto ] || printf thumbnail >delivered`)
	if x.runHook("a", "version 2") == nil {
		t.Error("the hook succeeded for a replaced file")
	}
	x.expectContents("version 1")
}

func TestRcloneHookMovesAConflictInABucketBeforeItPublishes(t *testing.T) {
	x := newHookTest(t)
	// A bucket would accept the move, so the hook must not rely on its failure.
	x.setWrapper(`[ "$1" != backend ] || exec echo '"BucketBased": true'
case "$*" in moveto*--backup-dir*) [ ! -d "$destination" ] && "$rclone" "$@" || touch conflict; exit 0 ;; esac`)
	for _, path := range []string{"a/1", "a", "a", "b", "b/day/1"} {
		requireSuccess(t, x.runHook(path, path))
		if _, err := os.Stat(x.directory + "/conflict"); err == nil {
			t.Fatalf("the hook published %q beside a conflicting entry", path)
		}
	}
	x.expectContents("a", "a/1", "b", "b/day/1")
}
