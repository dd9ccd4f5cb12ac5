# Days that the coverage still calls complete (open)

An independent tester (a model) broke the station's coverage in three ways, with the cases `day_complete_after_purge_while_station_is_stopped`,
`day_complete_after_refused_files_are_unmounted` and `day_complete_after_station_resumes` in test/cases/answers. The causes come from reading. No fix has been tried.

A watcher's refusals exist only in memory, so files that vanish while the daemon is stopped are never counted as missed. A scan also forgets refused
files on a disk that has dropped out below the watch. The base then replaces the stored days by the emptier report, and keeps the later end.

After a suspend, the station extends the coverage to the present because some scan has ended since its start. It should require one that began after that time.
