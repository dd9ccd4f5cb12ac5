# The repeat of a hook run displaced a newer directory at the remote

**Found by** an independent tester (a model), with the case `upload_copy_displaces_newer_remote_directory`.

**How it showed.** A run for the file `survey` was killed after it had moved the file. `survey/part` was then delivered and uploaded. The repeat announced `survey` as current, and the hook moved the newer directory out of `files/`.

**Cause.** A regression. Upload copies had been extended from absent paths to paths with other content, but `checkCurrent` still asked the history about displacement only for an absent path.

**Fix.** It asks whenever the path lacks the file's content.

**Cost.** One query of the history for such a run.

**Tests.** `TestUploadCopyOfAFileThatBecameADirectoryIsNotCurrent` fails without the fix. The earlier test had only the opposite change, from a directory to a file, where the path is absent.
