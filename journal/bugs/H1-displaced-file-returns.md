# H1: A file that returned after a directory had its path was never sent again

Three testers, all models, found this independently: entry 2 of the history report, 7 of the ingest report and 4 of the uplink report. A directory
is delivered, renamed away and replaced by a file, and then renamed back. `send` printed the old IDs and exited 0, but the base kept the
deleted file at the path and the directory's files in `versions/`. The reverse order and watched directories showed the same.

## Cause

The station compared a file only with the latest version of its own path. Renaming a directory changes nothing about the files in it.

## Fix

A version is no duplicate once a later file has an ancestor or a descendant of its path. The history answers that with the index of
[H4](H4-competitors-from-history.md), and a count of the pending files below each directory keeps the common case free of a search. The base applies the
same rule, because with a moving uplink it had recorded no displacement and would have dropped the new ID as a duplicate.

A watcher uses a narrower rule: the later file must come from the same source tree. My first design had one rule for both. But two watches can
deliver `run` and `run/a` from different directories, and each would then have displaced the other for ever. An unchanged watched file
would also have undone a `send`, which is [C7](C7-watcher-reverts-send.md) again.

## Cost

A repeated file costs one more lookup for each component of its path. The returned files travel again, or as references if the base still has them. After the
upgrade, a watcher sends the files that this bug had left behind.

## Tests

`TestFileThatReturnsAfterItsDisplacementIsAcceptedAgain` and `TestRevertAfterAMovedTreeTakesThePath` fail without the fix.
`TestOnlyAFileOfTheSameSourceTreeReplacesAWatchedVersion` has the watcher's rule. The cases are `revert_after_directory_keeps_old_id`,
`directory_not_restored_after_file` and `reverted_directory_is_not_sent_again`.
