# The station's share of a small file

## Problem

After [bursts](bursts.md), `send` of a directory took 56 us of CPU for a file of 1 kB, as much as both hops of `rsync`. No other interface had been timed.
`bench/count/interfaces.py` showed a watch at 158 us, a repeated `send` at 126, and a request without sizes, which the command of release 0.4.0 makes, at 99.

Unless a table says otherwise, figures are from four cores of a 32-core VM with a load average of 45 to 150, on tmpfs. Its wall times vary by a factor of two, so the steps are compared by CPU time.

## The limit

| work for a file of 1 kB | us |
| --- | --- |
| the command lists it: `getdents` and `lstat` | 2.3 |
| eight system calls read it: `openat`, two `fstat`, two for the lease, two `pread`, `close` | 5.5 |
| SHA-256 | 0.9 |
| 1.3 kB are written to the spool, on tmpfs | 1.0 |
| sum | 9.7 |

These are shares of a profile, so they are the present calls' cost and no proven minimum.

## What each step gained

200,000 random files, three alternating runs of each commit.

| commit | step | daemon, us | command, us |
| --- | --- | --- | --- |
| 8a06dfbd | | 46 to 48 | 8.4 to 9.5 |
| 5c748fc8 | the tests for noise and for miniSEED read words, and the first only 512 bytes | 43 to 47 | |
| 2faab0a8 | 32 entries share a row of the version table | 41 to 45 | |
| ebea6500 | 8 system calls instead of 12, relative to the directory; one coder for a burst; no `source` for a member | 32 to 33 | |
| 86627de6 | a binary request; the command remembers only the paths that can collide | 28 to 36 | 4.4 to 5.4 |
| db0fd936 | a burst is tested for compressibility as a whole | 22 to 28 | |

The last step treats a burst as a chunk of a large file is treated. One compressible file among a thousand dense ones may thus be stored as it is.

## The other interfaces

- **A watch** takes a run of new short files from the head of its queue as a burst, and what that leaves returns to the head. A second queue for bursts would have given a full station's last space to
  newer files. The scan asks once for 64 paths whether they are new, and a task keeps its ID for the index. That removed five lookups of each file: 158 us became 61.
- **A repeated `send`** compares in the burst, which also stores a changed file as the next version: 126 us became 68. Two fifths of that are the lookups of each path and its ancestors.
- **A request without sizes** lets the daemon read them: 99 us became 40.
- **One `send` for each file** takes 20 ms, of which `courier version` takes 10. Two TLS handshakes and the daemon's threads take most of the rest. I changed nothing.

Three alternating runs of 100,000 files (20,000 for text and samples), at a load average of 80 to 115. No idle VM was free.

| interface | files a second: 8a06dfbd | now | us: 8a06dfbd | now |
| --- | --- | --- | --- | --- |
| a directory | 29,200 to 50,400 | 60,500 to 85,200 | 52 to 66 | 30 to 35 |
| many arguments | 23,000 to 30,800 | 43,900 to 58,200 | 77 to 82 | 38 to 43 |
| `--json` | 23,600 to 39,900 | 47,500 to 56,500 | 76 to 85 | 44 to 55 |
| the API, without sizes | 12,200 to 18,200 | 29,100 to 39,000 | 98 to 115 | 37 to 45 |
| a repeated `send` | 12,700 to 15,200 | 22,100 to 33,100 | 106 to 123 | 50 to 70 |
| a watch | 8,000 to 10,200 | 21,000 to 31,400 | 158 to 181 | 51 to 72 |
| acks | 60,000 to 100,700 | 80,500 to 122,100 | 9 to 18 | 10 to 19 |
| a directory on ext4, 50,000 files | 33,900 to 41,900 | 49,900 to 61,200 | 57 | 29 to 34 |
| a watch on ext4, 50,000 files | 8,000 to 9,500 | 14,600 to 16,700 | 154 to 169 | 70 to 94 |
| one `send` for each file, on ext4 | 40 to 47 | 41 to 44 | 19,000 to 20,100 | 18,500 to 22,600 |
| text | 16,300 to 27,100 | 31,000 to 44,400 | 79 to 106 | 67 to 78 |
| samples | 3,900 to 6,200 | 6,500 to 8,500 | 406 to 464 | 381 to 442 |

Over two hops, acceptance now takes 2.1 to 2.7 s, the relay 0.5 to 0.9 s and the base 5.5 to 6.5 s. Twice the rate of `rsync` allows 4.1 s in all on an idle VM.

## What a station holds

A station among 500 had peaked at 249 MiB with few pending files. Its heap profile had 79 MB: 39 of buffers, 21 of zstd encoders, and 8 of the filter in `sequence`. The rest is garbage up to the collector's
limit of 208 MiB, and 38 MiB of code. So a busy station reaches about 240 MiB by design, whatever its backlog.

It could also exceed that. 20,000 files of lognormal sizes around 11 kB peaked at 243 to 315 MiB in eleven runs. Two requests had 1,024 sources open, each with 128 to 256 KiB that no budget counted.
`ingest.Throttle` gives each request or queue 12 MiB, and the peak is 229 to 244 MiB. A budget for the whole station would let one hung share stop all sources. For the same reason an acceptance counts
for only a second. Several commands at once still add up.

## Ten million watched files

Sparse files of 128 bytes in 1,000 directories were accepted at 28,300 a second, with 76 us each and a peak of 230 MiB. The store took 7.0 GiB. After a restart the node was ready in 0.15 s, the first block
left after 0.11 s, the page took 0.31 s, and a relay had all files after 1.4 s. With two million, a contact had waited 35 s for the first scan. It no longer does if the tree has an index.

Beyond 32,768, **ignored files** are only counted, and a **failed file** becomes an entry of the index without a version. I rejected two simpler rules for those. Stopping at the limit, as with
refusals, lets unreadable files block the good ones. Forgetting them spends each scan's work time on the same first failures.

A search for one name reads only the table of names, at 0.13 to 0.17 s for a million files instead of 0.5. Most of that is reading pages.

## Uneven load, and rsync on three machines

`LAYOUT=uneven` gives lognormal sizes, three priorities, and directories from half of all files down to one. It costs nothing measurable: 28,004 files a second against 28,435 over two hops, on four cores of an idle VM.
Acceptance took 1.9 to 2.1 s, the relay 0.4 s and the base 4.5 to 5.0 s.

| machine | courier | `rsync -a` | rsync's us of CPU a file |
| --- | --- | --- | --- |
| that VM, three trials | 26,613 to 28,949 | 10,389 to 12,641 | 107 to 128 |
| the same, uneven | 26,999 to 29,361 | 10,100 to 11,544 | 122 to 138 |
| [an earlier idle VM](bursts.md#beside-rsync-in-one-run), with an earlier courier | 21,707 to 24,141 | 22,699 to 25,471 | |
| a load average of 170 to 200, one trial: uniform; uneven | 10,222; 6,804 | 12,779; 12,462 | 61; 63 |

The first two rows are 2.3 to 2.9 times rsync, but **I do not count the aim as met.** rsync took twice the CPU time there that it takes elsewhere, and I did not find why. Against its best rate, courier is 1.2 times as fast.
Twice that rate allows 4.1 s, which the base alone exceeds. Acceptance keeps its four cores about 85% busy, and its profile is flat: 29% reads the sources, 19% is the version table and 10% allocates. I changed nothing there.

## Files of 1.5 MB

Accepting 1 GB of incompressible files had become slower than in release 0.4.0, with 455 to 555 commits instead of about 160. Four coders held 120 MiB of the budget only to sample the chunks, which left 8 MiB to the files
that wait for a commit. A floor of 20 or 32 MiB for those gave 344 or 215 commits, but 32 would take a coder from compressible content. A chunk that no method would try now takes no coder, which gives 289 commits and the same payloads.
On an idle VM, acceptance took 0.78 to 0.87 s instead of 1.22 to 1.34. Those two builds also differ in other changes.

## Wrong guesses

- I took `isNoise` for a victim of disabled store bypass. That was not the case, and counting from registers gained little.
- The version's ID in each verification cost 50 more bytes for every file in memory, which `TestMemoryPerFileIsBounded` caught. It is now in the tracked file.
- I removed `GetMemberIDs` as a mere forwarder, but `node` found it through an optional interface, and no test noticed. A compile-time assertion now guards it.
- I blamed SQLite's `instr` for 5 s of a search among ten million. The pattern had no match as a glob, so the command searched twice.

## The index files stay

`index.log` is the only record of a resend that shares a kept copy, and of a loss, and release 0.4.0 reads it after a failed trial. Rows for the files that travel alone would be a third form beside it and the
sources in memory. `history.log` is the authority from which its table is rebuilt. `tips/`, `improvements` and the watch log are small caches whose owners need no query.

## What stands in the way

- **The profile is flat.** Beyond the limit's 10 us, 4 are SQLite and its log, 2 the closing of bundles, 3 the collector and the allocator, and 2 the command's own work. The table's one connection allows about 260,000 files a second.
- **Compressible files cost more:** about 35 us more for 1 kB of text, and 350 us more for 1 kB of samples, whose trials of array formats dominate. A burst could reuse its last guess, but a lost copy keeps its ID only if its payload can be reproduced.
- **A scan is one goroutine,** which limits a watch to about 30,000 new files a second. A tree with two files in each directory takes twice the CPU time.
- **Files that were accepted under 0.4.0** still have a source of 640 bytes each. Relays hold their pieces under their own IDs, and their spool files are no batches.
  300,000 of them peak at 395 MiB after the upgrade, against 382 at a start of 0.4.0. Rewriting them as members would lower that only after the first start, which must read `index.log`, and would give up the pieces on relays.
- **`store.Station` still declares 257 methods, against 298 before.** `lookup`, which it embeds, has the queries that only read. `exports` and `deferral` have their own locks. Kept copies, deltas, resends and reviews
  change the graph of sources under one mutex, so a move would only export that mutex.
