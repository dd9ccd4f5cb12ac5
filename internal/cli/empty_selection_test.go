package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

func TestEmptySelectionIsRejected(t *testing.T) {
	for _, arguments := range [][]string{{"--station", "ridge", ""}, {"--station", "", "sds"}} {
		for _, command := range []*cobra.Command{newPruneCommand(), newRequestActionCommand(api.RequestCancel, "", "")} {
			command.SetArgs(append([]string{"-d", t.TempDir()}, arguments...))
			command.SetOut(io.Discard)
			command.SetErr(io.Discard)
			if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), " is empty") {
				t.Errorf("%s %q returned %v, expected an error about the empty value", command.Name(), arguments, err)
			}
		}
	}
}
