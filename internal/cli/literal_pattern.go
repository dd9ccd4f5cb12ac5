package cli

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"courier/internal/api"
)

var globCharacterPattern = regexp.MustCompile(`[*?\[\]{}\\]`)

// preferLiteralPattern is for the commands that delete or repeat files. If pattern is the exact name or path of a known
// file or directory, it returns a pattern that matches only that, although the name also reads as a glob.
func preferLiteralPattern(ctx context.Context, client *api.Client, pattern api.Path) (api.Path, error) {
	// "$UNSET/" must not select every file.
	if pattern != "" && strings.Trim(strings.TrimPrefix(string(pattern), "./"), "/") == "" {
		return "", newUsageError("PATTERN %q has no name; '*' selects all files", string(pattern))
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
