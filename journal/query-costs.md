# What each command costs on large nodes

## Problem

[The desk view](desk-view.md) had timed nine commands and sixteen pages of one base. `bench/scale/time_interfaces.py` takes any running node and times about sixty, and `make_large_nodes.sh` builds the nodes:
a base with 500 stations and a history of 10 million, a station and a relay with 10 million pending files, and a base with a million real deliveries. On the cluster's live base, with 2 million files, the
same script showed `request list`, `prune` and `scenario export` beyond its timeout of 5 s.

With a hundredth of the files, only the whole lists took a second at the station, the relay and the real base, so no test had shown the slow commands below. Most of them listed all files and
dropped nearly all afterwards. The large base of this entry has the seed 7, and that of [the manual](../docs/measurements.md#commands-and-pages) 11.

## Changes

The VM was busy, so the figures are the daemon's CPU seconds. A range has three alternating trials against commit ebd83c81, and the other figures are single. Each row has its own cause.

| Request | Before | After | Change |
| --- | --- | --- | --- |
| `request list`, a million deliveries | 7.0 to 9.5 | 0.02 at most | A scan takes the requested IDs, and looks up their offsets. |
| the same at the large base | over 57 | 0.11 to 0.23 | The catalogue omits the other IDs too. |
| `prune`, a million deliveries without old versions | 4.0 to 5.5 | under 0.01 | A scan takes the offsets of the repeated paths from the table `contents`. |
| `files DIRECTORY/GLOB` at the large base | 1.8 to 2.2 | 0.07 to 0.22 | The name filters test each literal name of a glob. |
| `expire DIRECTORY/GLOB` at the station | 1.5 to 1.8 | 0.01 to 0.04 | The literal start of a glob is a range in the index of paths. |
| `files '*NAME.*'` at the large base | 2.6 to 3.1 | 1.7 to 1.9 | `bytes.Contains` for the longest literal precedes the automaton. |
| `files '*.xyz'` there | 8.0 to 9.0 | 5.7 to 5.9 | The same, and the catalogue's entries use the prefilter. |
| `files --state expired` at the station | 2.2 to 2.5 | 0.7 to 1.0 | A scan skips the days without an expiry, and drops other entries on all cores. |
| `files --by-day` there, after one expiry | over 48 | 3.2 to 3.8 | The day's totals count, and only its expiries are listed. It had listed every pending file of that day. |
| the same | 3.2 to 3.8 | 1.8 to 1.9 | Memory keeps which segments have no expiry. |
| the same | 1.8 to 1.9 | 1.0 to 1.1 | Of a batch that a bundle divides, only the shorter side is read. |
| any request, with a standing pattern that matches 2 million files | 16 | 0.33 | The search, which also follows each contact, opens only new records. The first after a start still takes 25. |

Three commands needed memory in proportion to the fleet:

| Peak RSS | Before | After | Cause |
| --- | --- | --- | --- |
| the base, for `files '*[#%]'` | 1.5 GB | 0.56 to 0.59 GB | A heap's array kept each popped cursor, and so every opened record. |
| `expire --fleet` for one file | 2.8 GB, unfinished after 20 s | 60 MB, 0.3 s | It listed the pending files of all stations, and asked again for each match. |
| `scenario export` of a million files | 2.0 to 2.3 GB | 0.62 to 0.69 GB | It kept and cloned every field. |

The other commands that change a node took, once each on the busy VM: 0.02 to 0.15 s for `relay mark`, `trip`, `send`, `confirm`, and `request` with an ID, a path or a name; 0.3 to 0.6 s for
`init node`, `log --request`, `config push`, a push to one node, and `revoke --keep-known-files`; and 1.2 s for a push to all 2,500 nodes. `backup`, `disk sync`, `plan import`, `ack import` and `group add` were
not timed on the large nodes.

## Not built

- **A column for the expiries of a segment** would also serve the first scan after a start. It needs a new schema, and the formats are frozen.
- **A filter of names for each batch at a station** takes 12 MB at 10 bits a name, of the 26 that a watching station has left. On disk it needs a new table. A name costs 0.06 s for each million pending files without it.
- **One pass instead of two for a pattern that matches nothing.** The search contains the pattern, but would then cost every exact name its index.

## Wrong guesses

- I took the known cases, names and globs at a station, for the worst. They took 0.6 to 2.5 s, and `request list` without any request took over a minute.
- My first version of the name filters for globs gained nothing. `day-2/caf*` is also read as station `day-2` with the glob `caf*`, which has no literal name. A scan now drops that reading unless the history has such a station.
- `BenchmarkParkedRelay` stalled for 90 s on each day from the eighth on, which looked like a stuck contact. With 44,000 payloads, bundles close 173 s apart during a lasting contact. The
  contact waits up to 90 s for the last one, and the benchmark's clock stands still meanwhile. I read that from the code and the nodes' status, and stopped the run after 11 of its 30 days.

## What stands in the way

- **A glob or a text without a literal name reads the whole history,** at 0.19 CPU seconds a million. A year at a million files a day would take about 9 s on 8 cores, unless `--since` or `--station` bounds it. That size was not built.
- **A pattern without three literal characters in a row** opens the whole catalogue twice: 46 CPU seconds, and 14 to 16 s on the busy VM. At the station it takes 6 to 9 s.
- **`request expedite` returns its matches in one response.** For 2 million matches the base grew to 4.9 GB and had not answered after 60 s. It needs a streaming endpoint beside the one that commands of 0.4.0 use.
- **`recover` at a base** lists every pending and every delivered file, besides reading the delivered ones. It had printed two lines after 15 s.
- A list of the history looks up each file's version, which is 45% of the daemon's time for `files`. `checksums` also looks up each ancestor of the path.
