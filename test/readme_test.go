package test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/cli/clitest"
)

func TestReadmeWalkthrough(t *testing.T) {
	generated := t.TempDir()
	clitest.WriteRandomFile(t, filepath.Join(generated, "2008/MN/VLC/LHN.D/MN.VLC..LHN.D.2008.304"), 5_000_000)
	clitest.WriteRandomFile(t, filepath.Join(generated, "camera 2/12:00.jpg"), 70_000)
	for name, source := range map[string]string{"generated files": generated, "seismic archive": "../../shared/data/seismic"} {
		t.Run(name, func(t *testing.T) {
			source, err := filepath.Abs(source)
			requireSuccess(t, err)
			if source, err = filepath.EvalSymlinks(source); err != nil {
				t.Skipf("the data set is absent: %v", err)
			}
			directory := t.TempDir()
			requireSuccess(t, os.Symlink(source, filepath.Join(directory, "recordings")))

			runScript(t, directory, readShellBlocks(t, "../README.md", "Set up three nodes by hand"))

			clitest.CompareTrees(t, filepath.Join(directory, "base/delivered/volcano/recordings"), source)
		})
	}
}

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return string(content)
}

// findSubmatches returns the first group of each match of pattern in text.
func findSubmatches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

// listShellBlocks returns the "sh" code blocks under a second-level heading of a Markdown file.
func listShellBlocks(t *testing.T, path, heading string) []string {
	t.Helper()
	_, section, _ := strings.Cut(readText(t, path), "## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := findSubmatches("(?s)```sh\n(.*?)```", section)
	if len(blocks) == 0 {
		t.Fatalf("%s has no sh block under %q", path, heading)
	}
	return blocks
}

// readShellBlocks joins the results of [listShellBlocks] into one script.
func readShellBlocks(t *testing.T, path, heading string) string {
	t.Helper()
	return strings.Join(listShellBlocks(t, path, heading), "")
}

// runScript runs script in directory, with its loopback ports replaced by free ones, and returns its output.
func runScript(t *testing.T, directory, script string) string {
	t.Helper()
	binary := clitest.GetBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), clitest.Timeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "sh", "-euxc", replacePorts(t, script))
	shell.Dir = directory
	shell.Env = append(shell.Environ(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.WaitDelay = time.Second
	output, err := shell.CombinedOutput()
	if err != nil {
		if shell.Process != nil {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // Ends the script's background daemons.
		}
		t.Fatalf("script failed: %v\n%s", err, output)
	}
	return string(output)
}

func replacePorts(t *testing.T, script string) string {
	t.Helper()
	var replacements []string
	for _, address := range regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(script, -1) {
		listener, err := net.Listen("tcp", clitest.NewListenAddress())
		requireSuccess(t, err)
		defer listener.Close() // Held until all are chosen, so that they differ.
		replacements = append(replacements, address, listener.Addr().String())
	}
	return strings.NewReplacer(replacements...).Replace(script)
}
