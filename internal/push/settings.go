package push

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"courier/internal/config"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

const (
	patchName = "pushed settings"
	// pathCheckTimeout limits how long a hung share blocks the contact that has brought settings.
	pathCheckTimeout = 20 * time.Second
)

func (f *StateFile) getConfigPath() string { return filepath.Join(f.directory, config.FileName) }

// patchConfig returns the settings in courier.toml, and those with patch applied.
func (f *StateFile) patchConfig(patch []byte) (current, patched config.Config, err error) {
	content, err := vfs.ReadFile(f.fileSystem, f.getConfigPath())
	if err != nil {
		return current, patched, err
	}
	if current, err = config.Parse(f.getConfigPath(), content); err != nil {
		return current, patched, err
	}
	if patched, err = current.ApplyPatch(patchName, patch); err != nil {
		return current, patched, newConfigRefusal(err)
	}
	return current, patched, nil
}

// saveConfig applies patch to courier.toml.
func (f *StateFile) saveConfig(patch []byte) error {
	_, settings, err := f.patchConfig(patch)
	if err != nil {
		return err
	}
	return config.ReplaceFile(f.fileSystem, f.getConfigPath(), settings)
}

func newConfigRefusal(err error) refusal {
	if invalid, ok := errors.AsType[*config.KeyError](err); ok {
		return refusal{fmt.Sprintf("the setting %s does not work on this node", invalid.Key), err}
	}
	return refusal{"this version of courier does not understand the settings", err}
}

// selectKeys sets t.Keys, after removing from t.Patch what newer pushes have set.
func (t *trial) selectKeys(saved *savedState) error {
	patch, err := config.ParsePatch(patchName, t.Patch)
	if err != nil {
		return newConfigRefusal(err)
	}
	t.Patch = patch.GetDocument()
	if t.isOlderThan(saved.ConfigTimestamp, saved.ConfigSequence) {
		if t.Patch, err = saved.removeSupersededKeys(t.Patch, t.origin); err != nil {
			return err
		}
	}
	_, _ = filterPatch(t.Patch, func(key string) bool { // After an error, the keys count as unknown.
		t.Keys = append(t.Keys, key)
		return false
	})
	return nil
}

func readSettings(push content) (*trial, error) {
	staged := &trial{origin: push.getOrigin()}
	return staged, push.readFiles(func(_ bundle.Entry, content io.Reader) (err error) {
		staged.Patch, err = io.ReadAll(io.LimitReader(content, config.MaxPatchBytes+1))
		return err
	})
}

// stageConfig checks pushed settings, and records them for the next start.
func (s *Service) stageConfig(push content) error {
	staged, err := readSettings(push)
	if err != nil {
		return err
	}
	if err := staged.selectKeys(s.state.get()); err != nil {
		return err
	}
	obsolete, err := s.splitObsoleteKeys(push, staged)
	if err == nil && staged.Patch != nil {
		isCatchingUp := s.findInitialPush(staged.origin) >= 0 || len(s.state.get().FallbackSettings) > 0 || s.predatesRestore(push.createdAt)
		err = s.checkSettings(staged, isCatchingUp)
	}
	if err != nil {
		return err
	}
	return s.state.update(func(state *savedState) {
		state.markProcessed(push.id)
		if obsolete != nil {
			state.FallbackSettings = append([]trial{*obsolete}, state.FallbackSettings...)
		}
		if staged.Patch != nil {
			state.Trial = staged
		}
	})
}

// checkSettings returns a refusal of settings that cannot work, and sets what their trial requires. If isCatchingUp, they
// may end a watch that the node has skipped or lost.
func (s *Service) checkSettings(staged *trial, isCatchingUp bool) error {
	current, patched, err := s.state.patchConfig(staged.Patch)
	if err != nil {
		return err
	}
	patch, err := config.ParsePatch(patchName, staged.Patch)
	if err == nil && !isCatchingUp {
		err = patch.CheckUnwatch(current)
	}
	if err != nil {
		return newConfigRefusal(err)
	}
	if !patched.HasSameNetwork(current) {
		s.requireContact(staged)
	}
	results := make(chan error, 1)
	go func() { results <- patched.CheckPaths(s.core.FS, s.core.Directory, s.core.Identity.Role) }()
	select {
	case err = <-results:
	case <-time.After(pathCheckTimeout):
		return refusal{"a watched directory or another path of the settings does not respond", fmt.Errorf("timeout after %s", pathCheckTimeout)}
	}
	if err != nil {
		return newConfigRefusal(err)
	}
	return nil
}
