// Command overlay writes a build overlay that makes the Go runtime deterministic inside a synctest bubble.
//
//	go run ./test/simulation/overlay DIRECTORY
//	go test -overlay DIRECTORY/overlay.json -tags seeded ./test/simulation
//
// The installed toolchain is not changed. The command fails if a Go release has changed an edited line.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// An edit replaces text that occurs exactly once in a source file.
type edit struct{ original, replacement string }

func insertAfter(original, addition string) edit { return edit{original, original + addition} }

const seededGenerator = `
var bubbleRandState uint64

//go:linkname seedBubbleRand
func seedBubbleRand(seed uint64) {
	bubbleRandState = seed
	getg().m.p.ptr().schedtick = 1
}

//go:nosplit
func bubbleRand() uint64 {
	bubbleRandState += 0xa0761d6478bd642f
	hi, lo := math.Mul64(bubbleRandState, bubbleRandState^0xe7037ed1a0b428db)
	return hi ^ lo
}
`

// editsByFile has the changes to package runtime.
var editsByFile = map[string][]edit{
	// Hash keys, map seeds, map iteration and math/rand/v2.
	"rand.go": {
		{"\tglobalRand.state.Init(*seed)\n", "\t*seed = [32]byte{1}\n\tglobalRand.state.Init(*seed)\n"},
		insertAfter("func rand() uint64 {\n", "\tif getg().bubble != nil {\n\t\treturn bubbleRand()\n\t}\n"),
		insertAfter("var readRandomFailed bool\n", seededGenerator),
	},
	// The choice among ready select cases, and among timers that expire together.
	"select.go": {{"cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"}},
	"time.go":   {{"t.rand = cheaprand()", "t.rand = uint32(rand())"}},
	"proc.go": {
		// No preemption by real time.
		insertAfter("func retake(now int64) uint32 {\n", "\tif bubbleRandState != 0 {\n\t\treturn 0\n\t}\n"),
		// A goroutine of the runtime, such as the scavenger, must not displace the bubble's next one.
		{"if !haveSysmon && next {", "if (!haveSysmon || gp.bubble == nil) && next {"},
	},
	// Fake time advances while a goroutine waits for a mutex, and mutex starvation ignores real time.
	"runtime2.go": {insertAfter("\twaitReasonSleep:                 true,\n",
		"\twaitReasonSyncMutexLock: true,\n\twaitReasonSyncRWMutexRLock: true,\n\twaitReasonSyncRWMutexLock: true,\n")},
	"sema.go": {insertAfter("func internal_sync_nanotime() int64 {\n",
		"\tif bubble := getg().bubble; bubble != nil {\n\t\treturn bubble.now\n\t}\n")},
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: overlay DIRECTORY")
	}
	if err := writeOverlay(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func writeOverlay(outputDirectory string) error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("locate GOROOT: %w", err)
	}
	replacements := map[string]string{}
	for name, edits := range editsByFile {
		sourcePath := filepath.Join(strings.TrimSpace(string(root)), "src", "runtime", name)
		replacements[sourcePath] = filepath.Join(outputDirectory, name)
		if err := writeEditedCopy(sourcePath, replacements[sourcePath], edits); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, "overlay.json"), overlay, 0o644)
}

func writeEditedCopy(sourcePath, targetPath string, edits []edit) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	source := string(content)
	for _, e := range edits {
		if count := strings.Count(source, e.original); count != 1 {
			return fmt.Errorf("%s has %q %d times, expected once", sourcePath, e.original, count)
		}
		source = strings.Replace(source, e.original, e.replacement, 1)
	}
	return os.WriteFile(targetPath, []byte(source), 0o644)
}
