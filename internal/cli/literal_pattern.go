package cli

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"courier/internal/api"
)

var globCharacterPattern = regexp.MustCompile(`[*?\[\]{}\\]`)

// validatePatternName rejects a pattern such as "$UNSET/", which would select every file.
func validatePatternName(pattern api.Path) error {
	if pattern != "" && strings.Trim(strings.TrimPrefix(string(pattern), "./"), "/") == "" {
		return newUsageError("PATTERN %q has no name; '*' selects all files", string(pattern))
	}
	return nil
}

// preferLiteralPattern is for the commands that delete or repeat files. If pattern is the exact name or path of a known
// file or directory, it returns a pattern that matches only that, although the name also reads as a glob.
func preferLiteralPattern(ctx context.Context, client *api.Client, pattern api.Path) (api.Path, error) {
	if err := validatePatternName(pattern); err != nil {
		return "", err
	}
	literal := api.Path(globCharacterPattern.ReplaceAllString(string(pattern), `\$0`))
	if literal == pattern {
		return pattern, nil
	}
	err := client.ListFiles(ctx, api.FileQuery{Pattern: literal, IsNewestFirst: true}, func(api.File) error { return errFileFound })
	if errors.Is(err, errFileFound) {
		return literal, nil
	}
	return pattern, err
}
