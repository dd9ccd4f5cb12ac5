# A forgotten return of a displaced file keeps a directory from its path

`history_check.py`, which a model wrote, found this with seed 93119 (`uplink-newest`, `path-newest`). The newest `t1/b` went to `versions/` with `path_conflict`,
and the uplink never got it as current.

A directory had displaced the file `t1` before the backup. The same `t1` then returned under a new ID, and the restore forgot that delivery. When `t1/b` arrived, the base
took the file in its way for the recorded delivery, whose name in `versions/` was already taken. It treated the failed rename as a name conflict.

A restored base now takes such a file for an unrecorded one if the recorded delivery already has a file in `versions/`. It moves there under the name of its replacement.
The cost is one `lstat` for each file in the way. A user's copy of that version at the path moves too.

`TestDirectoryDisplacesAForgottenReturnOfADisplacedFile` fails without the fix. The seed does not fix the timing, so I did not repeat the run.
