package scorecard

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"courier/internal/evaluation/scenario"
)

// cacheEntry is a run that finished with Score, or that was abandoned at MissedSeconds.
type cacheEntry struct {
	Score         *Score  `json:"score,omitempty"`
	MissedSeconds float64 `json:"missed_s,omitempty"`
}

// cache is a directory with one file for each run. The empty path stores nothing.
type cache string

// ensureEntry returns the entry stored for runName on the scenario with scenarioDigest, or else
// computes and stores it. A file that an interrupted write has left incomplete counts as absent.
func (c cache) ensureEntry(scenarioDigest, runName string, computeEntry func() (cacheEntry, error)) (cacheEntry, error) {
	if c == "" {
		return computeEntry()
	}
	path := filepath.Join(string(c), scenarioDigest, url.PathEscape(runName)+".json")
	var entry cacheEntry
	encoded, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return entry, err
	}
	if json.Unmarshal(encoded, &entry) == nil {
		return entry, nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return entry, err
	}
	if entry, err = computeEntry(); err != nil {
		return entry, err
	}
	if encoded, err = json.Marshal(entry); err != nil {
		return entry, fmt.Errorf("encode the result of %s: %w", runName, err)
	}
	if err := os.WriteFile(path, encoded, 0o644); err != nil {
		return entry, err
	}
	// JSON rounds latencies. They become the deadlines of later runs, and so part of those runs' names.
	var stored cacheEntry
	err = json.Unmarshal(encoded, &stored)
	return stored, err
}

func computeDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:8])
}

func computeScenarioDigest(s *scenario.Scenario) (string, error) {
	encoded, err := json.Marshal(s)
	return computeDigest(encoded), err
}

// IdentifyBuild returns a digest of the running executable.
func IdentifyBuild() (string, error) {
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	executable, err := os.ReadFile(path)
	return computeDigest(executable), err
}
