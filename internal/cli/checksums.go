package cli

import (
	"bufio"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

func newChecksumsCommand() *cobra.Command {
	var query api.ChecksumQuery
	command := &cobra.Command{
		Use:   "checksums [flags] [PATTERN]",
		Short: "Export the hashes of delivered files for sha256sum",
		Long: `Print, in the format of sha256sum, the SHA-256 that the station computed for the newest
delivered version of each path. Paths are relative to the output directory, so the list
also checks a copy of that tree. PATTERN is as in 'courier files'.

Exit codes: 0 exported, 1 failure or the history lacks deliveries, 2 invalid usage.`,
		Example: `  courier checksums -d base --since 1d > SHA256SUMS
  courier checksums -d base | (cd base/delivered && sha256sum -c)`,
		Args: cobra.MaximumNArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			query.Pattern = getPatternArgument(arguments)
			output := bufio.NewWriter(command.OutOrStdout())
			err := api.ChecksumsEndpoint.Stream(command.Context(), client, query, func(checksum api.Checksum) error {
				_, err := output.WriteString(formatChecksumLine(checksum))
				return err
			})
			return errors.Join(err, output.Flush())
		}),
	}
	addNodeDirectoryFlag(command)
	addFileFilterFlags(command, &query.FileQuery)
	command.Flags().BoolVar(&query.Versions, "versions", false, "list the versions directory instead of the output directory")
	return command
}

var checksumPathEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)

// formatChecksumLine follows GNU sha256sum, which starts a line with a backslash if it has escapes.
func formatChecksumLine(checksum api.Checksum) string {
	path := checksumPathEscaper.Replace(string(checksum.Path))
	line := checksum.SHA256 + "  " + path + "\n"
	if len(path) != len(checksum.Path) {
		return `\` + line
	}
	return line
}
