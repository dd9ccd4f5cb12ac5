# The fill forecast ignored sources on the store's disk

**Found by** an independent tester (a model), with `custody/forecast_ignores_sources_on_store_disk`. One day before the first refusal, the forecast was 3.2 days. It is now 0.9.

**Cause.** The free disk space was divided by the compressed intake alone, although the sources stay on the same disk.

**Fix.** Once an hour, a scan sums the watched files on the store's device that were created in the last 7 days. Their daily rate is added to the intake for the disk's limit, and not for the quota's.

**Rejected.** The uncompressed intake, or the files with a recent modification time, would count a database that is rewritten in place as new data. Samples of the free space would not survive a restart.

**Cost.** One `statx` an hour for each recent file. A file under two nested watches counts twice, and one that is replaced by a rename counts as new, which makes the forecast too short.

**Still ignored.** The sources of `send`, the growth of files that are over a week old, file systems without birth times, and other Btrfs subvolumes or ZFS datasets of the same disk.

**Tests.** The case, and `TestOnlyRecentlyCreatedFilesCountAsDiskGrowth`.
