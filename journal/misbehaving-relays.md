# A misbehaving relay, a full fleet and bad disks

## Problem

The design says that an enrolled relay can cost only time, and that admission excludes deadlock. The randomized promise
check runs only honest code, and packages `node` and `gossip` had no tests. A model that had written none of the code
reviewed it and wrote a test for each suspicion.

The mock relay in `test/faults` encodes frames from docs/formats/protocol.md. Hooks in package `contact` would have been
shorter, but would have shipped in the product and shared its mistakes. The mock also builds exact states, such as "k - 1
pieces of every file", that cut links reach only by chance.

## Bugs

"Before" is the same test at commit 2515034. The fixes are in ac4916d, 994f229 and the commit of this file.
None lost a file. Bugs 1 and 9 to 12 need no misbehaviour.

| | bug | before | fix | after |
| --- | --- | --- | --- | --- |
| 1 | Admission counted a prefix of one block as a whole piece, so a relay extended a file that it could not finish, with the space that another file needed. | deadlock: 0 of 2 files after 3 round trips | credit the prefix's real bytes | 2 of 2 |
| 2 | With more than k prefixes of a file its missing bytes were negative, so every further unverifiable prefix was admitted. | 1.04 MB free, 1.57 MB needed to resume | credit at most the missing count | enough stays free |
| 3 | A reservation had no age. A peer that sends one wrong block now and then kept the base from pulling a file from anyone else. | blocked for as long as the test trickled (over 48 s, timeout 2 s) | see below | the test takes 7.7 s |
| 4 | 4,096 open offers could reserve a whole quota. | every offer reserved | decline beyond 1 GiB requested | 11 offers of 100 MiB |
| 5 | 64 MiB of holdings invent 1.4 million files, and the planner made each a cohort, with 24 or 96 samples. | peak RSS: relay 1,046 MiB, station 378 MiB | leave out foreign chunks beyond 32,768 cohorts | 192 and 196 MiB |
| 6 | Every version of a hint was queued for a slow peer, up to 16,384 frames of 4 MiB. Then the honest peer's contact ended. | 745 of 800 versions queued | postpone third nodes' hints from 128 frames on | 136 of 800 |
| 7 | A relay could claim to be a reference clock, and set any time on another relay. | `status` exits with 1 | cap the quality by the certificate's role; bound the time | the station's time stays |
| 8 | A holder's profile dated after the year 9999 broke the station's listing. | `files` exits with 1 | clamp in `Time.UTC`, not in one of its callers | listed |
| 9 | Damage in the middle of the gossip archive lost a hint but kept its feed's counter, so no peer ever sent the hint again. | missing after a contact | forget other nodes' hints after damage | restored by one contact |
| 10 | EIO on reading the gossip archive kept the node from starting. | error | treat it as damage | replaced |
| 11 | The same for the station's index. | error | rebuild it | rebuilt |
| 12 | If a disk fault lost an expiry before any contact, the source was gone and a second `expire` did nothing. | the relay keeps its pieces | issue it again | freed |

Two more were found by reading, and only their limits are tested. One author could add about 900 kB of feeds to every
summary, so five could push every hello beyond the frame limit. And a relay copies the station list of the first relay that it
meets, which could be 4 MiB. Both are now limited to 1,024 stations.

## How to end a reservation

| option | why not |
| --- | --- |
| minimum rate | A bad radio link is slow too, and wrong blocks can come at full rate. |
| expiry of the reservation | Its owner aborts and offers again. The honest relay needs a round trip to notice, and loses that race. |
| penalty after a failure | A peer that trickles correct blocks never fails. |
| **age of the wait** (built) | Costs duplicates if an honest transfer takes over 30 s and a second link has nothing else to do. |

Only the last was built. The age belongs to the waiting contact, so the other peer cannot reset it. The simulator does not
age conflicts, so its duplicate figures do not include this cost.

## Wrong guesses

- False custody with a perfect contact history was expected to starve a chain of two relays under `utility`, and an invented
  backlog from 1970 to flatten all gains. In both cases the file arrived in the first round: an unprotected file is sent
  whatever its gain, and no holder is ever certain.
- Freeing space although the ack could not be saved looked unsafe. 549 injected faults and 1,237 disk images found nothing
  in ack processing. Bug 12 is the one consequence.
- Forged records and manifests, replayed records, wrong blocks, a fleet full of whole pieces, old and empty stores, and bit
  rot in payload all passed at the first run.
- The first test of bug 6 hung on both versions. It waited for an idle frame, which overtakes queued hints.

## Fuzzing and repeats

All 32 fuzz tests ran for 15 s each, and five of them for another 60 s, without a failure. Some at first reported only
4 to 6 executions, which looked like a hang: Go spends up to a minute minimizing each new input. With
`-fuzzminimizetime 1x` the planner's test made 70,961.

`test/faults` passed 15 of 15 runs on a 32-core VM with a load average above 200. One run uses 31 s of CPU time.

## Not solved

Withheld hints, the memory of several floods and invented `source-lost` IDs were solved later, in
[facts-and-hints.md](facts-and-hints.md).

- A contact that waits for a reservation reports done. Reporting otherwise would hold the emulator's clock for 30 s each time.
