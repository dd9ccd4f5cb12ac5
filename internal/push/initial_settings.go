package push

import (
	"errors"
	"slices"
	"strings"

	"courier/internal/push/bundle"
	"courier/internal/push/desired"
)

// findInitialPush returns the index of a push in s.initial, or -1. It requires applyMutex, like the other methods in this file.
func (s *Service) findInitialPush(source origin) int {
	return slices.IndexFunc(s.initial, func(push desired.Push) bool { return push.ID.String() == source.Push })
}

// listInitialKeys returns the keys of the settings in those of pushes that the node can read.
func (s *Service) listInitialKeys(pushes []desired.Push) (keys []string) {
	store := s.getInitialStore()
	for _, push := range pushes {
		announced, err := s.verifyAnnouncement(push)
		if err != nil {
			continue
		}
		opened, err := s.openPush(announced, store)
		if err != nil || opened.GetKind() != bundle.KindConfig && opened.GetKind() != bundle.KindWatches {
			continue
		}
		later, err := readSettings(content{readFiles: func(visit bundle.FileVisitor) error { return opened.ReadFiles(store.ReadPieces, visit) }})
		if err == nil && later.selectKeys(&savedState{}) == nil {
			keys = append(keys, later.Keys...)
		}
	}
	return keys
}

// splitObsoleteKeys removes from staged what a later push of the enrollment sets again, and returns that part, or nil.
// staged.Patch becomes nil if nothing remains.
func (s *Service) splitObsoleteKeys(staged *trial) (obsolete *trial, err error) {
	index := s.findInitialPush(staged.origin)
	if index < 0 {
		return nil, nil
	}
	laterKeys := s.listInitialKeys(s.initial[index+1:])
	isObsolete := func(key string) bool {
		return slices.Contains(laterKeys, key) || strings.HasPrefix(key, watchKeyPrefix) && slices.Contains(laterKeys, "watch")
	}
	if !slices.ContainsFunc(staged.Keys, isObsolete) {
		return nil, nil
	}
	obsolete = &trial{origin: staged.origin}
	if obsolete.Patch, err = filterPatch(staged.Patch, isObsolete); err != nil {
		return nil, newConfigRefusal(err)
	}
	staged.Keys = slices.DeleteFunc(staged.Keys, isObsolete)
	staged.Patch, err = filterPatch(staged.Patch, func(key string) bool { return !isObsolete(key) })
	return obsolete, err
}

// applyFallbackSettings tries each obsolete setting whose successors have all failed, newest first, until a trial begins.
func (s *Service) applyFallbackSettings() error {
	for saved := s.state.get(); len(saved.FallbackSettings) > 0 && !s.awaitsResult(saved); saved = s.state.get() {
		staged := saved.FallbackSettings[0]
		err := staged.selectKeys(saved)
		if err == nil {
			err = s.checkSettings(&staged, true)
		}
		if _, isRefused := errors.AsType[refusal](err); err != nil && !isRefused {
			return err
		}
		isUsable := err == nil
		err = s.state.update(func(state *savedState) {
			if state.FallbackSettings = state.FallbackSettings[1:]; isUsable {
				state.Trial = &staged
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
