# Split a deadlocked file among the free space

This continues [stranded-pieces.md](stranded-pieces.md), and supersedes its decision not to split a blocked file.

## Problem

Three deadlocks were known in which the free space could have carried a file: seed 7186 of `TestNoFleetStopsProgressing`, two stations whose
missing piece fits the feeder, and two stations with an additional relay that is smaller than the files.

In seed 7186 a feeder lacked room for the oldest file, of 12 pieces. Every newer file on that feeder therefore inherited its position, including one
with only 2 of 11 pieces there. That file spread to the only carrier that was large enough for the older one. The older file then filled the middle
relay, so neither could pass whole. Six more pieces would have completed the newer file, and six fitted.

## Options

| option | outcome |
| --- | --- |
| Let only one file inherit a position. | Not built. Relays would choose from different hints, and it does nothing for a claim that arrives late. |
| Take any piece that the base lacks. | Not built. Without a plan, the last free space goes to pieces that complete nothing. |
| Publish blocked pieces as stranded. | Not built. After a blackout, every full relay would tell the operator to expire files. |
| Plan a split with free space in place of quotas. | Chosen. It needs no new record, and ends all three deadlocks. |

Claims are also blocked in ordinary fleets. So this **recovery split** starts only for the fleet's oldest claim, 14 days after acceptance by the base's
last report, and only at a station that has a file above an eighth of the smallest disk.

## What longer searches found

| seed | stuck state | fix |
| --- | --- | --- |
| 10213 | The first version took a full shuttle for deadlocked, and its split spoiled the order in which a shuttle regains its space. | A relay that meets both ends is never deadlocked. |
| 10171 | A shuttle started a file in the space of an active split. | Shuttles honor that one claim. |
| 10925 | An open split ignored the active split of another station. | It waits. |
| 10334 | After a loss, the relays could carry 13 of 15 pieces outside their reserves. | A suspended split may use the reserves. |
| 21920 | Two replacement feeders had so far only met each other. A route through both filled them with the same pieces. | A redundant index gets no longer route than the others. |
| 22424 | A feeder had room for its 10 assigned pieces, and demanded room for all 14. | After 14 days it needs room only for its assignment. |
| 30651 | The first form of that fix applied at once. The assignment then grew after a loss, and did not fit. | The 14 days. |
| 31732 | Further pieces of a split needed no room for the rest, and took that of a file which was started later. | They need room for the whole assignment. |
| 30284 | The base lacked 5 pieces, and a feeder with room for 10 demanded room for its assignment of 14. | After 14 days it needs room only for what the base lacks. This came last, and a repeat of the search from 40000 found the same one fleet. |

Each row below is 3,000 seeds of six shapes, which were new to the version that ran them. The fixes were not measured one at a time.

| first seed | stuck in 0.2.0 | stuck with the fixes so far |
| --- | --- | --- |
| 20000 | 10 | 5, with the first four |
| 30000 | 6 | 3, with six; two of them pass in 0.2.0 |
| 40000 | 5 | 1, with all |

Seeds 10000 to 12999 had 9 stuck fleets in 0.2.0, and were used for development. The earlier ranges were not searched again with all fixes.

## What remains

Four of the fleets that were found still stop. In 11099, 22147 and 41588 (two stations, two stages), two relays have started different files, and
the free space completes neither. Only eviction or another relay ends that state.

In 22117 (lost sources), stranded pieces leave the carriers room for 4 more, and each pending file lacks 7 or more. The search expects a delivery because it
overlooks that both carriers hold the same 3 pieces. `TestFilesBesideStrandedPiecesArriveOnceThoseAreExpired` pins that fleet.

Seed 79 (two stations, two stages) is of the same kind, and was traced later. Three of 11 pieces of one station's file reached the only feeder, of 20 MiB, and a carrier of 17 MiB. Only then did the feeder
meet the other station, whose older file has 14 pieces, and take all of it. The feeder has room for 2 more pieces and the carrier for 13, which completes neither. The search disables
[replacement](bugs/E8-full-relays-deadlock.md), with which every file arrives (`TestReplacementEndsDeadlocksFromLongerSearches/79`).
