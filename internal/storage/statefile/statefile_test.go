package statefile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/storage/vfs"
)

const testFormat Format = "test 1"

func TestOnlyTheWrittenFileIsTheOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		transfer   func(source, destination string, content []byte) error
		isOriginal bool
	}{
		"rename and chmod": {func(source, destination string, _ []byte) error {
			return errors.Join(os.Rename(source, destination), os.Chmod(destination, 0o640))
		}, true},
		"copy": {func(_, destination string, content []byte) error { return os.WriteFile(destination, content, 0o600) }, false},
		"overwrite of a later version": {func(source, destination string, content []byte) error {
			return errors.Join(testFormat.WriteOriginal(vfs.OS, source, nil), os.WriteFile(source, content, 0o600), os.Rename(source, destination))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			source := filepath.Join(t.TempDir(), "state")
			writeErr := testFormat.WriteOriginal(vfs.OS, source, []byte("body"))
			content, readErr := os.ReadFile(source)
			if err := errors.Join(writeErr, readErr, test.transfer(source, source+"2", content)); err != nil {
				t.Fatal(err)
			}
			body, isOriginal, err := testFormat.ReadOriginal(vfs.OS, source+"2")
			if string(body) != "body" || isOriginal != test.isOriginal {
				t.Errorf("ReadOriginal() = %q, %t, %v, expected the body and %t", body, isOriginal, err, test.isOriginal)
			}
		})
	}
}

func TestEveryFlipAndTruncationIsDetected(t *testing.T) {
	encoded := testFormat.Encode([]byte("body"))
	for offset := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, encoded[:offset]} {
			if body, isIntact := testFormat.Decode(damaged); isIntact {
				t.Errorf("Decode(%x) = %q, expected damage", damaged, body)
			}
		}
	}
}

func TestReusedInodeIsACopyWithoutBirthTimes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	var identities [2]fileIdentity
	for index := range identities {
		writeErr := testFormat.WriteOriginal(vfs.OS, path, nil)
		identity, err := readIdentity(vfs.OS, path)
		if err := errors.Join(writeErr, err, os.Remove(path)); err != nil {
			t.Fatal(err)
		}
		if identity.handleHash == 0 { // This file system has no handles, so only the comparison is tested.
			identity.handleHash = uint64(1 + index)
		}
		identities[index] = fileIdentity{inode: 12, handleHash: identity.handleHash}
	}
	for name, test := range map[string]struct {
		written    fileIdentity
		isOriginal bool
	}{
		"the same file":           {identities[1], true},
		"an earlier file":         {identities[0], false},
		"a file of release 0.2.0": {fileIdentity{inode: 12}, true},
	} {
		if isOriginal := identities[1].matchesEncoding(test.written.encode()); isOriginal != test.isOriginal {
			t.Errorf("%s is the original: %t, expected %t", name, isOriginal, test.isOriginal)
		}
	}
}
