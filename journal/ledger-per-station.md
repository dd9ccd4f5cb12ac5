# A ledger per station

[Gossip in a large fleet](gossip-in-a-large-fleet.md) supersedes the first two points of the last section.

## Problem

Every node got every station's facts and reports, each hello listed the whole ledger, and each change made every contact walk it.
In release 0.4.0, a relay with 100,000 files and 60 other holders repeated 39 MB in every contact and peaked at 295 MiB. With 400,000
files it spent 762 us on each file that it unloaded, against 136 us with 50,000. A base of 500 stations peaked at 1,213 MiB with 64 contacts.

All figures are from `bench/ledger` and `courier simulate` on a 32-core VM whose load average was 30 to 300. Each is one run unless stated.
Bytes and memory are reliable, CPU times are good to about 30%, and wall times are not. Files travel unbundled, so each stands for a bundle.

## What each change gains

`holder_hints.py BINARY 100000`: a relay and its station meet five times, and 60 other relays hold the same files.

| change | commit | first contact | repeated contact | relay peak MiB | station MiB at its start |
| --- | --- | --- | --- | --- | --- |
| release 0.4.0 | b6389564 | 52.1 MB | 39.4 MB | 295 | 450 |
| acks by their new IDs | 9830aab1 | 52.1 MB | 39.4 MB | 290 | 457 |
| compact holdings | de1089f5 | 52.4 MB | 55 kB | 235 | 151 |
| fact index, change log, no echo | 03d7fba8 | 51.7 MB | 55 kB | 245 | 152 |
| scope and digests | 44ab4120 | 51.7 MB | 0.6 kB | 201, 226 | 150 |
| archive synced in parts; packed holdings | 5ddc1836 | 9.9 MB | 0.6 kB | 173 | 154 |
| less garbage on a relay | 096410e3 | 9.9 MB | 0.6 kB | 126 | 143 |
| two runs with everything | 0dcb5f42 | 9.9 MB | 0.6 kB | 108, 117 | 160, 165 |

The two profiles have one visit each here. With full histories they add 3.4 kB to a repeated contact.

| other effects | before | after |
| --- | --- | --- |
| relay CPU per unloaded file, with 400,000 files (`relay_drain.py`), by 9830aab1 alone | 762 us | 179 us |
| the same with the later changes, with 50,000 and 400,000 files | 136, 762 us | 116, 148 us |
| what a new relay returns to a station with 100,000 files (`catalogue_echo.py`), by 03d7fba8 alone | 636 kB | 0.9 kB |
| `national_base.py BINARY 500 4 64 1024`: a new relay's first contact with the base | 9.5 MB | 44 kB |
| its second | 158 kB | 0.8 kB |
| the base's control bytes per delivered file, and its peak, both of which bundles and the base's store lower too | 1,245; 1,213 MiB | 20; 371 MiB |
| simulating the first 9 hours of `regional` with `GOGC=50`, before 44ab4120 and with 3e3aa4c5 | out of memory at 11 GB | 1.3 GB |

## Decisions

**Holdings keep their wire format.** A new kind of record would be dropped by relays of 0.4.0, and a carrier cannot sign. But the encoding is
canonical, so a ledger keeps the parsed form and the signature, and derives the signed bytes when it needs them. That also lets any node pack
another's record for a link. In memory a file takes two bytes, or none if all files of a chunk have the same indexes, and a chunk's outlines are stored
once per ledger. Scattered indexes still take 40 bytes. Groups of (index set, bitmap) were not built, because they cost 64 bytes for each distinct set.

**The receiver lists, and only what differs.** The sender offers one digest for each station that concerns the contact. One digest for the whole
ledger would never match, because every contact changes two profiles. A cursor that each node remembers for each peer would be exact, but vehicles
restart on every trip. Lists of counters stay, because [a relay can withhold hints](facts-and-hints.md#withheld-hints), but are sent only if a
feed's prefix differs. The price is one round trip, or two, before the first plan.

**The change log has topics, not records.** A log of records would keep replaced ones alive. It is as long as the ledger has facts and authors, so a
cursor that falls out of it pays for a scan only after that many changes. The archive uses the same cursor.

**Acks are segments.** A fact can be replaced only by a superset, so halving a large ack would leave it on old nodes for ever. Segments merge as in
a binary counter instead, and all merge once their union is small. Acking 100,000 files in random order, 100 at a time, takes 14 bytes a file and at
most 6 records. Up to 256 ranges there is one record, as before.

**Small fleets keep the old reach.** With up to 16 stations, a new disk carries the base's requests and a lost store's catalogue on its first
trip. Beyond that it carries only facts until it has met a station.

## A crowded base

`BenchmarkCrowdedBase` found four costs that grew with the square of the contacts.

| cause | how it showed | fix |
| --- | --- | --- |
| Each contact's start and end published a profile, which all contacts got | 63 kB per empty contact with 100 contacts | at most 8 copies a second: 2.7 kB with 1,000 |
| Each change woke every contact | 14.8 CPU s for 1,000 empty contacts | paced wakeups and indexed queries: 6.7 s |
| Each offer searched every contact for reservations, under the mutex | 25,000 files over 1,000 contacts did not finish in about 40 s | an index: 22 s, and 70 CPU s |
| Relays returned acks that had been replaced during the contact | half of the CPU in the last 35 s | no signature check of a known fact: 51 CPU s |

A contact also waited until all facts were flushed, including those of other contacts. It now waits for those up to its own last activity.

With 500 stations, 2,000 relays and 25 new files on each relay, at aeb6d622:

| contacts at once | 16 | 64 | 250 | 1,000 |
| --- | --- | --- | --- | --- |
| control bytes from the base per file | 371 | 298 | 291 | 439 |
| base CPU ms per file | 0.55 | 0.57 | 0.74 | 1.75 |
| base peak MiB | 227 | 227 | 239 | 500 |

In the last column all four relays of a station are connected, and get each other's holdings and acks. CPU per file still grows. The base's store
sorts all uncommitted files in each commit (14%), each update reads the free space, and each comparison walks all 2,500 authors.

## Routing

Over 36 fleets of the suite `mixed`, scope and digests changed `byte_p99` by +0.5% ± 0.6%, and over 16 fleets of `shared`, `gateways`, `timetable` and
`route-change` by +0.2% ± 1.0%. The worst was +15%, on `route-change` with seed 12. Three other seeds of its nodes gave 46.2, 49.7 and 48.2 h before, and 46.1,
47.2 and 50.4 h after. Those simulations take 14 to 18% more CPU, most of it for the comparisons, which gain nothing in a small fleet.

## What went wrong

- **Stations need each other's claims.** Two stations that share a relay end a deadlock together, which `TestStationEndsADeadlockDespiteRestarts` showed.
  A station therefore gets its neighbors' reports, but not through a relay that serves over 16 stations.
- **The first listing was no longer the first event.** A replacement's certificate could purge its predecessor's hints before they were returned to it,
  so it never published above them. An early invitation let the whole catalogue precede the first block. What depends on the hello is now decided at the hello.
- **An offer overtook its certificate.** The certificate of a station whose pieces had just arrived waited for a comparison. It now precedes the offer.
- **Every node is enrolled with the whole fleet's certificates.** A relay took them for relays without a station, and sent the base 750 kB in each
  contact. No unit test had a roster; `national_base.py` showed it.
- **A relay of 0.4.0 replaces the fleet's archival statement** by a later one about one station. A station behind it could then get an ack without
  the news of a hook, so such a statement goes to every station.
- **Gateways heard of most of the fleet.** After 10 simulated hours of `regional` with the policy `exact`, and on four fleets of `gateways`:

| the base sends a gateway | profiles at a gateway; at a truck | `byte_p50` | `byte_p99` |
| --- | --- | --- | --- |
| everything about its stations | 717; 57 | | |
| the same, and vehicles pass on their gateways' profiles | 697; 56 | +0.2% | +2.9% ± 1.4% |
| no other relay, and vehicles do that | 209; 39 | +4.3% | +5.1% ± 1.8% |
| **only other gateways** (8f9dda54) | 227; 40 | 0.0% | +1.9% ± 1.3% |

The two losers were a few lines each and were not committed.

## What stands in the way

- **A ledger never forgets an author.** A relay keeps the last reports of every node that it has met or heard of, and a stale claim reserves space until it
  lapses. Before 8f9dda54 a vehicle of `regional` knew 200 profiles after 12 hours. No longer run was measured. Dropping the authors that no longer
  concern a node, between contacts, is the next step.
- **Subscriptions spread.** A vehicle serves the stations of every peer that seems further from the base, and each station then brings an estimated 30 relays.
- **A relay's own index** takes about 300 to 500 bytes a unit. With 16 pieces of each of 30,000 units and 60 holders it peaks at 96 MiB. With 100,000 it peaks at 122 MiB
  (`full_relay.py`), and did at 211 MiB before 096410e3. Its CPU time for each 64-byte piece that it sends doubled between those two runs. More frequent
  collections are the likely cause, but that was not isolated, and other changes lie between them.
- **A restarted station gets its catalogue back** from each relay that knew its previous run, at 7 bytes a file.
- **A request beyond a million ranges** travels in part, with a warning, and its rest is lost if the base restarts. It should be refused when it is made.
- In a fleet of over 16 nodes, only a node that meets the base tells it of enrolled nodes that never had a contact.
