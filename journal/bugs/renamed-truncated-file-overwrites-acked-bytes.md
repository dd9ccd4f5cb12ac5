# A renamed and truncated file overwrote its acked bytes

**Found by.** A tester (a model), with `content/renamed_truncated_file_overwrites_acked_bytes`.

**How it showed.** A log was renamed, lost 3 kB and grew again. No file at the base had its acked content.

**Cause.** `EndTruncatedChain` found a tip only by path, and `continueChain` also by inode.

**Fix.** A scan that finds the inode shorter than its increment under another path removes the entry of that inode.

**Cost.** The file travels whole.

**Tests.** `TestRenamedSourceLosesItsTipOnlyIfItIsTruncated`.
