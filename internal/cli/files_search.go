package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

// errFileFound ends a listing at its first file.
var errFileFound = errors.New("a file matches")

// listOrSearch visits the files that match query. If no file at all has its pattern, it visits those that
// a search finds.
func listOrSearch(command *cobra.Command, client *api.Client, query api.FileQuery, visit func(api.File) error) error {
	ctx, isEmpty := command.Context(), true
	err := client.ListFiles(ctx, query, func(file api.File) error {
		isEmpty = false
		return visit(file)
	})
	hasOtherFilters := query != api.FileQuery{Pattern: query.Pattern}
	if err != nil || !isEmpty || hasOtherFilters && hasMatch(ctx, client, query.Pattern) {
		return err
	}
	query.PatternMode = api.PatternSearch
	return client.ListFiles(ctx, query, func(file api.File) error {
		if isEmpty {
			announceSearch(command, query.Pattern)
		}
		isEmpty = false
		return visit(file)
	})
}

// hasMatch reports whether any file has pattern. An error counts as a match, and recurs in the listing.
func hasMatch(ctx context.Context, client *api.Client, pattern api.Path) bool {
	return client.ListFiles(ctx, api.FileQuery{Pattern: pattern, IsNewestFirst: true}, func(api.File) error { return errFileFound }) != nil
}

func announceSearch(command *cobra.Command, pattern api.Path) {
	command.PrintErrf("no path matches %s, so it is searched for anywhere in a path\n", pattern.Quote())
}
