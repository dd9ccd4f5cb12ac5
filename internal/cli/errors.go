package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

const (
	exitSuccess       = 0
	exitFailure       = 1
	exitUsage         = 2
	exitQuotaFull     = 3
	exitInvalidCursor = 4
)

// usageError marks an invalid command line.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// newUsageError formats an error that gives exit code 2.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// hintedError carries the remedy that is printed after an error.
type hintedError struct {
	error
	hint string
}

func (e hintedError) Unwrap() error { return e.error }

// addHint attaches a remedy to a non-nil err.
func addHint(err error, format string, arguments ...any) error {
	return hintedError{err, fmt.Sprintf(format, arguments...)}
}

func getExitCode(err error) int {
	switch {
	case errors.As(err, new(usageError)), errors.Is(err, api.ErrInvalidRequest):
		return exitUsage
	case errors.Is(err, api.ErrQuotaExceeded):
		return exitQuotaFull
	case errors.Is(err, api.ErrInvalidCursor):
		return exitInvalidCursor
	default:
		return exitFailure
	}
}

func getHint(command *cobra.Command, err error) string {
	if hinted, ok := errors.AsType[hintedError](err); ok {
		return hinted.hint
	}
	switch {
	case getExitCode(err) == exitUsage:
		return fmt.Sprintf("see '%s --help'", command.CommandPath())
	case errors.Is(err, api.ErrNoLeader):
		return "'courier group status' shows the members"
	case errors.Is(err, api.ErrNotRunning):
		return "start the node with 'courier run', or check --node-directory"
	default:
		return ""
	}
}

func printError(stderr io.Writer, err error) {
	fmt.Fprintln(stderr, "courier:", strings.TrimSpace(err.Error()))
}
