# Gossip in a large fleet

## Problem

In [the count run](full-size-runs.md), 500 stations and 2,000 vehicles exchanged 94 GB of control bytes for 3 million files, and a gateway peaked at 213 MB. Profiles of a rerun showed that
received records took 42% of a vehicle's CPU. A gateway's heap of 119 MB was half records and outlines, a sixth cursors of its contacts, and a tenth write buffers.

I counted the records by kind, by the roles of both ends, and by whether the receiver had them, with a temporary patch of the simulator and of the daemon. All figures are single runs on a 32-core VM with a
load of 40 to 170. Bytes are reliable, and CPU times good to about 20%.

## What a contact carried

The second day of `bench/scale/count.toml` in the simulator has 19,595 contacts. Catalogues, health and settings are not simulated.

| per contact | 8a06dfbd | 3f5bd69b | of those, new to the receiver |
| --- | --- | --- | --- |
| profiles | 155, with 160 kB | 46, with 29 kB | 34 |
| acks | 190, with 18 kB | 10, with 0.9 kB | 7 |
| certificates | 56, with 24 kB | 24, with 10 kB | 11 |
| holdings | 50, with 8.5 kB | 64, with 11 kB | 42 |
| questions and answers | 15 kB | 6 kB | |
| **all** | **454, with 226 kB** | **147, with 58 kB** | **98, with 37 kB** |
| nodes that a vehicle knows: median, most | 467, 1,138 | 129, 523 | |
| stations that a gateway serves; nodes that it knows, at most | 346; 2,253 | 164; 1,252 | |

The last column is the least for the present scope. The causes were these.

1. **Subscriptions spread.** A vehicle served each station of which it took a spare copy. Its gateways adopted those for good. Every gateway then served some station of every vehicle, and its profile of 2.3 kB,
   which changes twice with each caller, went to the whole fleet.
2. **Every relay carried every station's ack,** and returned its stale ones at the next gateway.
3. **A lasting contact never stopped following an author,** so the base sent each gateway every profile of every vehicle that had ever called there.
4. **A ledger never forgot.**

## Changes

[The format](../docs/formats/gossip.md#large-fleets) has the rules. They apply beyond 64 stations, because the planner was fitted on smaller fleets, where the whole gossip is cheap.

| change | commit | gain by itself |
| --- | --- | --- |
| A write buffer starts at 64 KiB instead of 4 MiB, and a relay's large ones share 28 MiB | 13db8cd7 | Buffers were 60% of the heap of a gateway in a fleet of 183 nodes. Not measured alone afterwards. |
| No check of known catalogues, of the base's known hints, and of obsolete hints | 5786f317 | About 34,000 of 330,000 checks in that fleet, counted from its records |
| Carried stations, no acks of other stations, a gap of 15 minutes between profiles, pruning | 47d95563 | One day of files: 13.8 to 5.7 million records, 8.5 to 3.9 GB, `byte_p99` 67,763 to 67,183 s |
| No reports of former holders | 1a7de68f | 3.14 to 2.88 million records on the second day, with changes of the planner in between |
| Hints are verified in batches | 3f5bd69b | 27 instead of 53 µs each from 64 on, and 30 with 8 |
| A soft memory limit for relays | 2446d944 | 139 instead of 159 MiB at the peak of `full_relay.py` with 65,552 payloads under a load of 150 (108 under 60), and the same CPU in `fast-link` |

On separate machines, with a base group and 1.5 days of files, before and after the first three rows. The group's changes lie in between too, and the first run fell behind at the base.

| | 8a06dfbd | after |
| --- | --- | --- |
| control bytes | 54 GB | 25 GB |
| contacts that ended unfinished | 72% | 51% |
| largest relay | 239 MB | 147 MB |
| CPU of 18 vehicles, and the part for received records | 137 s, 57 s | 98 s, 30 s |

**Over 16 days** of 250 stations, 1,000 vehicles and 8 gateways, nothing but the certificates keeps growing, and the fleet bounds those. The bytes of hints rise until the profiles have their 128 visits.

| median, most | day 2 | day 8 | day 16 |
| --- | --- | --- | --- |
| nodes that a vehicle knows | 159, 455 | 144, 496 | 138, 416 |
| its acks | 9, 250 | 7, 250 | 7, 250 |
| its certificates | 325, 736 | 643, 1,033 | 735, 1,114 |
| nodes that a gateway knows | 718, 940 | 739, 1,039 | 702, 957 |
| its hints in MB | 0.9, 1.3 | 2.3, 3.2 | 2.7, 3.8 |

**The price.** Vehicles copied 15% more bytes between each other in `count`, because they know fewer holders. Over its five days, with later changes of the planner, that is 23%, and `byte_p99` went from 66,316 to 65,975 s. A vehicle that moves to another station no longer brings that station's acks on its first visit. A quarter of `regional` had a
`byte_p99` of 79,021 s before and 78,919 s after, and the same copies, with three changes of the planner in between.

## What lost

- **No third holders for a carried station** saved another third of the records, and cost 24% more copies. It was one line, and was not committed.
- **Lazy verification.** An unverified hint would replace the true one by its counter and travel on, and a station's `protected` rests on holdings.
- **Deltas of profiles.** A gateway's 128 visits turn over between two calls of a vehicle.
- **Fewer round trips.** Hello, comparison and offer take three before the first block, which is 15 ms of a contact of minutes. A question depends on the peer's hello. Not changed.

## What went wrong

- **Pruning brought deadlocks back.** I ran the tests of small fleets with the threshold set to 0. The search for stuck fleets found four, because nodes forgot the old claims of stations that share a nearly full relay. Around a
  contested relay, nodes now keep all reports, and the relay serves what it carries (87851d7a). With that threshold, 200 random histories and the fault cases of `custody` then passed. Of 1,200 random fleets
  one is stuck, seed 79 of two stations and two stages, as it is at 8a06dfbd without these rules.
- **Cut pieces relied on the acks of all stations.** No holdings show them, so the prefixes in a capacity message now subscribe to their stations.
- **A vehicle without a roster took the fleet for small,** and had the base list 500 acks. The hello of a base or a gateway now says which it is.
- **A relay's store kept the set of settled files** from before the ledger had dropped some, and refused their pieces. That had also applied to a purged expiry.

## The simulator

| CPU s, peak RSS | 8a06dfbd | now |
| --- | --- | --- |
| `count`, all five days | 1,203, 8.3 GB | 498, 4.7 GB |
| `regional` to hour 14 | 453, 8.6 GB | 323, 6.0 GB |
| a quarter of `regional`, with two days of files | 1,101, 4.4 GB | 706, 2.8 GB |

Besides the gossip, the forecast compares each pair of vehicles once and shares its memory (46932e8b), and holdings have one index (d74826be). Both leave the results identical. Advising huge pages for the heap
saved 10 and 18% in two pairs of runs. It needs a ballast that depends on the runtime's allocator, and gains nothing where the kernel uses them by default, so it was not kept.

## What stands in the way

- **Two weeks of `regional` still need about 20,000 CPU s,** extrapolated from the quarter, and over 8 GB. Plans take half of the time and gossip a fifth, and no function has over 5%. Both follow the copies: each byte is sent 15 times,
  and a chunk has about 50 holders, whose holdings are 78% of that fleet's records. A carrier gets them for all chunks of a station, although it holds a few. A comparison by chunk, or fewer spare copies, is the next step.
- **A third of the records are still known or obsolete.** A vehicle sends what it has about a station before that station's acks arrive, and callers of one gateway forward the same hints to each other.
- **A vehicle keeps every ack that it has had,** so at most those of the whole fleet. The figures above are from a version that forgot them, which [stranded the acks of a chain](operator-check-of-a-large-fleet.md).
- **A large fleet with contested relays** has nearly the old gossip around them.

The whole of `regional` then ran once, at 19a75f7f with seed 51, on an idle VM with 8 cores. Its two days of files took 1,224 s, 5,708 CPU s and 14.4 GB. That is twice what the quarter suggested, so two weeks would need about 40,000 CPU s.
