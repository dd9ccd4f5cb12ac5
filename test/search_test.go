package test

import (
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
)

func TestEverySpellingFindsAFile(t *testing.T) {
	t.Parallel()
	const path = "Z\u00fcrich/XX.S1..HHZ.D.2027.002"
	fleet, root := clitest.NewFleet(t), t.TempDir()
	base, station := fleet.Base.Start(), fleet.AddNode("north", "station").Start()
	for _, sizeBytes := range []int64{1000, 2000} {
		station.MustRun("send", "--root", root, clitest.WriteRandomFile(t, filepath.Join(root, path), sizeBytes))
		requireExit(t, station.Run("expire", "north/*"), 1, "no undelivered file matches")
		station.Visit(base)
	}
	destination := base.GetDeliveredPath("north", path)
	versions, err := filepath.Glob(base.Directory + "/versions/north/*")
	if err != nil || len(versions) != 1 {
		t.Fatalf("versions = %q, %v, expected one", versions, err)
	}
	for _, text := range []string{destination, filepath.Dir(destination), versions[0], "north/" + path, "HHZ*002", "Zu\u0308rich"} {
		for view, output := range map[string]string{
			"files": base.MustRun("files", text), "files --json": base.MustRun("files", "--json", text),
			"the page": fetchPage(t, base, "files?q="+url.QueryEscape(text)),
		} {
			if !strings.Contains(output, "superseded") {
				t.Errorf("%s finds nothing for %q", view, text)
			}
		}
	}
	checkContains(t, base.Run("verify", destination).Stderr+base.Run("verify", destination).Stdout, "2 intact")
	checkContains(t, base.MustRun("files", "2027.00"), path)
	if output := base.MustRun("files", "--json", "2027.00"); output != "" {
		t.Errorf("files --json lists %s for part of a name, expected nothing", output)
	}
}

func TestEnrolledRelayIsListedBeforeItsFirstContact(t *testing.T) {
	t.Parallel()
	fleet := clitest.NewFleet(t)
	base := fleet.Base.Start()
	expectState := func(name, state string) {
		t.Helper()
		if output := base.MustRun("status", "--fleet"); !regexp.MustCompile(name + " +relay +" + state).MatchString(output) {
			t.Errorf("status --fleet does not list %s as %s:\n%s", name, state, output)
		}
	}
	truck := fleet.AddNode("truck", "relay")
	expectState("truck", "never-seen")
	truck.Start().Visit(base)
	expectState("truck", "active")

	// A base on another machine learns of a relay from any node that was enrolled with it or later.
	requireSuccess(t, os.Remove(filepath.Join(fleet.Directory, "base-directory")))
	fleet.AddNode("broken", "relay")
	fleet.AddNode("drone", "relay").Start().Visit(base)
	expectState("broken", "never-seen")
	checkContains(t, fetchPage(t, base, "metrics"), `node="broken",role="relay",state="never-seen"`)
}
