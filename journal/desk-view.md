# A desk view for 500 stations

## Problem

`bench/scale/deskload` generates what a base knows of 500 stations and 2,000 relays with 30 million pending files. A station names 16,384 of its members, so the catalogue has 6.9 million entries in an estimated
110,000 sealed records. Every report opened them all, at about 150 us a record, and diagnosed each file under the node's mutex. The charts and the arrival model scanned one to two months of history.

| Seed 1, 3 million deliveries, 8 cores of a busy VM | Before (one request each) | After (slowest of three) |
| --- | --- | --- |
| first `status`; first page, in seconds | 68; 88 | 0.30; 0.39 |
| `/`, in kB | 2,726 | 65 |
| the list by day | over 120 | 1.2, and 0.8 after the last row below |
| one day | 99 | 0.44 |
| one state; one reason | 15; 18 | 0.46; 0.44 |
| peak RSS in MiB | 4,944 | 584 |

I stopped the first run after these requests. [The measurements](../docs/measurements.md#commands-and-pages) have another seed on an idle VM. The changes were not timed one by one, except where a row says so.

## Decisions

| Change | What it removes | Cost |
| --- | --- | --- |
| Each entry's ID, size and times stay in memory, and equal neighbours form a **run** with one diagnosis | Opening records for reports, days and filters. A pass takes 0.4 CPU s against 17 for opening them. | 44 MB |
| A Bloom filter of each record's paths and trigrams | Opening records for a search, and for the pending versions of growing files | 256 bytes a record |
| A sample of each station's deliveries follows the log with a cursor | The scans of a month after contacts and for the charts | at most 250,000 files |
| The history's totals, segments and IDs are rows | Encoding and writing all of 180,000 totals for each 8,192 entries | a rebuild of the table |
| A scan looks up versions only for the entries that its caller takes, and skips segments by station and marker | 65,000 lookups before the first row of a page | 33 bytes a segment |
| The charts and the grid are computed beside the requests | Waiting for them. A page says so while it has none. | up to 3 minutes of age |
| Runs for the list by day ignore bundles | A third of that page: 0.9 to 0.7 s on the busy VM | |

I considered three other layouts, and built none. Totals for each record fail because about a quarter of the records straddle a bundle or a midnight, and would still be opened. All paths in memory would take
about 150 MB more. Rows in SQLite would copy what gossip replaces record by record.

One sample for the fleet would leave a quiet station without a latency, so each station has its own rate. The rate is a power of two of a hash of the ID, which lets the arrival model thin the
pending and the delivered files of a station alike.

## What the pages claim

The base learns of a file only from its station's report. A tile therefore gives the age of the reports, says `unknown` where it said `0 B`, and the backlog chart shades the time that is not all reported.

Three quarters of the 30 million files have no name at the base, but the stations' coverage of closed days has their IDs. They count as backlog, and make their days `incomplete`. I first did that for every file
without a name, which changed `TestDayIsUnknownIfAReportOvertakesTheCatalogue`. It now applies only beyond the 16,384, where no name is on its way. A station's own count was no substitute, because it
includes the files whose acks are still travelling. The unnamed files since the last closed day are missing unless they are in a bundle: the page counts 26.8 of the 30 million.

## A station's lists

With a million members, each filter of the search page read every row, in 5 to 8 s. One diagnosis for each bundle brings that to 0.01 s. A path now uses the index: 0.04 s against 0.9. Letting SQLite look
for a name's text gains only about a third, because it still reads every page. gob in place of JSON cut the client's CPU time for the whole list from 14 to 10 s, and formatting is most of the rest.

## What stands in the way

- **A year at a million files a day was not run:** its two logs would take about 100 GB. The totals, and so the grid and the days, have their full size here. The first sample after a start would read
  30 million entries in the background. `files NAME` reads the whole log, at an estimated 0.05 s a million on 8 cores, while the page stops and offers to continue. An index of names would fix both.
- A pattern without three literal characters in a row opens the whole catalogue: 10 s on the busy VM for the command. The page stops after half a second.
- After a start, `files` waits about 3 s for the summaries. Half of that is X25519.
- Each listing looks up the newest delivery of every file that is being written, which is 0.1 s for 10,000.
- Files with pieces of their own are still diagnosed one by one, so a fleet of 0.4.0 stations gains less.
- The 600 MiB were measured with one contact, and the earlier 500 MiB of 1,000 contacts with a small catalogue. Nobody has run both at once.
