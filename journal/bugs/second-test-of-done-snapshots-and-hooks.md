# A second test of `done`, SQLite snapshots and the hook

A tester (a model) who had not written [the wait for acceptances](../done-during-acceptance.md), [the snapshots](../sqlite-snapshots.md) or
[the hook's checks](../hook-durability-and-mappings.md) tried to break them on real processes. Each figure is one run on a busy 32-core VM.

## A page that changes and changes back

**How it showed.** A C writer switched two distant rows between two values, about 200 times a second. 11 of 64 copies by `send` had one row of each value: 5 of 16 with
a rollback journal, and 6 of 16 with `MEMORY`. The earlier tests only added to their values, so no page ever returned.

**Cause.** A frozen copy takes two equal reads of a block as proof of its content in between.

**Fix.** The first read must be consistent by itself, and the second only has to equal it. That holds if the main file's stamp and change counter are the same before and after that
read, or if one log or journal has covered every write meanwhile. The read is checked every 4 MiB, so a repeat starts right after a commit, with a whole pause ahead of it.
0 of 64 copies were then torn, and all were accepted.

**Cost.** A database without a log is refused if it commits more often than the station can read it. One of 205 MB was listed as `failed` with a commit every 2 ms, and arrived
with one every 0.3 s. A logger that only appends was safe before, but nothing outside SQLite shows that it only appends. Increments keep the old rule, and now continue for a `failed` file, so its rows still leave.

**Rejected, by argument.** More reads do not help: a page that has its other value for the fraction f of the time passes n reads with probability f(1 - f)^n. `integrity_check` sees no swapped value.
Letting SQLite replay each journal would name the pages of each commit and remove the cost, but a journal can live for less than a millisecond.

**What remains.** With `locking_mode = EXCLUSIVE` or a log, the counter does not move, so a write within the resolution of the timestamps is missed. That is 2 s on FAT.

## A checkpoint that waits for the station

A logger had a busy timeout of 0.3 s, and a second connection ran `wal_checkpoint(TRUNCATE)` every 0.3 s with one of 30 s. Three copies of 411 MB failed 14 commits, because
such a checkpoint holds the write lock while it waits for the station's read lock. The station now polls for those locks every millisecond, and releases its own. No commit then failed, and the slowest took 34 ms. All three copies were refused, because that writer updates rows at random.

## `done`

| Trial | Result |
| --- | --- |
| One file from a mount of 300 kB/s; three of them with `disk sync`, and at a restored station | `done` only after 99, 109 and 112 s, with every file |
| 9,001 files and one that compresses, started after `done` | withdrawn at once, and `done` with all. A relay of 0.4.0 had all too, but counted them only seconds later. |
| A listing of 30 s | `done` only at its end |
| A killed `send` | `done` at once |
| A burst of 3,000 watched files over 30 s with default settings, and a contact 28 s later | **`done` at 21 and 31 s, between the batches.** The first scan had ended the wait for good. Each scan now decides again: `transferring` from 10 s to 41 s. |
| A file every second with default settings | **`done` after 60 s**, with as much left behind as at the start. The wait now needs the next batch to be twice the size of the newer files: 10 s. |
| A stopped `send` beside a watch that adds a file every 2 s | **No `done` in 170 s,** because each offer restarted the limit. The station now counts it from the command's last acceptance or the start of the contact: 90 s. |
| 9,000 files in bundles, and a watched file every 6 or 0.1 s | `done` only with all bytes, and between each two batches. The relay's `pending_files` counted bundles, not files. |
| A relay of 3 MB and six slow files of 5 MB | `done` when the `send` ended, after 109 s, with nothing on board. With a fast source it showed all six, as release 0.4.0 does. |

A burst whose first file settles more than 10 s after the start of the contact still gets `done` first, as the manual says.

## SQLite, without a find

27 combinations gave 514 copies before the fix and 523 after it, and each passed `integrity_check` and a balance of two tables. They covered a writer that is killed or paused at random in six journal and
locking modes, `VACUUM`, `ATTACH`, switches of the mode, a connection for each commit, `wal_checkpoint(TRUNCATE)` on 60 MB, another user, tmpfs and mergerfs. No writer reported a failed commit without a
busy timeout. One paused writer exited once without a message, which 12 repeats did not reproduce.

Eight watched databases, four under `remove_when`, went through a full quota, `expire`, a restart and four resends while their loggers ran. All 108 files at the base were intact, and together had every row.
The interval in which a `-wal` from release 0.4.0 lies beside a newer database was not measured, and stays a known issue.

`send` during repeated `cp` over a database gave 42 whole copies and no mixed one, but 15 empty files. `cp` had truncated the file and then paused, so it was not a database at that instant.

## The hook

- After 32 uploads to a mergerfs pool of three ext4 images, or to one of those disks, copies of the images had every file. The remotes were paths, aliases, a link, a directory that forbids renames, and odd names.
  With `union` and `combine` of local disks, 6 of 6 uploads were not durable. That is [fixed](../built-in-uploader.md) since.
- Mappings from before and during a run were judged rightly with four hooks at once.
- **A hook that ran `touch` or `sqlite3` and then left a stub never archived a file** (5 of 15 ordinary hooks). Without a process ID, its close looks like that of a mapping. Such a run is now repeated with the
  upload copy, which no other program knows. It costs that hook a second upload of each file, and a file that is too large for a copy stays unarchived. Telling the two apart by the order of the reads was rejected, because a mapping can end during the hook's read.

## The changed tests

The watcher's fake station never reported a database, so no Go test reached the emptying of a delivered sidecar after an ordinary acceptance. The old test had, and it is back. Two states of the deleted
parser's table lacked a successor: an empty journal, and a transaction that has only reached its journal. The history case passed if a signal ended its checker. `empty_wal` and `obsolete_wal` still fail with release 0.4.0.
