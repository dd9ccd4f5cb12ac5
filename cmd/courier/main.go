// Command courier moves files from field stations to a base through relays
// that are only intermittently connected.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"courier/internal/cli"
)

// The main thread runs nothing but main. A thread that closes a file of a hung share cannot be ended, and the
// kernel reports a process as running for as long as its main thread is.
func init() { runtime.LockOSThread() }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown; a second one terminates the process.
	context.AfterFunc(ctx, stop)
	exitCode := make(chan int)
	go func() { exitCode <- cli.Execute(ctx, os.Args[1:], os.Stdout, os.Stderr) }()
	os.Exit(<-exitCode)
}
