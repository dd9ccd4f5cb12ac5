# A live SQLite database as one file

## Problem

Five of the ten worst known results, and one more that a review found, concerned SQLite. The station sent the main file as it was, after
two parsers had judged from the journal and the index of the log that it was consistent. The sidecars travelled as files of their own.

- The judgement was wrong with `journal_mode=MEMORY`, with `locking_mode=EXCLUSIVE` and after a crash in a checkpoint, and refused intact files after partial checkpoints.
- Even a consistent main file lacked the rows in the log. The base could have a log and a database of different times, and then showed 100 of 1,000 rows, or no table.

[Each earlier fix](bugs/C10-sqlite-commit.md) had added a rule about SQLite's internals, and the next tester had found the case beside it.

## Options

**Connect to the user's database.** This was the plan: a read-only connection of `ncruces/go-sqlite3` on its own file layer, and the backup API.
Its source shows that it interoperates with C SQLite on Linux and macOS, through open-file-description locks on the same bytes and a shared mapping of `-shm`. It also
shows that a read-only connection creates `-shm` with the daemon's user and umask. A probe ran short read transactions in a loop for 4 s, against a C writer (3.40.1) without a busy timeout:

| Writer | Failed commits | Reads that succeeded |
| --- | --- | --- |
| log, stays open | 0 of 4,633 | all |
| log, opens the database for each commit | 92 of 2,254 | 69% |
| rollback journal | 1,078 of 4,191 | 93% |
| log, `locking_mode=EXCLUSIVE` | 0 of 4,697 | none |

One read of a closed database by another user left `-wal` and `-shm` files that the owner could not write, and the logger's next
commit failed with "attempt to write a readonly database". That is one good row of four, and nothing tells the station which writer it has. Rejected.

**Copy the files, and accept if none has changed.** Not built. A logger that commits once a second never lets a large file pass, which the
[frozen copy](consistent-snapshots.md) already handles. It also needs room for the whole database.

**Freeze the main file, pair it with its sidecar, and let SQLite recover the pair.** Chosen. It is crash recovery, which SQLite must get right in every mode.

## Why it is consistent

The frozen copy gives the content that the main file had during a short interval. Within it, `Capture` tests SQLite's locks with `F_GETLK`, which takes none, and opens the sidecars.

- **A log.** While its 32-byte header stays the same, its committed frames do not change, and a checkpoint writes only pages from those frames. Replaying
  all of them therefore repairs any partial or interrupted checkpoint. The header is compared as opaque bytes after SQLite has read the log.
- **A journal.** It has the old content of every page that the transaction has written. The same comparison shows that it still belongs to that transaction. One of up to 1 MiB is read at once.
- **Neither, but an exclusive lock.** The writer has no journal on disk, so the instant is unusable.

SQLite runs on a private file layer. It reads the frozen file and the sidecar, and its page writes go to an unlinked scratch file, so a snapshot needs only the room of those pages.
Pages keep their offsets, which keeps deltas small, and a closed database keeps its bytes. If the first attempt fails, the station takes a shared lock on the index's first
reader slot. That stops checkpoints and no commit. Correctness never depends on it, so it is a plain POSIX lock, and it does no harm if closing another descriptor drops it. The writer's locks belong to another process, and cannot be dropped that way.

Clearing the log flag in the header would not protect the delivered file: SQLite applies a `-wal` that it finds whatever the header says. Sidecars that 0.4.0 has delivered are
therefore emptied, after the database is accepted and not before, which had erased rows when the database was then refused.

## Results

`content/busy_database_is_torn_or_fails_commits` sends a database in nine modes while its writer commits every few milliseconds. Release 0.4.0 refused all 60 attempts in seven modes,
and in the other two delivered files without their tables. Now all 54 copies were accepted at the first attempt and balanced, and no commit failed. Six expected failures pass. The parsers had 247 lines.
SQLite adds 11 MB to the unstripped binary, which the version table needs anyway.

Three harder variants ran once each. Every accepted copy balanced, and no commit failed.

| Variant | Accepted |
| --- | --- |
| The writer never pauses; 413 copies | 91 to 100% of the attempts in the three log modes, `DELETE` and `TRUNCATE`; 37% with `PERSIST`, 34% with an exclusive lock, 23% with `MEMORY`, 1% with `OFF` |
| 100,000 rows of 1 kB, and updates of the first 50 | the first attempt in every mode |
| The same, with updates of any row | the first attempt in the log modes, and 0 of 10 in the others |

## Wrong guesses

- I first let a database with a changing log send increments. With an index they [restart its chain](bugs/C1-growing-database-stalls.md): a 25.7 MB database over 15 contacts
  cost 76.4 MB on the link, against 45.9 MB in release 0.4.0. Without increments it costs 45.3 MB, and without the index 25.9 against 25.8. The price is that rows wait for a pause, a checkpoint or `max_delay`.
- The watch forgot a finished database, so each later commit looked like a first sighting and made a version. That affects file systems without leases, and a unit test found it.

## What remains

- A block that changed and changed back between its two reads went unnoticed. That tore 11 of 64 copies, and [is fixed](bugs/second-test-of-done-snapshots-and-hooks.md) at a cost to the second variant above.
- A writer without a journal leaves no evidence if it crashes or takes no POSIX locks. One that holds its lock beside an unused `-journal` file is taken to use that file.
- Between the arrival of a database and that of the empty version of its old log, a program at the base can apply that log. Closing this needs a flag in the manifest, on which the base would move the sidecars away.
- The tests ran on amd64, and those of the package also on 386. The macOS build only compiles.
