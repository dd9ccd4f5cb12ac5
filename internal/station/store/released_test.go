package store

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// readReleasedStore returns the files of the station's store that release has written, by their paths in storeDirectory.
func readReleasedStore(t *testing.T, release string) map[string][]byte {
	file, err := os.Open(filepath.Join("../../../test/release/testdata", release, "stores.tar.gz"))
	requireNoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	requireNoError(t, err)
	contents := map[string][]byte{}
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return contents
		}
		requireNoError(t, err)
		if name, isInStore := strings.CutPrefix(filepath.Clean(header.Name), "station/store/station/"); isInStore && header.Typeflag == tar.TypeReg {
			contents[filepath.Join(storeDirectory, name)], err = io.ReadAll(archive)
			requireNoError(t, err)
		}
	}
}

// describeStore opens a store and lets it convert its files. It returns a line for each file, after reading the pending ones.
func describeStore(fileSystem vfs.FS, self fleet.NodeID) (lines []string, station fleet.NodeID, _ error) {
	options := new(testNode).newOptions(fileSystem)
	options.Self = self
	s, err := Open(options)
	if err != nil {
		return nil, 0, err
	}
	var pending []manifest.FileID
	err = errors.Join(s.Maintain(context.Background(), false), s.ListFiles(context.Background(), history.Filter{}, func(file *File) error {
		latest, err := s.GetLatest(file.Path)
		lines, station = append(lines, fmt.Sprintf("%s %q %s %x latest=%t", file.ID, file.Path, file.State, file.SHA256, latest != nil && latest.ID == file.ID)), file.ID.Station
		if file.State == fleet.FileAccepted {
			pending = append(pending, file.ID)
		}
		return err
	}))
	for _, id := range pending {
		content, openErr := s.openContent(id)
		if err = errors.Join(err, openErr); openErr == nil {
			hasher := sha256.New()
			_, copyErr := io.Copy(hasher, io.NewSectionReader(content, 0, content.sizeBytes))
			content.closeFiles()
			lines, err = append(lines, fmt.Sprintf("%s has %x", id, hasher.Sum(nil))), errors.Join(err, copyErr)
		}
	}
	return slices.Sorted(slices.Values(lines)), station, errors.Join(err, s.Close())
}

func TestFaultsDuringTheFirstStartOnAReleasedStoreLoseNothing(t *testing.T) {
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			contents := readReleasedStore(t, release)
			extractStore := func(fileSystem vfs.FS) (err error) {
				for path, content := range contents {
					err = errors.Join(err, vfs.MkdirAllSynced(fileSystem, filepath.Dir(path), 0o700), vfs.WriteFileAtomic(fileSystem, path, content, 0o600))
				}
				return err
			}
			var expected []string
			var self fleet.NodeID
			for range 2 { // The first pass finds the station's ID.
				memory := vfs.NewMemory()
				err := extractStore(memory)
				requireNoError(t, err)
				expected, self, err = describeStore(memory, self)
				requireNoError(t, err)
			}
			for _, part := range []string{" delivered ", " accepted ", " has "} {
				if !strings.Contains(strings.Join(expected, "\n"), part) {
					t.Fatalf("the store has %q, expected a line with %q", expected, part)
				}
			}
			startStore := func(fileSystem vfs.FS) error {
				_, _, err := describeStore(fileSystem, self)
				return err
			}
			vfstest.Run(t, func() vfstest.Trial {
				return vfstest.Trial{Prepare: extractStore, Run: startStore, Check: func(fileSystem vfs.FS) error {
					lines, _, err := describeStore(fileSystem, self)
					if err == nil && !slices.Equal(lines, expected) {
						err = fmt.Errorf("the store has %q, expected %q", lines, expected)
					}
					return err
				}}
			})
		})
	}
}
