# Finding a file by what a person types

People paste what courier has printed, and type fragments. A destination, `STATION/PATH`, `HHZ*002` and a decomposed name all
gave "No file matches", which reads as "the file does not exist".

## Three strictnesses
One lenient syntax for every command would be simplest, but `expire 'north/*'` would then give up a whole station, and a script
that asks for `frame-1` would be told about `frame-10`. So `expire` and `prune` take paths only, other commands also take
`STATION/PATH`, and a search matches anywhere. `files` searches only after an empty result, and says so.

## Speed
A scan skipped records that lacked the glob's literal text, so `*[xyz]` ran the backtracking matcher on every name of 3.65 million
paths. A bit-parallel automaton now rejects paths in one pass for any glob. It may pass too much, and the library still decides,
so a random test needs to check only that it rejects no match.

| year of history, 2 cores, 9 alternating runs | literal prefilter | automaton |
| --- | --- | --- |
| `*[xyz]` | 2.3 to 3.3 s | 0.34 to 0.70 s |
| `absent` | 0.72 to 1.4 s | 0.26 to 0.53 s |
| a text that one file matches | 0.84 to 1.1 s | 0.64 to 2.6 s, median 1.2 |

The last row is unexplained. It is the benchmark's first whole search after a start. Inside one process it costs 251 ns a record,
against 241 for `absent`. I guessed that a search for more than 8 bytes is slow on that processor, and searched for the last 8
only. That gave 0.64, 1.1 and 1.2 s, and I removed it.

## The first seconds after a start
That row was not about the text. The base was still doing two other things, and the benchmark's first whole search met both.

- **It decoded the whole history to find the unfinished versions**, which the list by day needs and waited for. The
  [summary](../docs/formats/history.md#checkpoint) now has their offsets. Each append keeps that set exact, and pays a lookup only if
  its entry, or another of its path, is unfinished.
- **It fitted the arrival estimates**, to every file that was accepted after a point 30 days ago. The benchmark's history began on
  1 January 2027, a week before the machine's date, so the fit read 3.65 million files instead of 300,000. That was an error of the
  benchmark, whose history now ends today. The fit's slices also grew by appending, and each segment of a scan allocated a window
  of 256 KiB, so the collector took much of the second core.

A glob with braces ran one automaton for each alternative. They now share the 64 bits of one.

Each column adds to the previous one. The figures are seconds on 2 cores of an idle VM, over three trials of three requests.

| | corrected benchmark | summary, one automaton | fewer allocations |
| --- | --- | --- | --- |
| the list by day, just after a start | 1.02 to 1.21 | 0.02 to 0.04 | 0.02 to 0.03 |
| a text that one file matches, just after a start | 0.68 to 0.81 | 0.62 to 0.96 | 0.38 to 0.45 |
| three alternatives, just after a start | 1.27 to 1.67 | 0.68 to 0.87 | 0.50 to 0.52 |
| three alternatives, later | 0.66 to 0.70 | 0.39 to 0.49 | 0.35 to 0.42 |

Testing the flag without decoding would have needed no new format, but the list by day would still read 500 MB after each start,
from a cold disk after a reboot. The price of the summary is version 2 of the tables. The first start after an upgrade rebuilds
them, in 10 to 11 s and 112 MiB for a year of history.

A search for a text still reads the whole log, so from a cold disk it takes as long as that read. That was not measured.
