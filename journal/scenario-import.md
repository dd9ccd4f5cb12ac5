# Generating and importing scenarios

## One generator or two

The reference scenarios are defined by a Python program, and the product needs a generator in its binary. With Go's own
random numbers, "govan, seed 101" would have meant two different scenarios. Seeds matter: flooding has a `byte_p99` of 38 h
on seed 1 and 75 h on seed 102. So the generator reproduces Python's Mersenne Twister and its distributions, 100 lines,
and a test compares every row of `smoke` and `dropout` with the program's output. Added features draw random numbers only
when a description uses them, so the reference presets do not change.

## Up and down events that do not pair

The first rule was the obvious state machine: ignore an `up` while up and a `down` while down. Every trace imported, the
counts matched the data's documentation, and the result was wrong. It showed only because the MIT Reality trace was
too slow to simulate.

| rule | contacts over a day in days 260 to 281 | their share of all contact time | simulation of flooding |
| --- | --- | --- | --- |
| ignore repeated events | not counted | not counted | the first 7 days did not finish in 100 s |
| in a pair with unequal event counts, drop an `up` that is followed by another | 183 | 91% | not run |
| in such a pair, also drop contacts over a day | 89 | 87% | over 50 s |
| if the trace has lost any event, also drop all its contacts over a day | 0 | 0 | 3 s |

The trace has lost events of both kinds (41,770 `up`, 42,710 `down`). A lost `down` followed by a lost `up` leaves the
counts equal and joins two meetings that are months apart. The false contacts made a permanently connected mesh, on which
any policy looks good. In HYCCUPS, by contrast, every pair's counts are equal and repeated events are real overlaps, so
there the contacts are united. The importer tells the two cases apart, and reports what it drops.

## Default roles and workload

Choosing as station the node that meets the base least often picked a DieselNet bus that hardly appears: its default
workload was 4 files. The choice is now among the busier half of the nodes. The default workload is 10% of the maximum
flow after the last offer, so that the bound is finite by construction.

## Spreadsheets

Mechanically written variants of the inputs (196 of three CSV files, 43 of plans and traces, 27 of a fleet description)
gave no silent misreading of a value, and every refusal named its cause. They did show two failed exports being accepted:
an empty description generated `govan`, and a `files.csv` with only a header gave latencies of 0. Both are refused now.
