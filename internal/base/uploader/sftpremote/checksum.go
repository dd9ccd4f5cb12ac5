package sftpremote

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/crypto/ssh"

	"courier/internal/base/uploader/transfer"
)

// errNoCommand reports a server that runs no sha256sum for this account.
var errNoCommand = errors.New("the server does not run sha256sum")

// runChecksums has the server compute the SHA-256 of each of paths. That of an unreadable file is empty.
// Only Prepare may ignore errNoCommand.
func (r *Remote) runChecksums(ctx context.Context, paths []string) (digests []string, err error) {
	command := "sha256sum"
	for _, path := range paths { // Each is absolute, and has only the configured directory and names that the uploader has made.
		command += " '" + strings.ReplaceAll(path, "'", `'\''`) + "'"
	}
	var output bytes.Buffer
	err = r.pool.use(ctx, 0, func(c *connection) error {
		session, err := c.ssh.NewSession()
		if _, isRefused := errors.AsType[*ssh.OpenChannelError](err); isRefused {
			return fmt.Errorf("%w: %w", errNoCommand, err)
		} else if err != nil {
			return err
		}
		defer session.Close()
		session.Stdout = &output
		if err := session.Start(command); err != nil {
			return fmt.Errorf("%w: %w", errNoCommand, err)
		}
		defer keepAlive(c.ssh)()
		if err := session.Wait(); err != nil && !errors.As(err, new(*ssh.ExitError)) {
			return fmt.Errorf("%w: %w", errNoCommand, err)
		}
		return nil
	})
	byName := map[string]string{}
	for line := range strings.Lines(output.String()) {
		if line = strings.TrimPrefix(strings.TrimSpace(line), `\`); len(line) > hex.EncodedLen(sha256.Size) {
			byName[line[strings.LastIndexByte(line, '/')+1:]] = line[:hex.EncodedLen(sha256.Size)]
		}
	}
	for _, path := range paths {
		digests = append(digests, byName[path[strings.LastIndexByte(path, '/')+1:]])
	}
	return digests, err
}

// keepAlive prevents the stall timeout while the server hashes a large file, until stop is called.
func keepAlive(client *ssh.Client) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(transfer.MinStallTimeout / 3):
				_, _, _ = client.SendRequest("keepalive@openssh.com", true, nil) // The session reports a broken connection.
			}
		}
	}()
	return stop
}

// computeChecksum returns the SHA-256 of a file in the directory of the session.
func (r *Remote) computeChecksum(ctx context.Context, path string, isLarge bool) (string, error) {
	if isLarge { // It must not delay the small files.
		return r.largeChecksums.call(ctx, path)
	}
	return r.checksums.call(ctx, path)
}
