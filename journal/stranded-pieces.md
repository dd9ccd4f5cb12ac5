# Route around pieces that no ack will free

Superseded by [deadlock-recovery](deadlock-recovery.md), for blocked files.

This continues [claims-and-splits.md](claims-and-splits.md).

## Problem
Four endless waits remained. The promise check found the first two with real processes.

1. A 16 MB file left before anyone knew that the base had 12 MB. It filled a feeder and a carrier of 20 MB, and a later file of
   8 MB was undelivered after 40 days.
2. A station was wiped when 15 of 18 MB were on the only relay, of 20 MB. A later file of 8 MB never moved. Its claim also kept
   out every smaller file, unless the relay was a shuttle.
3. One fleet in 500 of the search was stuck (three stages, seed 1017).
4. Relays that each visit once carried no oversize file.

## An unknown base
| option | outcome |
| --- | --- |
| Send nothing until the base's quota is known. | Not built. The first trip of a fleet would carry and protect nothing. |
| No file takes more than half of a relay. | Not built. Two files of 9 MB still fill 20 MB when the base has 8. |
| A file leaves its own size free. | Chosen. If the file exceeds the base, so does the free space. |

This has a price. A file above half of a relay's disk waits for a relay that has heard of the base, which costs a new fleet one
round trip, and 28 days if no relay ever returns. Five tests filled a relay in that state, and now start from a known base or
after the timeout.

## Pieces of a lost file
| option | outcome |
| --- | --- |
| An incomplete file may take only a share of the relay. | Not built. Every file is incomplete until its last piece, so files above that share would never be delivered. |
| The station expires the file. | Not built. P4 asks for an explicit expiry, and the old disk or a late relay can still complete the file. |
| Carry the later file in parts. | Not built. The relay keeps each part until the ack of the whole file. |
| Relays publish their stranded pieces, and all nodes subtract them from the quota. | Chosen. |

With two such relays the 8 MB file is now split and delivered. With one, smaller files flow and the 8 MB file waits for an
operator, because 15 + 8 exceeds 20. The relay computes the hint, since other nodes see holdings only for the stations that they serve.

## What the search found
The search now has a shape in which stations lose sources. It no longer excuses a whole fleet whose split is suspended. It excuses
only a reported file that does not fit beside the pieces of undeliverable ones.

| seed | stuck state | fix |
| --- | --- | --- |
| 1017 | Two lost feeders timed out on different days. The split was suspended and claimed nothing, so a replacement took another file. | A suspended split keeps its claims for 14 days. Then it ends, so that other files can be split. |
| 1017 | That alone did not help. Indexes that one feeder held were routed through the other, which used up its share, so the split never resumed. | Routes minimize new assignments instead of hops. |
| 1063 | Stranded pieces took the route of a whole file, which then occupied the space of an older split. | Files that occupy a relay are split first. |
| 2024 | Five indexes were assigned to a chain of two relays, which later both met the base. Each took its copy, which left 10 distinct pieces of 14. | A connected relay loses the assignments that no route needs. |
| 2052 | A split file lost its source with 13 of 12 pieces on feeders, and nobody assigned them a route. | Such pieces count as stranded. |
| 2071 | A request made its file's pieces count as usable space. Another file then seemed to fit, and the request waited for it. | Pieces stay stranded until the split is active. |
| 3023, 3053 | A whole file on a feeder no longer fitted the carrier. Its space counted as usable, so the files that it kept out were not reported. | A whole file without a route is stranded too. |

After these fixes, `-fleets 100 -first-seed 1000` leaves none of 600 fleets stuck, with `utility` as one of three policies. Of 100
unused seeds with lost sources (`-first-seed 4000`), one is stuck. In seed 4006 the only feeder holds 8 stranded pieces and a whole
file of 8, and has no room for its assignments. The whole file does not fit the carrier beside 5 pieces of the split.

## Assignments that no longer fit
In seed 4006 a file of 10 pieces left whole, and its feeder was lost after 5. The other feeder was too small for that file's claim,
so it took the file of 8. The split then became active with 7 indexes on that feeder, one day before the feeder published the
file of 8 as stranded. The station kept previous assignments without comparing them with the usable quota, so the split stayed
active for good, and no other file could be split.

The station now drops the assignments that stranded pieces displace. The split is suspended on day 18 and times out on day 33.
The file of 8 is then split and delivered, and the file of 10 follows.

The first version overwrote a relay's held indexes with its kept assignments. That broke seed 7155 (three stages), where a relay
holds pieces without a route and was assigned more than its quota. Both seeds are tests.

`-fleets 200 -first-seed 7000` left 1 of 1,200 fleets stuck before this fix, which does not apply to it. In seed 7186 (three stages) a middle relay
of 20 MiB holds an older file of 12 pieces and 5 of a newer file's 11. The only carrier that is large enough for the older file
holds 5 pieces of the newer one. Why the carrier admitted those is traced in [deadlock-recovery.md](deadlock-recovery.md).

## Two stations
`TestAdditionalRelayResolvesTwoStationDeadlock` builds the deadlock of [two relays](../docs/scheduler.md#nearly-full-disks). With 2, 4 or 7
of 8 pieces on the carrier, both files are stuck. An additional feeder or carrier of 10 MiB delivers both, and a carrier of 6 MiB neither.
With 2 or 4 pieces and no additional relay, only eviction would help. Splitting a file whose claim is blocked might resolve the
other cases. It was not built, because claims are also blocked in ordinary fleets whose relays are full of small files.

## Relays that visit once
The release gave the first relay 7/8 of its quota in pieces. That delivers 16 MB with three relays of 8 MB, and blocks the fleet
if the first relay is the only one. At that contact the station knows the same in both cases, so no rule gets both right.

The station therefore waits until overdue relays with one visit could together have held the file. Starting is then safe whether
they return or similar ones follow. It costs the trips of those first relays. Such a fleet may never bring an ack, so the station
stops at k pieces, turns to the next file, and repeats at three times the file's age. Two files of 16 MB arrive within 12 relays of
8 MB, at intervals of a day or a month.
