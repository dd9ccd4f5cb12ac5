package watch

import (
	"errors"
	"slices"

	"courier/internal/config"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// rule is a parsed [config.WatchRule], or an ignore pattern.
type rule struct {
	config.WatchRule
	filter   history.Filter
	priority manifest.Priority
}

func parseRules(settings []config.WatchRule) ([]rule, error) {
	rules := make([]rule, len(settings))
	for i, setting := range settings {
		var patternErr, priorityErr error
		rules[i].WatchRule = setting
		rules[i].filter.Pattern, patternErr = history.ParsePattern(setting.Pattern)
		if setting.Priority != "" {
			rules[i].priority, priorityErr = manifest.ParsePriority(setting.Priority)
		}
		if err := errors.Join(patternErr, priorityErr); err != nil {
			return nil, err
		}
	}
	return rules, nil
}

func (r *rule) matchesPath(relativePath string) bool {
	return r.filter.Matches(manifest.FileID{}, 0, relativePath)
}

// applyRules takes each setting from the first matching rule that has it.
func applyRules(rules []rule, relativePath string) (priority manifest.Priority, lossTolerance uint8) {
	for _, r := range slices.Backward(rules) {
		if !r.matchesPath(relativePath) {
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
