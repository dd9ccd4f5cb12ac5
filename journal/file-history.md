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
