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
