// Command courier moves files from field stations to a base through relays
// that are only intermittently connected.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"courier/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown; a second one terminates the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Execute(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
