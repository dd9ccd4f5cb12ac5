package store

import (
	"testing"
)

// acceptAs accepts the source file sourceName under path.
func (f *fixture) acceptAs(sourceName, path string) Result {
	f.t.Helper()
	request := newRequest(sourceName)
	request.Path = path
	return f.acceptRequest(request)
}

func TestFileThatReturnsAfterItsDisplacementIsAcceptedAgain(t *testing.T) {
	for _, paths := range [][2]string{{"run", "run/2027/a"}, {"run/2027/a", "run"}} {
		for _, isAcked := range []bool{false, true} {
			f := newFixture(t)
			requireNoError(t, writeSource(f.memory, "first", []byte("first")))
			requireNoError(t, writeSource(f.memory, "second", []byte("second")))
			original, displacing := f.acceptAs("first", paths[0]), f.acceptAs("second", paths[1])
			if isAcked {
				f.acknowledgeFiles(original, displacing)
			}
			revert := f.acceptAs("first", paths[0])
			if revert.IsDuplicate || revert.Version <= original.Version {
				t.Errorf("%q, acked: %t: the revert is %+v, expected a version after %d", paths, isAcked, revert, original.Version)
			}
			if repeat := f.acceptAs("first", paths[0]); !repeat.IsDuplicate || repeat.ID != revert.ID {
				t.Errorf("%q, acked: %t: the repeat is %+v, expected a duplicate of %s", paths, isAcked, repeat, revert.ID)
			}
		}
	}
}

func TestOnlyAFileOfTheSameSourceTreeReplacesAWatchedVersion(t *testing.T) {
	for displacingSource, isReplaced := range map[string]bool{"run/a": true, "other": false} {
		f := newFixture(t)
		original := f.acceptContent("run", []byte("a file"))
		requireNoError(t, f.memory.Remove(newRequest("run").SourcePath))
		requireNoError(t, f.memory.Mkdir(newRequest("run").SourcePath, 0o755))
		requireNoError(t, writeSource(f.memory, displacingSource, []byte("a child")))
		f.acknowledgeFiles(original, f.acceptAs(displacingSource, "run/a"))
		if latest, err := f.GetLatestUnlessReplaced("run"); err != nil || (latest == nil) != isReplaced {
			t.Errorf("source %q: GetLatestUnlessReplaced() = %+v, %v, expected nil: %t", displacingSource, latest, err, isReplaced)
		}
	}
}

func TestDirectoryCountsForgetEmptyDirectories(t *testing.T) {
	counts, paths := directoryCounts{}, []string{"a/b/c", "a/b/d", "a/e", "f"}
	for _, path := range paths {
		counts.countPath(path, 1)
	}
	for index, expectedCount := range []int{2, 1, 0, 0} {
		if counts.countPath(paths[index], -1); len(counts) != expectedCount {
			t.Errorf("after the removal of %q the counts are %v, expected %d directories", paths[index], counts, expectedCount)
		}
	}
}
