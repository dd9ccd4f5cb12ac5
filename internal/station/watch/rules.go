package watch

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"courier/internal/config"
	"courier/internal/format/manifest"
)

// rule is a parsed [config.WatchRule], or an ignore pattern.
type rule struct {
	config.WatchRule
	config.WatchPattern
	priority manifest.Priority
	// ignoreReason is shared by the files that an ignore pattern matches.
	ignoreReason string
}

func parseRules(watch *config.Watch, settings []config.WatchRule) ([]rule, error) {
	rules := make([]rule, len(settings))
	for i, setting := range settings {
		var patternErr, priorityErr error
		rules[i].WatchRule, rules[i].ignoreReason = setting, fmt.Sprintf("matches the ignore pattern %q", setting.Pattern)
		rules[i].WatchPattern, patternErr = watch.ParsePattern(setting.Pattern)
		if setting.Priority != "" {
			rules[i].priority, priorityErr = manifest.ParsePriority(setting.Priority)
		}
		if err := errors.Join(patternErr, priorityErr); err != nil {
			return nil, err
		}
	}
	return rules, nil
}

// applyRules takes each setting from the first matching rule that has it.
func applyRules(rules []rule, relativePath string) (priority manifest.Priority, lossTolerance uint8) {
	for _, r := range slices.Backward(rules) {
		if !r.Matches(relativePath) {
			continue
		}
		if r.Priority != "" {
			priority = r.priority
		}
		if r.LossTolerance != nil {
			lossTolerance = uint8(*r.LossTolerance)
		}
	}
	return priority, lossTolerance
}

// IsUrgent reports whether the watch gives the file at sourcePath the priority urgent.
func (w *Watcher) IsUrgent(sourcePath string) bool {
	relativePath, err := filepath.Rel(w.options.Directory, sourcePath)
	if err != nil || !filepath.IsLocal(relativePath) {
		return false
	}
	priority, _ := applyRules(w.rules, relativePath)
	return priority == manifest.PriorityUrgent
}
