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

// An edit replaces every occurrence of a text in a source file.
type edit struct{ original, replacement string }

func insertAfter(original, addition string) edit { return edit{original, original + addition} }

const seededGenerator = `
var bubbleSeed, bubbleRandState uint64

//go:linkname seedBubbleRand
func seedBubbleRand(seed uint64) {
	bubbleSeed, bubbleRandState = seed<<1|1, seed
	getg().m.p.ptr().schedtick = 1
}

//go:nosplit
func mixBits(value uint64) uint64 {
	hi, lo := math.Mul64(value, value^0xe7037ed1a0b428db)
	return hi ^ lo
}

//go:nosplit
//go:linkname bubbleRand
func bubbleRand() uint64 {
	if getg().bubble == nil {
		return rand()
	}
	bubbleRandState += 0xa0761d6478bd642f
	return mixBits(bubbleRandState)
}
`

// Addresses differ between runs, so pointers, interfaces and channels all get one hash. Otherwise a context would
// cancel its children in another order each time. Such a map can then have at most 896 entries.
const keyHasher = `
func hashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if kind := typ.Key.Kind(); kind == abi.Pointer || kind == abi.Interface || kind == abi.Chan {
		return seed
	}
	return typ.Hasher(key, seed)
}
`

// Every node verifies each record again at each start, which took an eighth of a trial.
const signatureCache = `
var (
	validMutex      sync.Mutex
	validSignatures = map[[3]string]bool{}
)

func Verify(publicKey PublicKey, message, sig []byte) bool {
	key := [3]string{string(publicKey), string(message), string(sig)}
	validMutex.Lock()
	defer validMutex.Unlock()
	if len(validSignatures) > 8192 {
		clear(validSignatures)
	}
	validSignatures[key] = validSignatures[key] || verifyUncached(publicKey, message, sig)
	return validSignatures[key]
}

func verifyUncached(`

var useKeyHasher = edit{"typ.Hasher(", "hashKey(typ, "}

// editsByFile has the changes to the standard library.
var editsByFile = map[string][]edit{
	"crypto/ed25519/ed25519.go": {insertAfter("\nimport (\n", "\t\"sync\"\n"), {"\nfunc Verify(", signatureCache}},
	// Hash keys, map seeds and map iteration depend only on the seed and the fake time. They consume no
	// state, because how many maps a library creates depends on what it has cached in earlier trials.
	"runtime/rand.go": {
		{"\tglobalRand.state.Init(*seed)\n", "\t*seed = [32]byte{1}\n\tglobalRand.state.Init(*seed)\n"},
		insertAfter("func rand() uint64 {\n",
			"\tif bubble := getg().bubble; bubble != nil {\n\t\treturn mixBits(bubbleSeed + uint64(bubble.now))\n\t}\n"),
		insertAfter("var readRandomFailed bool\n", seededGenerator),
	},
	"internal/runtime/maps/map.go": {useKeyHasher, {"\ntype Map struct {", keyHasher + "\ntype Map struct {"}},
	"internal/runtime/maps/table.go": {useKeyHasher, insertAfter("func (t *table) split(typ *abi.MapType, m *Map) {\n",
		"\tif t.localDepth > 20 {\n\t\tfatal(\"over 896 keys have one hash\")\n\t}\n")},
	"internal/runtime/maps/runtime.go":        {useKeyHasher},
	"internal/runtime/maps/runtime_fast32.go": {useKeyHasher},
	"internal/runtime/maps/runtime_fast64.go": {useKeyHasher},
	// The global generator, and the choice among ready select cases.
	"math/rand/v2/rand.go": {{"linkname runtime_rand runtime.rand", "linkname runtime_rand runtime.bubbleRand"}},
	"runtime/select.go":    {{"cheaprandn(uint32(norder + 1))", "bubbleRand() % uint64(norder+1)"}},
	// The order of timers that expire together. It is drawn when a timer is set, because a select adds
	// its timers to the heap in the order of their addresses.
	"runtime/time.go": {
		{"t.rand = cheaprand()", ""},
		insertAfter("\tt.period = period\n", "\tif t.isFake {\n\t\tt.rand = uint32(bubbleRand())\n\t}\n"),
	},
	"runtime/proc.go": {
		// No preemption by real time.
		insertAfter("func retake(now int64) uint32 {\n", "\tif bubbleSeed != 0 {\n\t\treturn 0\n\t}\n"),
		// A goroutine of the runtime, such as the scavenger, must not displace the bubble's next one.
		{"if !haveSysmon && next {", "if (!haveSysmon || gp.bubble == nil) && next {"},
	},
	// Fake time advances while a goroutine waits for a mutex, and mutex starvation ignores real time.
	"runtime/runtime2.go": {insertAfter("\twaitReasonSleep:                 true,\n",
		"\twaitReasonSyncMutexLock: true,\n\twaitReasonSyncRWMutexRLock: true,\n\twaitReasonSyncRWMutexLock: true,\n")},
	"runtime/sema.go": {insertAfter("func internal_sync_nanotime() int64 {\n",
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
		sourcePath := filepath.Join(strings.TrimSpace(string(root)), "src", name)
		replacements[sourcePath] = filepath.Join(outputDirectory, strings.ReplaceAll(name, "/", "_"))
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
		if !strings.Contains(source, e.original) {
			return fmt.Errorf("%s does not have %q", sourcePath, e.original)
		}
		source = strings.ReplaceAll(source, e.original, e.replacement)
	}
	return os.WriteFile(targetPath, []byte(source), 0o644)
}
