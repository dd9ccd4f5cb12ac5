# H4: An older version became current after a conflict, or over a moved directory

A tester, a model, found both as entries 5 and 18 of the uplink report. With a hook that moves files, the old file `survey` arrived after the newer `survey/0`,
took the path, and made the hook move the newer directory out of the remote's `files/`. And version 1 took the path after version 2 had gone to
`versions/` for a conflict. Entry 6 has the same cause: `checksums` listed both `survey` and `survey/1`.

## Cause

The base found the competitors at other paths by looking at the output tree, which an uplink empties. Those at the same path came from a lookup that omits conflicts.

## Fix

`History.ListRivals` returns the latest version of each ancestor, the conflicts of the path and its ancestors, and the newest files below it. They all compete
with a file that arrives, and `checksums` omits a file that one of them has displaced.

| Option for finding descendants | Outcome |
| --- | --- |
| Record a displacement when it happens | The old file has not arrived yet, so there is nothing to record. |
| Scan the history | Every new path would need a scan. |
| A key for each ancestor of each entry | It doubles the tables, and one lookup can read a million entries. |
| One key for each directory and run among the recent entries | Chosen. A directory gets about one item for each 8,192 entries, and adding one reads nothing. |

The index keeps one entry for each run because only the ledger knows the order of runs.

## Cost

The tables have a new version, so the first start of a station or a base reads its whole history, and so does the first after a rollback. A delivery and a line
of `checksums` cost one more lookup for each component of the path. I did not measure either.

## Tests

`TestOlderFileDoesNotTakeThePathOfAMovedTree` and `TestOlderVersionDoesNotTakeThePathAfterAConflict` fail without the fix, and `TestRivalsAgreeWithAModel`
covers the index. The cases are `late_file_displaces_newer_remote_directory`, `older_version_is_current_after_conflict` and
`moved_file_that_became_directory_is_reported_damaged`.
