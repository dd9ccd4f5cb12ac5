# A tree copied back without its times keeps an old version at its path

**Found by.** An independent tester (a model), with the case `tree_copied_after_restore_keeps_old_version`. The bug is open.

**How it shows.** A base is restored from a backup that precedes version 1 of a file, and is started. The output tree is then copied back by `cp -r`. Version 2 goes to `versions/` with `path_conflict`, and version 1
keeps the path. Both versions are kept. A copy that preserves the times passes.

**Cause.** [H11's fix](H11-foreign-files-after-restore.md) takes a file for a user's if its modification and change times are equal and follow the restore. Such a copy of a forgotten delivery has the same times.

**Why it stays.** No fix was tried. The base has no record of either file's content, so undoing that rule would again displace a file that a user has written since the restore.
