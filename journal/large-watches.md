# Watching ten million files

## The problem

Release 0.4.0 took 2,693 MiB at the peak for a watch with a million files, and 97% of a core while idle. Three things grow with the tree:

| state | cost of a file | when |
| --- | --- | --- |
| a tracked file, from its first scan to its acceptance | about 400 bytes | an archive appears, or the state file is lost |
| a verification | about 50 bytes | for as long as the file exists |
| a lookup of the newest version, and of the path's ancestors and descendants | 3 to 5 queries in each scan | until the file is delivered |

## Options

**One row for each file,** keyed by its fingerprint, was the first plan. A random index costs 41 us a row in SQLite
([sqlite-on-vfs.md](sqlite-on-vfs.md)), and a scan would read ten million rows in random order. **One row for each directory** is one read
beside the directory's own, and 28 bytes a file. It cannot be the only form: a directory of 10,000 files that gains one file in each scan would
write 2.4 GB a day to flash. So recent verifications stay in the map and its log, and move to the rows only when the map has 65,536. A
small watch therefore never has an index, and release 0.4.0 still reads its state.

**A window of tracked files** bounds the first cost, but each window needs two scans and a settle time. Ten million files are 300 windows, and a
scan takes a minute. **A first-seen time for each file on disk** doubles the writes. The choice is a **watermark**: a scan remembers the newest
change time among a directory's untracked files. One settle time later, a file that is not newer than that has not changed since. This compares the
file system's clock only with itself, and needs no state on disk. A step back of that clock can make a file travel early, and then again.

The scan then offers those files itself, 8,192 at a time. It stops after twice the time that it needs to walk the tree, so that new files in
other directories are still noticed, and the next scan starts at once.

An index entry has the ID of its version. "Is a pending member, or is settled" is a test in two ID sets, so a scan needs no query,
not even after a restart.

## Measurements

`bench/count/station_backlog.py BINARY COUNT watch`; the figures are in [station-bundles.md](station-bundles.md#measurements).

Two million files on tmpfs were accepted at 6,800 a second, with a peak of 228 MiB, on a busy VM. After a restart, the first contact was not done for 57 s, because it waits for the first scan.
Of the scanning goroutine's 17 s of CPU, 7 went to the birth time of each recent file and 4 to the ignore patterns. The first is now sampled, and the second mostly ends at one byte; the scan was not timed again.
Ten million have not been run, because they need over 15 GB.

## What still grows

- **Failed files** stay tracked. [Refused ones](station-bundles.md#memory-that-still-grew-with-the-backlog) are counted beyond 32,768.
- **Files on FAT** keep their verifications in memory. Files on tmpfs did too at first, because a write through a mapping changes no stamp there. A scan now
  hashes a sixteenth of the indexed ones, chosen by fingerprint, which needs no state.
- **One directory** is listed whole, at about 200 bytes an entry.
- While files are deferred, `files` does not name them, `status` counts them as changing, and no day from the oldest on is complete.
- A scan costs about 6 us a file in `lstat`, so ten million files take a minute in every five. Only change notifications would avoid that.
