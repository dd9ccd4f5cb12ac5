# The fix of C1 sent a growing database whole, and ever more rarely

**Found by.** An independent tester (a model), with the case `answers/growing_database_travels_whole_and_stalls`.

**How it showed.** A logger only inserted rows into an indexed SQLite file. Its second increment was the whole file, the first copy went to `versions/`, and
increments then stopped for 50 minutes, 100 minutes and so on, although acks arrived. Release 0.3.0 sent the changed pages every 45 s.

**Cause.** [C1's fix](C1-rewritten-growing-file.md) told an edit from a new recording by the total of the changed bytes. An index changes one page for each channel, which
exceeds any total that is small enough for a recording. The restart then met a backoff that was meant for a base without room.

**Fix.** The limit now applies to every range of the file, and each distinct block that stays in the range adds an eighth of its size to it. A new recording, or a program that overwrites
its file from the start, changes one range, and is caught at the same size as before. Scattered pages pass. Equal blocks count once, so padding between records earns nothing.
SQLite keeps an index contiguous after `CREATE INDEX` or `VACUUM`, so a file with its header and the same inode at first continued while it kept as many distinct bytes as it changed.
The delay between restarts stays at 50 minutes if the last increment was acked. With that rule, the case had 21 increments in 12.9 MB, all 7.4 MB in `growing/`, and an empty `versions/`.

**A loss that this caused.** A second tester (a model) started each run with `cp template.db log.db` while the station was stopped. The template's static tables outweighed the run, so the new run passed for an edit, and the base
kept 0 of 300 acked rows (`recreated_database_overwrites_acked_rows`). I had thought of that case and judged it too rare. Equal old bytes show a common origin, not the same file. The tip then got a hash of the rows in each of
the last four table pages, which inserts do not move, and three had to be unchanged. A test of the last blocks would not do: with short rows, each of them has a page of the index.

**The same loss again, and the end of the rule for SQLite.** A third tester (a model) repeated that with a `WITHOUT ROWID` table, whose pages look like those of an index. The samples came from the template, and the base again
kept 0 of 300 acked rows (`recreated_database_without_rowid_overwrites_acked_rows`). Two guesses at a database's identity had now each lost data, which is worse than the bug that they fixed. Both are removed, with the tip's row samples,
which no release wrote. A database is judged like any other file, by the limit on each range. Both cases keep 300 of 300 rows.

**Still open.** A database that changes a long range, or over an eighth of its pages, between two increments travels whole, and its acked copy goes to `versions/`. From the second time on it restarts at most every 50 minutes.
`database_without_table_pages_travels_whole` fails for that reason, and so does the first case: 19 increments arrive in 18.7 MB, and `growing/` has 7.3 of 7.4 MB, but `versions/` has one copy. A safe fix would have the base keep the bytes that a patch overwrites.

**Cost.** The base overwrites scattered acked blocks in place again, as their source did. A replacement is mistaken for an edit if it keeps the inode, no scan sees it shorter, and it
repeats seven eighths of every range at the same offsets.

**Rejected, by argument.** A copy of the basis for each such increment loses nothing, but puts a database into `versions/` and through the hook every 45 s. No increments until the next
version would pass the case, which checks only `versions/`, and keep the stall. My first rule tested only the end of the file, where a truncated recording differs. It would have let a
recorder that reopens its file without `O_TRUNC` overwrite all its acked bytes, an eighth at a time.

**Tests.** `TestIncrementContinuesItsChainOnlyAfterAnEditInPlace`, `TestRestartsOfAnAckedChainDoNotBecomeRarer`, the two cases of recreated databases, and C1's three cases.

A further tester, a model, showed that each version resets the count of restarts. With `max_delay = "5m"`, whole copies travelled at minutes 5.75, 6.5 and 17
(`growing_database_restarts_after_each_version`). An unfinished version of the same inode now keeps the count if it is itself a rewrite, or is whole. That only withholds a restart, so it can overwrite no acked byte.
Keeping the count across every version would stall a log for 50 minutes at its second edit, even days after the first. The cost is the one whole increment that followed each version within two minutes.
`TestRewrittenVersionDoesNotResetTheDelayBetweenRestarts` fails without the fix.
