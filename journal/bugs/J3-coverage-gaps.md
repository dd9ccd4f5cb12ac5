# Days that the coverage still called complete

An independent tester (a model) broke the station's coverage in three ways, with the cases `day_complete_after_purge_while_station_is_stopped`,
`day_complete_after_refused_files_are_unmounted` and `day_complete_after_station_resumes` in test/cases/answers. Each ended with
"complete (no file was accepted)" for a day whose files had never left the instrument.

**Causes.** A watcher's refusals existed only in memory, so files that vanished while the daemon was stopped were never counted as missed. A scan
also forgot the waiting files on a disk that had dropped out below the watch, and counted no deletion at all while any path was unreadable.
The base then replaced the stored days by the emptier report, and kept the later end. After a suspend, the station extended the coverage to
the present because some scan had ended since its start.

Reading showed more of the same kind. A file that failed for another reason than space, such as its permissions, left no trace when it was deleted.
A refused file without a sample counted as renamed if any larger file reused its inode. The coverage left out the files that the exceptions name,
but the base stored only the coverage, and a restart of the station withdraws the exceptions. And an exception can be ten minutes older than
the coverage beside it, so it may lack dates.

**Fix.** The watcher's state file has a record for each refusal, with the sample that tells a rename from a purge and an append from an overwrite.
A waiting file is kept exactly while a directory above it is unreadable. The coverage ends at the last closing time before the *start* of each
watcher's last finished scan. It counts every date of a waiting file that the file's entry lacks. The base adds the named files to the counts that it
stores, and a report replaces the gaps only of the days that it covers.

A file that grew while the station was off marked only its last day (J5). After a gap between scans, a file without a version now counts from its
birth time, though not from before the directory was first watched. File systems without birth times, such as most shares, keep that fault.

**Not chosen.** The state file already had every waiting file, so any that is gone at a start could have counted as missed. But an instrument that renames
its temporary file during a reboot would then have made that day incomplete for good.

**Cost.** About 100 bytes per refused file. The first contact after 01:00 UTC starts a scan and waits up to 1 s for it; a slower scan leaves the day
unknown until it ends. A refused file on FAT that is renamed between two mounts counts as lost.

**A regression.** The first version stored only counts, so a file that was refused when its station lost its store kept its day incomplete even after its
delivery. Another tester (a model) showed that with `delivered_refusals_stay_missing_after_store_loss`. The base now also stores the names, and lowers a lost
store's counts when it has a version with the same time and size. Files beyond the 1,000 named ones still count for good.
At first a later and larger version counted too, for files that grow. A third tester (a model) showed with `reused_name_ends_refusal_of_lost_file` that a camera's
reused name then made the day of a lost image complete. That rule is removed (`TestRefusalOfALostStoreOutlastsAnotherFileWithItsName`), so a refused file that
grows after its store's last report keeps its day incomplete even when it is delivered.

**Left.** A refusal is saved by the next scan, so a kill within those 10 s and a purge before the restart hide it. A file that appears and vanishes
while the station is off leaves nothing that could be noticed.

**Tests.** `internal/role/coverage_gaps_test.go`, `TestFileThatWasNotAcceptedIsReportedWhenItIsGoneAfterARestart`,
`TestFileThatGrewDuringADowntimeCountsFromItsCreation`, and the three cases.
