package logfile

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"courier/internal/base/group"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

func newEntries(term, first, last uint64) (entries []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(index), Data: slices.Repeat([]byte{byte(index)}, 700)})
	}
	return entries
}

func describeLog(log group.Log) string {
	text := fmt.Sprint(log.State, log.Base)
	for _, entry := range log.Entries {
		text += fmt.Sprintf(" %d/%d/%d/%.2x", entry.GetTerm(), entry.GetIndex(), len(entry.GetData()), entry.GetData())
	}
	return text
}

func TestFaultsLeaveTheLastSyncedChangeOrAWholeLaterOne(t *testing.T) {
	const path = "/log"
	initial := group.NewLog(group.Member{ID: 1, Name: "base", Address: "127.0.0.1:7421"}, 0)
	changes := []group.LogChange{
		{State: group.State{Term: 2, Vote: 1, CommitIndex: 1}, Entries: newEntries(2, 2, 5), NeedsSync: true},
		{State: group.State{Term: 2, Vote: 1, CommitIndex: 3}},
		{State: group.State{Term: 3, CommitIndex: 3, IsStale: true}, Entries: newEntries(3, 4, 6), NeedsSync: true},
		{State: group.State{Term: 3, CommitIndex: 5}, Base: &group.Snapshot{Position: group.Position{Term: 3, Index: 4}}, Entries: newEntries(3, 5, 6), NeedsSync: true},
		{State: group.State{Term: 4, CommitIndex: 5}, Entries: newEntries(4, 6, 8), NeedsSync: true},
	}
	vfstest.Run(t, func() vfstest.Trial {
		allowed := []string{describeLog(initial)}
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error { return Create(fileSystem, path, initial) },
			Run: func(fileSystem vfs.FS) error {
				file, log, err := Open(fileSystem, path)
				if err != nil {
					return err
				}
				defer file.Close()
				for _, change := range changes {
					log.Apply(change)
					allowed = append(allowed, describeLog(log))
					if err := file.Save(change); err != nil {
						return err
					} else if change.NeedsSync {
						allowed = allowed[len(allowed)-1:]
					}
				}
				return nil
			},
			Check: func(fileSystem vfs.FS) error {
				file, log, err := Open(fileSystem, path)
				if err != nil {
					return err
				} else if !slices.Contains(allowed, describeLog(log)) {
					err = fmt.Errorf("log = %s, expected one of %q", describeLog(log), allowed)
				}
				return errors.Join(err, file.Close())
			},
		}
	})
}
