package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
)

func newExpireCommand() *cobra.Command {
	var isConfirmed, isJSON bool
	command := &cobra.Command{
		Use:   "expire [flags] ID|PATTERN...",
		Short: "Give up undelivered files",
		Long: `Permanently give up undelivered files. The station deletes its copy at once, and each
relay deletes its pieces when the expiry reaches it. A file whose pieces reach the base
first is still delivered. Bytes that a later version needs stay until that is delivered.
The original source is not touched.

Run it at the files' station. If that is destroyed or revoked, run it at another node
with --fleet, which signs the expiry with the fleet key. The ID of a push always needs
--fleet.

PATTERN is as in 'courier files', but cannot start with the station's name. It only lists
its matches unless --yes is given.

Exit codes: 0 expired, 1 failure or no match, 2 invalid usage or --yes is missing.`,
		Example: `  courier expire -d station 9f3a11c2-3fa9c01b22-17
  courier expire -d station --yes 'camera2/2026-12-*'`,
		Args: cobra.MinimumNArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			if slices.ContainsFunc(arguments, isPushID) {
				expired, err := expirePushes(command, client, arguments)
				if err != nil {
					return err
				}
				return printFileStates(command, expired, isJSON)
			}
			ids, matches, err := selectUndeliveredFiles(command.Context(), client, arguments)
			if err != nil {
				return err
			}
			if len(matches) > 0 && !isConfirmed {
				if err := printFileStates(command, matches, isJSON); err != nil {
					return err
				}
				err := newUsageError("nothing was expired: the patterns match %s", display.FormatCount(len(matches), "undelivered file"))
				return addHint(err, "an expiry is permanent; add --yes to confirm it")
			}
			expired, err := expireFiles(command, client, ids, matches)
			if err != nil {
				return err
			}
			return printFileStates(command, expired, isJSON)
		}),
	}
	addNodeDirectoryFlag(command)
	addFleetDirectoryFlag(command)
	command.Flags().BoolVar(&isConfirmed, "yes", false, "expire every undelivered file that a PATTERN matches")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per file")
	return command
}

// expireFiles has the station sign the expiry, or with --fleet signs it here. matches describes some of ids.
func expireFiles(command *cobra.Command, client *api.Client, ids []string, matches []api.File) ([]api.File, error) {
	ctx := command.Context()
	if !command.Flags().Changed(fleetDirectoryFlag) {
		return client.ExpireFiles(ctx, ids)
	}
	authority, err := openFleet(command)
	if err != nil {
		return nil, err
	}
	var expired []api.File
	var expiredIDs []manifest.FileID
	filesByID := map[string]api.File{}
	for _, file := range matches {
		filesByID[file.ID] = file
	}
	for _, text := range ids {
		file, isKnown := filesByID[text]
		if !isKnown {
			if err := client.ListFiles(ctx, api.FileQuery{Pattern: api.Path(text)}, func(match api.File) error { file = match; return nil }); err != nil {
				return nil, err
			}
		}
		// A mistyped ID could belong to a file that the station has yet to accept.
		id, err := manifest.ParseFileID(file.ID)
		if err != nil {
			return nil, fmt.Errorf("nothing was expired: this node has not heard of file %s", text)
		}
		if file.State != fleet.FileDelivered {
			file.State = fleet.FileExpired
			expired, expiredIDs = append(expired, file), append(expiredIDs, id)
		}
	}
	if len(expired) == 0 {
		return nil, nil
	}
	var pending []api.File
	addPending := func(file api.File) error {
		if file.State != fleet.FileProtected || file.Path == "" { // The base calls no delta protected.
			pending = append(pending, file)
		}
		return nil
	}
	for _, station := range listStationFilters(expired, expiredIDs) {
		for _, state := range []fleet.FileState{fleet.FileAccepted, fleet.FileSourceLost, fleet.FileProtected} {
			if err := client.ListFiles(ctx, api.FileQuery{Station: station, State: state}, addPending); err != nil {
				return nil, err
			}
		}
	}
	if err := checkLaterVersions(expired, pending); err != nil {
		return nil, err
	}
	return expired, publishFact(ctx, client, authority, &custody.Expiry{Files: custody.NewIDSet(expiredIDs...)})
}

// listStationFilters returns the values of [api.FileQuery.Station] that cover the stations of files, which have ids. A node
// cannot filter by a station whose name it does not know.
func listStationFilters(files []api.File, ids []manifest.FileID) (names []string) {
	for index, file := range files {
		if fleet.ComputeNodeID(file.Station) != ids[index].Station {
			return []string{""}
		}
		names = append(names, file.Station)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// checkLaterVersions fails if the relays can deliver both a file in expired and a later version of its path that
// is not in expired. That version may be a delta, which needs the pieces of both. A file whose path this node does
// not know, as on a relay, may have any path.
func checkLaterVersions(expired, pending []api.File) error {
	type pathKey struct {
		station string
		path    api.Path
	}
	isExpired, oldest, oldestByStation := map[string]bool{}, map[pathKey]api.File{}, map[string]api.File{}
	for _, file := range expired {
		isExpired[file.ID] = true
		if !mayBeComplete(file) {
			continue
		}
		key := pathKey{file.Station, file.Path}
		if other, exists := oldest[key]; !exists || file.AcceptedAt.Before(other.AcceptedAt) {
			oldest[key] = file
		}
		if other, exists := oldestByStation[file.Station]; !exists || file.AcceptedAt.Before(other.AcceptedAt) {
			oldestByStation[file.Station] = file
		}
	}
	for _, later := range pending {
		candidates := []api.File{oldest[pathKey{later.Station, later.Path}], oldest[pathKey{later.Station, ""}]}
		if later.Path == "" {
			candidates = append(candidates, oldestByStation[later.Station])
		}
		for _, file := range candidates {
			if file.ID != "" && !isExpired[later.ID] && mayBeComplete(later) && (later.Path == "" && later.AcceptedAt.IsZero() || !later.AcceptedAt.Before(file.AcceptedAt)) {
				err := fmt.Errorf("nothing was expired: the later file %s may need the pieces of %s", later.ID, file.ID)
				return addHint(err, "wait for its delivery, expire it too, or run the command at the base, which knows the paths")
			}
		}
	}
	return nil
}

// mayBeComplete counts overdue holders too, because after a blackout every holder is overdue.
func mayBeComplete(file api.File) bool {
	pieceCount := file.DistinctPieces
	for _, holder := range file.Holders {
		if holder.State == api.MemberOverdue {
			pieceCount += holder.PieceCount
		}
	}
	return file.RequiredPieces > 0 && pieceCount >= file.RequiredPieces
}

// selectUndeliveredFiles returns the distinct IDs that arguments name or match,
// and the files that were selected by a pattern.
func selectUndeliveredFiles(ctx context.Context, client *api.Client, arguments []string) (ids []string, matches []api.File, err error) {
	for _, argument := range arguments {
		if argument == "" {
			return nil, nil, newUsageError("an ID or PATTERN argument is empty")
		}
		if id, err := manifest.ParseFileID(argument); err == nil {
			ids = append(ids, id.String())
			continue
		}
		pattern, err := preferLiteralPattern(ctx, client, api.Path(argument))
		if err != nil {
			return nil, nil, err
		}
		previousCount := len(matches)
		err = client.ListFiles(ctx, api.FileQuery{Pattern: pattern, PatternMode: api.PatternPathOnly}, func(file api.File) error {
			if file.ID != "" && file.State != fleet.FileDelivered && file.State != fleet.FileExpired {
				ids, matches = append(ids, file.ID), append(matches, file)
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		if len(matches) == previousCount {
			return nil, nil, fmt.Errorf("no undelivered file matches %q", argument)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), matches, nil
}

func printFileStates(command *cobra.Command, files []api.File, isJSON bool) (err error) {
	for _, file := range files {
		if isJSON {
			err = printJSON(command.OutOrStdout(), file)
		} else {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s  %s  %s\n", file.ID, file.State, file.Path.Quote())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
