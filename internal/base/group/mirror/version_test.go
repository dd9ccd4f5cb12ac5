package mirror_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"courier/internal/base/group/mirror"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

func TestMemberStopsAtACommandOfALaterRelease(t *testing.T) {
	w := newWorld(t)
	const unknownKind = 200
	lastIndex := w.getLastIndex()
	requireSuccess(t, w.Propose(t.Context(), []byte{unknownKind, 1, 1, 0, 0}, nil, true))
	for _, m := range w.machines {
		waitUntil(t, "the member has stopped", func() bool { return m.getProgress().Err != nil })
		if progress := m.getProgress(); progress.CompleteIndex != lastIndex || progress.IsCopying || !strings.Contains(progress.Err.Error(), "later release") {
			t.Errorf("member %d has %+v, expected it to stay at command %d and to name a later release", m.id, progress, lastIndex)
		}
	}
}

func TestChangeLogOfALaterReleaseIsKept(t *testing.T) {
	disk, path := newDisk(t), layout.Directory+"/changes.log"
	requireSuccess(t, vfs.MkdirAllSynced(disk, layout.Directory, 0o700), recordlog.Create(disk, path, recordlog.Format{Name: "group changes", Version: 2}))
	expected, _ := vfs.ReadFile(disk, path)
	_, err := mirror.Open(mirror.Options{FS: disk, Layout: layout})
	if actual, _ := vfs.ReadFile(disk, path); !errors.Is(err, recordlog.ErrFormat) || !bytes.Equal(actual, expected) {
		t.Errorf("Open has returned %v and left %q, expected %v and %q", err, actual, recordlog.ErrFormat, expected)
	}
}
