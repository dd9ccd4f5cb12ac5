# Open finds in day states and SQLite sidecars

An independent tester, which is a model, wrote these cases while it tried the fixes for [lost growing files](day-complete-after-growing-file-is-lost.md) and for
[a stale log](stale-wal-corrupts-finished-database.md). Each is expected to fail, and its docstring has the trigger. I traced none and tried no fix.

- `content/empty_wal_without_database_erases_delivered_rows`
- `content/obsolete_wal_corrupts_checkpointed_database`

The days that stay incomplete and the empty log that arrives without its database are probably regressions. The fixes stay because the old bugs were worse:
a false `complete`, and a delivered database that was corrupted without any fault.
