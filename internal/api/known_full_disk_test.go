package api

import (
	"errors"
	"syscall"
	"testing"

	"courier/internal/knownbug"
)

// A file size limit of 0 refuses an overwrite, as a full ZFS disk or a full Btrfs disk with a snapshot does.
func TestNodePublishesItsAPIOnADiskThatRefusesOverwrites(t *testing.T) {
	knownbug.Expect(t, "E6", "commands cannot reach the node")
	directory := t.TempDir()
	var limit syscall.Rlimit
	if err := errors.Join(writeAccessFile(directory, access{}), syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit)); err != nil {
		t.Fatal(err)
	}
	limitErr := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max})
	writeErr := writeAccessFile(directory, access{Port: 1, ServerKey: "key"})
	if err := errors.Join(limitErr, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)); err != nil {
		t.Fatal(err)
	}
	if _, err := readAccessFile(directory); err != nil {
		t.Errorf("commands cannot reach the node: %v", errors.Join(writeErr, err))
	}
}
