package push

import (
	"errors"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
)

// maxSettingsPushBytes exceeds the size of every push of settings, with the overhead of its archive.
const maxSettingsPushBytes = 2 * config.MaxPatchBytes

// findInitialPush returns the index of a push in s.initial, or -1. It requires applyMutex, like the other methods in this file.
func (s *Service) findInitialPush(source origin) int {
	return slices.IndexFunc(s.initial, func(push desired.Push) bool { return push.ID.String() == source.Push })
}

// listQueuedPushes returns the complete pushes from contacts that the node has yet to process.
func (s *Service) listQueuedPushes() (queued []*custody.Push) {
	s.core.Node.WithState(func(state *node.State) {
		queued = slices.DeleteFunc(s.listUnprocessed(state.Ledger), func(push *custody.Push) bool { return !s.isComplete(push) })
	})
	return queued
}

// predatesRestore reports whether the node was restored after a push was created. The lost store may then have applied
// the push although it is still pending, and may have applied earlier ones whose replay has yet to begin.
func (s *Service) predatesRestore(createdAt fleet.Time) bool {
	return s.core.Node.WasRestored() && createdAt <= fleet.ConvertTime(s.core.Node.Lineage.GetRestoredAt())
}

// listLaterSettings returns the valid settings that follow push, if that is from the enrollment, is replayed or predates a restore.
func (s *Service) listLaterSettings(push content) (later []*trial, err error) {
	id, isReplayed := push.id, false
	s.core.Node.WithState(func(state *node.State) { isReplayed = state.Ledger.GetSettledPushes().Contains(id) })
	if !isReplayed && !s.predatesRestore(push.createdAt) && s.findInitialPush(origin{Push: id.String()}) < 0 {
		return nil, nil
	}
	addSettings := func(push *custody.Push, source pieceSource) {
		if custody.ComparePushIDs(push.ID, id) <= 0 || push.SizeBytes > maxSettingsPushBytes {
			return
		}
		settings, openErr := s.openSettings(push, source)
		if _, isRefused := errors.AsType[refusal](openErr); !isRefused && !errors.Is(openErr, bundle.ErrInvalid) {
			err = errors.Join(err, openErr)
		}
		if settings != nil && openErr == nil {
			later = append(later, settings)
		}
	}
	for _, push := range s.initial {
		if announced, err := s.verifyAnnouncement(push); err == nil {
			addSettings(announced, s.getInitialStore())
		}
	}
	for _, push := range s.listQueuedPushes() {
		addSettings(push, s)
	}
	return later, err
}

// openSettings returns the settings in push with all their keys, or nil for another kind of push.
func (s *Service) openSettings(push *custody.Push, source pieceSource) (*trial, error) {
	opened, err := s.openPush(push, source)
	if err != nil || opened.GetKind() != bundle.KindConfig && opened.GetKind() != bundle.KindWatches {
		return nil, err
	}
	settings, err := readSettings(content{readFiles: func(visit bundle.FileVisitor) error { return opened.ReadFiles(source.ReadPieces, visit) }})
	if err != nil {
		return nil, err
	}
	return settings, settings.selectKeys(&savedState{})
}

// predictWatches returns the watches after patch and later, if the node accepts all that are valid.
func predictWatches(settings config.Config, patch []byte, later []*trial) []config.Watch {
	for _, next := range append([]*trial{{Patch: patch}}, later...) {
		if patched, err := settings.ApplyPatch(patchName, next.Patch); err == nil {
			settings = patched
		}
	}
	return settings.Watches
}

func isSameWatch(a, b config.Watch) bool { return reflect.DeepEqual(a, b) }

// disableObsoleteRemoval returns patch, a result of filterPatch, with no removal of sources by a watch that final lacks.
func disableObsoleteRemoval(patch []byte, final []config.Watch) ([]byte, error) {
	var values map[string]any
	if err := toml.Unmarshal(patch, &values); err != nil || patch == nil {
		return nil, err
	}
	items, _ := values["watch"].([]any)
	for _, item := range items {
		document, err := toml.Marshal(map[string]any{"watch": []any{item}})
		if err != nil {
			return nil, err
		}
		parsed := predictWatches(config.Default(), document, nil)
		if !slices.ContainsFunc(final, func(watch config.Watch) bool { return len(parsed) == 1 && isSameWatch(watch, parsed[0]) }) {
			table, _ := item.(map[string]any)
			maps.DeleteFunc(table, func(key string, _ any) bool { return strings.HasPrefix(strings.ToLower(key), "remove_") })
		}
	}
	return toml.Marshal(values)
}

// listFallbackKeys returns the keys of staged that the node tries only after the later settings.
func (s *Service) listFallbackKeys(current config.Config, staged *trial, later []*trial) []string {
	isSetLater := func(key string) bool {
		return slices.ContainsFunc(later, func(next *trial) bool { return slices.Contains(next.Keys, key) })
	}
	skippedKeys := slices.Clone(staged.Keys)
	for _, earlier := range s.state.get().FallbackSettings {
		skippedKeys = append(skippedKeys, earlier.Keys...)
	}
	skippedKeys = slices.DeleteFunc(skippedKeys, func(key string) bool { return !isSetLater(key) })
	lacksAddress := slices.Contains(skippedKeys, "peers") || slices.Contains(skippedKeys, "link") || slices.Contains(skippedKeys, "listen")
	lacksWatch := slices.ContainsFunc(skippedKeys, func(key string) bool { return strings.HasPrefix(key, watchKeyPrefix) })
	final := predictWatches(current, staged.Patch, later)
	isFallback := func(key string) bool {
		switch key {
		case "inbox_hook", "watch": // The files that follow need that hook, and "watch = []" starts nothing.
			return false
		case "listen": // Its trial needs a contact, and thus the newest addresses.
			return isSetLater(key) || lacksAddress
		case "discovery", "contact_timeout", "contact_hook": // So does theirs, and it must not delay the newest watches.
			return isSetLater(key) || lacksAddress || lacksWatch
		}
		if !strings.HasPrefix(key, watchKeyPrefix) {
			return isSetLater(key)
		}
		// A watch in current is older still, and a later table may replace only one of the watches of a directory.
		isWatched := slices.ContainsFunc(current.Watches, func(watch config.Watch) bool { return watchKeyPrefix+filepath.Clean(watch.Directory) == key })
		remainder, err := filterPatch(staged.Patch, func(other string) bool { return other != key })
		return err == nil && !isWatched && (isSetLater(key) || isSetLater("watch")) &&
			slices.EqualFunc(predictWatches(current, remainder, later), final, isSameWatch)
	}
	return slices.DeleteFunc(slices.Clone(staged.Keys), func(key string) bool { return !isFallback(key) })
}

// splitObsoleteKeys keeps a new or restored node from running with the obsolete part of staged, the settings of push.
// It removes that part from staged and returns it, or nil. staged.Patch becomes nil if nothing remains.
func (s *Service) splitObsoleteKeys(push content, staged *trial) (obsolete *trial, err error) {
	later, err := s.listLaterSettings(push)
	if err != nil || len(later) == 0 {
		return nil, err
	}
	current, _, err := s.state.patchConfig(staged.Patch)
	if err != nil {
		return nil, err
	}
	patch, final := staged.Patch, predictWatches(current, staged.Patch, later)
	fallback := &trial{origin: staged.origin, Keys: s.listFallbackKeys(current, staged, later)}
	staged.Keys = slices.DeleteFunc(staged.Keys, func(key string) bool { return slices.Contains(fallback.Keys, key) })
	for _, part := range []*trial{staged, fallback} {
		if part.Patch, err = filterPatch(patch, func(key string) bool { return slices.Contains(part.Keys, key) }); err == nil {
			part.Patch, err = disableObsoleteRemoval(part.Patch, final)
		}
		if err != nil {
			return nil, newConfigRefusal(err)
		}
	}
	if fallback.Patch != nil {
		obsolete = fallback
	}
	return obsolete, nil
}

// applyFallbackSettings tries each skipped setting that no successor has replaced, newest first, until a trial begins.
func (s *Service) applyFallbackSettings() error {
	for saved := s.state.get(); len(saved.FallbackSettings) > 0 && !s.awaitsResult(saved) && len(s.listQueuedPushes()) == 0; saved = s.state.get() {
		staged := &trial{origin: saved.FallbackSettings[0].origin, Patch: saved.FallbackSettings[0].Patch}
		isNeeded := saved.FailureByPush[staged.Push] == "" && staged.selectKeys(saved) == nil
		var err error
		if isNeeded {
			err = s.checkSettings(staged, true)
		}
		refused, isRefused := errors.AsType[refusal](err)
		if isRefused {
			s.core.Logger.Error("push refused", "push", staged.Push, "error", refused)
		} else if err != nil {
			return err
		}
		err = s.state.update(func(state *savedState) {
			if state.FallbackSettings = state.FallbackSettings[1:]; isRefused {
				state.markFailed(staged.origin, refused.reason)
			} else if isNeeded {
				state.Trial = staged
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
