package test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/daemon/version"
)

const laterRelease = "99.0.0"

// buildLaterRelease builds a release with the group's format 2, and with minFormat. Its reports have a new field.
func buildLaterRelease(t *testing.T, minFormat string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, edits := range map[string][]string{
		"../internal/daemon/version/version.go": {`Release = "` + version.Release + `"`, `Release = "` + laterRelease + `"`},
		"../internal/base/group/member/server.go": {
			"const formatVersion = 1", "const formatVersion = 2", "MinFormat: formatVersion", "MinFormat: " + minFormat, "type report struct {", "type report struct {\nNews int",
		},
	} {
		source, readErr := os.ReadFile(path)
		path, err := filepath.Abs(path)
		replacements[path] = filepath.Join(directory, filepath.Base(path))
		requireSuccess(t, errors.Join(readErr, err, os.WriteFile(replacements[path], []byte(strings.NewReplacer(edits...).Replace(string(source))), 0o600)))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "courier")
	requireSuccess(t, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600)))
	if output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", binary, "courier/cmd/courier").CombinedOutput(); err != nil {
		t.Fatalf("build a later release: %v\n%s", err, output)
	}
	return binary
}

func TestMembersAreUpgradedOneAtATime(t *testing.T) {
	g, binary := newBaseGroup(t), buildLaterRelease(t, "1")
	g.growGroup()
	for index, member := range g.members {
		g.sendFiles(20)
		member.Stop()
		member.StartBinary(binary, "--listen", g.addresses[member.Name])
		g.checkMembers(g.members...)
		if count := strings.Count(member.MustRun("group", "status"), laterRelease); count != index+1 {
			t.Errorf("the status lists %d members of release %s, expected %d", count, laterRelease, index+1)
		}
	}
}

func TestMemberWithoutACommonFormatIsRefusedUntilItsDowngrade(t *testing.T) {
	g, binary := newBaseGroup(t), buildLaterRelease(t, "2")
	leader := g.growGroup()
	later := g.listOthers(leader)[0]
	later.Stop()
	later.StartBinary(binary, "--listen", g.addresses[later.Name])
	clitest.WaitUntil(t, "the status names the formats", func() bool {
		return strings.Contains(leader.Run("status").Stdout, "needs the group's format 2, and this member has 1")
	})
	g.sendFiles(20)
	g.checkMembers(g.listOthers(later)...)
	later.Stop()
	g.startMember(later)
	g.checkMembers(g.members...)
}
