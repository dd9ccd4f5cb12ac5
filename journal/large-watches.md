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

## Millions of files in one directory

A scan held a directory's sorted entries and its whole index row. With 3 million files in one, the station had reached 1,015 MiB when I stopped it, at 2,998,274 accepted files.
The file system lists names in no useful order, so some bounded form of sorting is needed. Only the last option was built.

| option | why not |
| --- | --- |
| the order of `readdir`, cut at names whose hash ends in zeros | One pass. But each new or deleted boundary hides the index entries behind it, and those files are hashed again. |
| one pass for each range of hashes | Files are accepted in a random order. A random row costs SQLite 41 us, and the ID ranges of a day fragment. |
| an external sort | 250 MB of writes to flash in each scan of ten million names |
| **one pass for each range of names** | chosen |

A pass keeps the names of its range packed, at 6 bytes beside their characters, up to 16 MiB. If they do not fit, it keeps only samples, whose quantiles give the next ranges.
That rule is recursive, so a directory that grows during a scan needs no other. The entries thus arrive in the same order as before, and a directory that fits is read once.

The index has a row for each *part* of up to 32,768 names. The boundaries are stored, because computed ones would move whenever the oldest files are purged. A part that overflows is cut in
the middle: a cut at the limit would shed a part of one name for each new file. The second half inherits the row, the watermark and the counts of unoffered files, so a split hashes no file again.
Reading the code exposed another case: one new file in each of a thousand large directories kept all their rows in memory until its task ended. Waiting listings now hold 262,144 entries at most.

| 128-byte files on tmpfs, one run each on a busy VM | peak RSS in MiB | us of CPU a file |
| --- | --- | --- |
| 3 million in one directory, before | 1,015 | 96 |
| the same with a window of 24 MiB | 254 | 71 |
| with 16 MiB, shorter names and the default settle time, whose scans count too | 238 | 94 |
| 3 million, uneven: half in one directory, three priorities | 254 | 96 |
| 6 million, uneven | 254 | 96 |

**The price is quadratic:** ten million names of 20 bytes need about 20 passes in each scan. That size was not run in one directory. With 3 million, a station without new files used 32% of a core over two minutes
soon after a restart, and 57% with the uneven 6 million. My first rule for the number of ranges counted samples instead of bytes, and recursed without end at the tests' small limits.

## What still grows

- **Failed files** stay tracked. [Refused ones](station-bundles.md#memory-that-still-grew-with-the-backlog) are counted beyond 32,768.
- **Files on FAT** keep their verifications in memory. Files on tmpfs did too at first, because a write through a mapping changes no stamp there. A scan now
  hashes a sixteenth of the indexed ones, chosen by fingerprint, which needs no state.
- **A data set** keeps the path of each member in memory while its marker is accepted, and **`send`** lists each directory whole, in the command.
- While files are deferred, `files` does not name them, `status` counts them as changing, and no day from the oldest on is complete.
- A scan costs about 6 us a file in `lstat`, so ten million files take a minute in every five. Only change notifications would avoid that.
