# A restore reverted a watched directory inside the node directory

An independent tester, a model, found it (entry 1 of its report on the operator's tools, case
`operator/restore_reverts_watch_in_node_directory`). The runbook replaces the whole node directory, and with it a watched
`NODE/data`. The station sent the backup's stale file as the newest version, and a file accepted since stayed in `NODE.damaged`.

`recover` did not know that sources can be part of a backup. At a station whose store is a copy, its step `salvage` now moves
those directories back from `NODE.damaged` or `--salvage`, and keeps the backup's under other names. If no previous directory
exists, the step renames the stale directories and creates empty ones. It then rewrites the lineage as a restored original, which
makes a repeated command leave the sources alone. Taking `*.replaced-*` as that marker would not work, because a later backup
contains it.

A station that was only moved with `cp -a` gets the same question, and can be started without the step. A station that is started
from a backup without `recover` still sends the stale files: it cannot tell them from a deliberate revert.

Test: `cli.TestRecoverReplacesTheBackupOfAWatchedSubdirectory`.
