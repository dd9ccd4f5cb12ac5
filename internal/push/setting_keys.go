package push

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// The keys of savedState.OriginByKey that are not those of courier.toml.
const (
	// unknownKeys stands for the keys that release 0.3.0 or earlier has set.
	unknownKeys = "*"
	// watchKeyPrefix precedes the directory of one watch. The key "watch" stands for "watch = []".
	watchKeyPrefix = "watch:"
)

// filterPatch returns a valid patch with only the keys and the watches that isKept, or nil if it keeps none.
func filterPatch(document []byte, isKept func(key string) bool) ([]byte, error) {
	var values map[string]any
	if err := toml.Unmarshal(document, &values); err != nil {
		return nil, err
	}
	kept := map[string]any{}
	for key, value := range values {
		key = strings.ToLower(key)
		items, _ := value.([]any)
		if table, isTable := value.(map[string]any); isTable {
			items = []any{table}
		}
		if len(items) == 0 || key != "watch" && key != "unwatch" {
			if isKept(key) {
				kept[key] = value
			}
			continue
		}
		for _, item := range items {
			if isKept(getWatchKey(item)) {
				keptItems, _ := kept[key].([]any)
				kept[key] = append(keptItems, item)
			}
		}
	}
	if len(kept) == 0 {
		return nil, nil
	}
	return toml.Marshal(kept)
}

// getWatchKey takes a [[watch]] table or an element of "unwatch".
func getWatchKey(item any) string {
	directory, _ := item.(string)
	table, _ := item.(map[string]any)
	for key, value := range table {
		if strings.EqualFold(key, "directory") {
			directory, _ = value.(string)
		}
	}
	return watchKeyPrefix + filepath.Clean(directory)
}

// noteUnknownKeys adds unknownKeys if OriginByKey lacks the newest settings.
func (s *savedState) noteUnknownKeys() {
	for _, source := range s.OriginByKey {
		if source.Sequence == s.ConfigSequence && source.Timestamp == s.ConfigTimestamp {
			return
		}
	}
	if s.ConfigSequence != 0 {
		s.OriginByKey = map[string]origin{unknownKeys: {Sequence: s.ConfigSequence, Timestamp: s.ConfigTimestamp}}
	}
}

// removeSupersededKeys returns document without the keys that a push after source has set, or a refusal if none is left.
func (s *savedState) removeSupersededKeys(document []byte, source origin) ([]byte, error) {
	state := *s
	state.noteUnknownKeys()
	endsNewerWatch := false
	filtered, err := filterPatch(document, func(key string) bool {
		for other, newer := range state.OriginByKey {
			switch {
			case !source.isOlderThan(newer.Timestamp, newer.Sequence):
			case other == key, other == unknownKeys, other == "watch" && strings.HasPrefix(key, watchKeyPrefix):
				return false
			case key == "watch" && strings.HasPrefix(other, watchKeyPrefix):
				endsNewerWatch = true
			}
		}
		return true
	})
	if err != nil || filtered == nil || endsNewerWatch {
		return nil, refusal{"newer settings are in effect", errors.Join(err, errors.New("a later push has set the same keys"))}
	}
	return filtered, nil
}

// markSettingsApplied records the keys of an accepted trial.
func (s *savedState) markSettingsApplied(accepted *trial) {
	s.noteUnknownKeys()
	for _, key := range accepted.Keys {
		s.OriginByKey[key] = accepted.origin
	}
	if !accepted.isOlderThan(s.ConfigTimestamp, s.ConfigSequence) {
		s.ConfigSequence, s.ConfigTimestamp = accepted.Sequence, accepted.Timestamp
	}
}
