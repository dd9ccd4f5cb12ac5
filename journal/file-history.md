# A year of file history

## Problem

3.65 million entries must answer `status` in 100 ms and `files PATTERN` in 1 s. Every delivery looks one up by ID,
path and content, and the base needs two copies that restore each other.

## Decision

Both copies are the same append-only log, so restoring is a set union. A pattern such as `*.2027.005` has no
useful prefix, so a sorted index would be scanned in full too; the log is scanned on all cores instead. Memory
holds offsets and 32-bit hashes, and a lookup reads the candidate to compare keys. Totals are counters.

`go test ./test -run '^$' -bench History -benchtime 1x` on a quiet 32-core EPYC VM, with the log in the page
cache. Seconds for the whole command, as the range of three runs; the last two columns are single runs.

| | year, 32 cores | year, 2 cores | year, 25 versions per path | ten years |
| --- | --- | --- | --- | --- |
| `status` | 0.011 to 0.012 | 0.008 to 0.011 | 0.011 | 0.014 |
| one name | 0.14 to 0.17 | 0.27 to 0.40 | 0.16 | 0.92 |
| `*.2027.005`, 10,000 matches | 0.23 to 0.27 | 0.39 to 0.46 | 0.29 | 0.91 |
| `*.S04?.*.202[7].00[5]` | 0.25 to 0.29 | 1.22 to 1.59 | 0.28 | 1.23 |
| start after SIGKILL | 3.4 to 3.7 | 3.4 to 3.9 | 10.7 | 48.9 |
| RSS after the start, MiB | 243 to 259 | 252 to 264 | 333 | 2,205 |

That is 51b562e, which skipped a path unless it contained the glob's longest literal. The third pattern missed the
target on 2 cores, because its longest literal, `.202`, is in every path. The scan now tests every literal.
I could time that only with `GOMAXPROCS=2` on an overloaded VM, where the third pattern took 0.75 to 1.13 s and
the second 0.88 to 1.27 s. It needs a run on a quiet machine.

## The start

The tables were rebuilt at each start, mostly on one core. That read both replicas, then the first one again, and one more record
for each repeated path. On one idle VM, ten times the history took 11.5 times as long; the earlier 13 compared two machines. The part
that does not scale is probably the path table, which grows from 49 to 490 MB and so leaves the processor's cache.

| option | |
| --- | --- |
| a snapshot of the tables | Not built. It would load fastest, but each save rewrites 100 MB per year of history while appends wait. |
| tables on disk | Not built. Every delivery would cost random writes, and the tables would need their own crash recovery. |
| serving before the tables are loaded | Not built. The base must know every delivered ID before it judges an ack or a piece. |
| **a log of the changes to the tables** | 32 bytes per entry instead of 141, only appended, and replayed by the code that applies a live entry. |

The worry had been a third copy to keep consistent. It is only a cache: each record names the last entry of both replicas, and
any disagreement deletes it. The real price is that a start no longer verifies old entries, so a background pass now does.

Start after SIGKILL on an idle 32-core VM, with the files in the page cache; three alternating runs:

| | a year, s | ten years, s | ratio of medians | peak RSS, MiB |
| --- | --- | --- | --- | --- |
| before (b889b15) | 3.33, 3.43, 4.15 | 39.3, 39.4, 41.2 | 11.5 | 282; 2,559 |
| summary | 0.96, 1.05, 1.17 | 10.0, 10.3, 10.9 | 9.8 | 135; 1,270 |

A cold start also reads 118 MB per year instead of 1,029. I had expected 0.5 s per year. In the first version's profile, table
inserts took 0.45 s, decoding 0.31 s, the ID table 0.18 s, and reporting the IDs to the ledger 0.19 s. The inserts now run beside the rest
and the report reuses its buffer, but that gained only about 0.2 s (on 2 cores).

Each 8,192 entries also have their newest acceptance time in memory, so `--since` skips older ones. Without that, a station
would still scan its whole history at each start for the intake of the last week.

## Ten years, and the libraries

With the summary, a base with ten years of history still needed 1,163 MiB and 13.2 s to start, and the history had never been
compared with a library. `experiments/history` in commit e730ecc ("Compare the history with Pebble, bbolt and SQLite") runs one
replica of each store: Pebble 2.1.7 with default options, bbolt 1.5.1, and modernc SQLite 1.64.0 with a write-ahead log and full
syncs. The libraries index only IDs and paths. The log also indexes content and digests, in the tables described below.

Each store got the same faults on 25,000 entries, 100 times each, and was then asked for every entry:

| fault | log and tables | Pebble | bbolt | SQLite |
| --- | --- | --- | --- | --- |
| SIGKILL during commits | 100 intact | 100 intact | 100 intact | 100 intact |
| one flipped bit | 18 intact; 82 report the loss of one entry | 50 intact; 50 exit | 20 intact; 21 errors; 1 exit; **58 wrong answers** | 10 intact; 15 errors; **75 wrong answers** |
| one zeroed page of 4 KiB | 18 intact; 82 report the loss of up to 31 entries | 50 intact; 50 exit | 12 intact; 88 exit | 100 errors, on up to 2,600 entries |
| the disk fills, and is freed | refuses, then continues | **exits** | refuses, then continues | refuses, then continues |
| a start on a full disk | works | **exits** | works | works |

A wrong answer is a changed or missing entry without an error. Power loss was not tried on the libraries, because two of them cannot run on the
file system that the tests crash.

The stores were then filled on tmpfs, on a 32-core VM, with a commit for each day of 10,000 SDS files. None quite reached ten years (36.5 million
entries) in the six minutes allowed. Single runs:

| | log and tables | Pebble | bbolt | SQLite |
| --- | --- | --- | --- | --- |
| million entries reached | 35.8 | 24.4 | 17.3 | 10.5 |
| start, ms | 21 | 73 | 3 | under 1 |
| anonymous memory after 10,000 lookups, MiB | 32 | 43 | 8 | 12 |
| peak RSS while filling, MiB | 92 | 69 | 1,505, with the mapped file | 39 |
| lookup by path, µs | 8 | 108 | 31 | 45 |
| scan for one name, ms per million entries | 35, on all cores | 375 | 104 | 508 |
| bytes stored / written per entry | 187 / 848 | 79 / 660 | 338 / 4,917 | 262 / 11,274 |

Every library fixes the memory and the start, and none is safe enough. bbolt and SQLite do not checksum their pages, and a missing entry means a file
that is delivered twice. Pebble is never wrong, but a full disk is a normal state for a base. Pebble could be configured to survive damage, or any of
them could serve as a cache beside the logs, but that keeps the logs, the replicas and the scan, which are most of the code. Neither was built.

**Decision: keep the logs, and move the index to disk.** I had rejected tables on disk above, for their random writes and their own crash recovery.
That was true of a hash table, and is not of immutable sorted tables: they are written in sequence, renamed into place and thrown away at any doubt.
A single table would have been simpler, but rewriting it costs kilobytes per entry at ten years, so there are levels. A merge runs as a coroutine of
`Maintain`, which keeps every disk operation within reach of the fault harness.

The prices:

- The tables take 48 bytes per entry instead of 32, now with a fourth key.
- Whether an entry is superseded was a flag in memory, and is now a lookup for each match of a scan.
- A full rebuild, after an upgrade or a repair, took 6.0 µs per entry at first, against 0.9 for the old tables in memory. A map without
  slices and a bucket sort brought that to 3.4 (3.4 to 3.8), or 13 s for each year of history.

With a year of history, the whole daemon starts in 0.16 s with 81 MiB, where it took 1.5 s and 227 MiB in the same run, beside other benchmarks.
