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

## What it costs

The tables are rebuilt at each start, mostly on one core, with one read for each repeated path. Ten times the
history took 13 times as long, slightly worse than linear. A saved snapshot of the tables would remove that, but
it is a third copy to keep consistent, and a year costs 4 s.
