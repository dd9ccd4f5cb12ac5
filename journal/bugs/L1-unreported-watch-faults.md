# An unmounted directory and an overwritten frame raised no warning

**Found by.** Entries 11 and 12 of the ingest report, by an independent tester (a model).

**How it showed.** A watched disk was unmounted, and its mount point had a `.keep`: no `watch_unreadable`. A frame was replaced by a rename
before its acceptance, and the next new file got its inode number: no `watch_missed`.

**Cause.** Both checks took weak evidence for good news. Any entry made a directory the new volume, and any file with the inode number was the renamed frame.

**Fix.** A directory that was a mount point and is none is an error until a file in it changes between two scans that both find it unmounted.
Its files are still sent meanwhile. A file with the inode number of missing content counts as that content only if it is no shorter and its
samples agree, by the rule that tells an append from an overwrite.

**Cost.** Whoever replaces a mount by a plain directory on purpose has the warning until the next file arrives.

**Tests.** `TestUnmountedDirectoryIsReportedUntilItHasNewData`, `TestReusedInodeDoesNotHideAMissedFrame`,
`ingest/unmounted_watch_with_entry_not_reported` and `ingest/reused_inode_hides_missed_frame`.

**Rejected.** Counting only entries that are not ignored misses a placeholder such as `NOT_MOUNTED`. Warning for as long as the directory is no
mount point, as the report proposed, leaves no way to end the warning.
