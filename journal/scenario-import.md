# Generating and importing scenarios

## One generator or two

The reference scenarios are defined by a Python program, and the product needs a generator in its binary. With Go's own
random numbers, "govan, seed 101" would have meant two different scenarios. Seeds matter: flooding has a `byte_p99` of 38 h
on seed 1 and 75 h on seed 102. So the generator reproduces Python's Mersenne Twister and its distributions, 100 lines,
and a test compares every row of `smoke` and `dropout` with the program's output. Added features draw random numbers only
when a description uses them, so the reference presets do not change.

That was later reversed. One shared stream made every what-if noise (`contact-log.md`), and the copy of Python's generator
could not survive separate streams. The presets keep their distributions, but a seed gives other contacts. Two tests showed
that they had depended on the old draws. `TestDeadOrAwayRelays` had a geometric mean of 1.17 on the new ones, against its limit
of 1.15, with no change of the policy; its old scenarios were stored, so that its workload stayed the same. The default
`fixed-code` left 1 of 200 files of `smoke` undelivered, probably because it needs eight carriers for a file; with 4 shares it
delivers all.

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

That rule was itself wrong. A link that is still up when a trace ends has an `up` without a `down`, which is normal for The
ONE, and one such link made the importer drop every contact of over a day in the whole trace. A repair for one damaged data set
had become the reading of the format. Now The ONE's traces are never repaired, and a dtnsim2 trace only if at least 100 events,
and over 1%, lack a counterpart away from its ends.

## ION is a command language

The first reader treated an ionrc file as a list of contacts. `ionrc.pod` and `ionadmin.c` show that it is a series of commands
against a table, so the reader now keeps that table. Reading them for the seven known faults found five more: `q` ends the file,
a command is selected by its first letter, a start of `0` is hypothetical whatever the stop, an overlapping contact is ignored,
and numbers are read by `strtol` with base 0, so `010` is 8 and node `0.16` is node 16. HDTN's router reads `rate` only if
`rateBitsPerSec` is absent, not if it is 0.

A stop time of `-1` on a scheduled contact is not in the manual. The two versions of `ionadmin.c` that were read refuse it, and
ION's later API uses the maximum time as the marker that `-1` stood for. It is read as a contact without an end. No parser or
manual of dtnsim2 was found; its syntax is taken from the report in The ONE that writes it.

## Default roles and workload

Choosing as station the node that meets the base least often picked a DieselNet bus that hardly appears: its default
workload was 4 files. The choice is now among the busier half of the nodes. The default workload is 10% of the maximum
flow after the last offer, so that the bound is finite by construction.

## Spreadsheets

Mechanically written variants of the inputs (196 of three CSV files, 43 of plans and traces, 27 of a fleet description)
gave no silent misreading of a value, and every refusal named its cause. They did show two failed exports being accepted:
an empty description generated `govan`, and a `files.csv` with only a header gave latencies of 0. Both are refused now.
