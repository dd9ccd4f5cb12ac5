# Route around pieces that no ack will free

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
file of 8, and has no room for its assignments. The whole file does not fit the carrier beside 5 pieces of the split. That fleet
is not traced.

## Relays that visit once
The release gave the first relay 7/8 of its quota in pieces. That delivers 16 MB with three relays of 8 MB, and blocks the fleet
if the first relay is the only one. At that contact the station knows the same in both cases, so no rule gets both right.

The station therefore waits until overdue relays with one visit could together have held the file. Starting is then safe whether
they return or similar ones follow. It costs the trips of those first relays. Such a fleet may never bring an ack, so the station
stops at k pieces, turns to the next file, and repeats at three times the file's age. Two files of 16 MB arrive within 12 relays of
8 MB, at intervals of a day or a month.
