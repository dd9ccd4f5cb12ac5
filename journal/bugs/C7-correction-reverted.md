# A kill, a `chmod` or a lost watch state reverted a sent correction

**Found by.** Entry 2 of the record report, by an independent tester (a model). The `chmod` was a recorded cost of [the previous fix](C7-returned-file-deleted.md).

**How it showed.** A watched file was accepted, and `send` delivered a correction under its path. After a kill within one scan interval, a deleted `watch-*.log` or a `chmod`, the old content was
accepted again and took the path back.

**Cause.** The only evidence that the file had stayed in place was its verification. That is in a cache, is written by the next scan, and has the change time in its key.

**Fix.** Before `send` supersedes the version of a watched file, the watcher checks that the file is there, and fsyncs an annotation whose key has the size, the modification time and the inode, but no change
time. The first scan that misses the file removes it, durably, so a file that leaves and returns is still a revert. After a start without a state, a file of the first scan counts as in place if its change time is
no later than the correction, and the path has a version with its content and modification time.

**Cost.** `send` makes one more lookup for each watch with a matching prefix, and for such a correction an `lstat` and an fsync. A file that is moved out and back between two scans no longer reverts; `touch` does.

**Rejected.** A second key for every watched file would need no help from `send`, but doubles the watcher's memory. The change time alone misses a directory that is moved back.

**Wrong guess.** I first trusted the change time for the whole run that began without a state. The test of `chmod` then passed without its fix, because the test's clock was ahead of the disk's. A station whose
clock is corrected backwards would have ignored a real revert in the same way, so the rule now covers only the first scan.

**Tests.** `TestCorrectionOutlastsADisturbanceOfTheWatchedFile`, and the tester's `lost_watch_state_reverts_sent_version`.

**What remains.** A station with an empty store has no record of either version, and the base compares its inquiry only with the newest one. Only the inquiry's
change time could tell that from a revert, so a wrong clock would drop one, and a duplicate of an older version must not count as the station's newest. That was not built; [another design](../corrections-across-a-lost-store.md) later fixed it.
