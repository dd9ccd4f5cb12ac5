# Gossip: facts without versions, hints without tombstones

## Problem

Every node needs the acks, and the scheduler needs to know who holds what: up to 640,000 pieces on
60 relays, changing at every contact. Any author can come back with an old or an empty disk, no
clock can be trusted, and any exchange can be cut at any byte. State must follow the files in
flight, not a winter's history.

## Two classes of record

The starting design orders all records of an author by (generation, epoch, counter). For acks that
is unsafe. A base restored from a backup would sign a *newer* ack with *fewer* files, and the fleet
would forget deliveries. So acks, expiries, certificates and revocations are **facts**: they have no
version, and one replaces another only if it implies it (a superset of IDs). Two incomparable acks
both stay until the base signs their union. A summary lists facts by an 8-byte hash.

Everything else is a **hint** with a version. An author's hints about one station form a feed that
is sent in counter order, so one counter per feed describes what a node has, and a cut leaves a
valid prefix. Listing a version per chunk instead would take about 60 authors x 160 chunks x 20 B =
190 kB per summary at 40,000 files in flight; a counter per feed takes about 1.5 kB. It was later
replaced by [a list of counters](#withheld-hints).

## Details that took a second attempt

- **Tombstones.** The first idea was to drop a chunk of holdings when all its 256 IDs are acked. The
  last chunk of an epoch never fills, so 1,000 station restarts would leave 60,000 empty records for
  ever. Dropping a record as soon as the files that it lists are acked is wrong too: it may be the
  version that withdraws a rotten piece, and the older claim would survive elsewhere. Each record
  therefore carries the highest offset of any earlier version, and is dropped when everything up to
  that offset is settled. By then every older version is obsolete as well.
- **Epoch size.** With 64-bit epochs, an ack of 1,000 epochs cannot be under 8 kB: the epochs alone
  fill it. With 40 bits, sorted and delta-coded, it is 7,312 bytes for 3.7 million files
  (`go test ./internal/custody -run Thousand -v`). The chance that a new epoch repeats one of 1,000
  is 9e-10.
- **A restart is a wipe.** Each start is a new incarnation that withdraws all older hints, and the
  node publishes its holdings again from its store. That costs one resend of its feed per restart.
  In exchange, recovery from a wiped or rolled-back disk has no code of its own, so every ordinary
  restart tests it.
- **The disk is a peer.** The archive keeps a summary of what it has saved and appends what
  `ListMissing` returns. There is no separate tracking of dirty records.

## Withheld hints

One counter per feed assumes that every peer sends a feed in order. A relay that forwarded only the newest
hint hid the earlier ones from its peer, and from that peer's peers, until they changed. A damaged archive and
a hint skipped for memory left the same gap. Only the last option was built.

| option | defect |
| --- | --- |
| Each hint signs its predecessor's counter | Replaced and settled hints leave the same gaps as withheld ones. |
| A digest of each feed | Two feeds are equal only after both nodes have the same acks and the same newest hint, which takes another round. |
| The author publishes its oldest hint again at each contact | It takes as many contacts as there are hints, and an author that is still alive. |
| **The summary lists every counter** | Chosen. The first honest peer that is as recent fills the gap. |

The estimate of 190 kB above was the obstacle, and it was wrong: a counter alone identifies a hint, and its
difference from the previous one takes a byte or two. The special case for a damaged archive is gone.

| `courier simulate`, before and after b2c9eaa | govan | acklag |
| --- | --- | --- |
| control bytes, full size, seed 1 | 3.58, 3.78 GB | 4.72, 5.50 GB |
| CPU time of that run, on a busy 32-core VM | 64, 68 s | 109, 113 s |
| `byte_p99`, geometric mean of seeds 1 to 8, `--merge-below 500MB` | 28.7, 28.8 h | 58.8, 58.3 h |

Besides the lists, a peer now sends once more the hints that an ack it lacks has removed. The first full-size
acklag run went from 65 to 75 h, which looked like a regression. Three more seeds of the nodes gave 65, 80 and 68 h
before and 65, 75 and 72 h after, so that is within the scenario's spread.

## A limit per node

Three relays that each sent 64 MiB of invented holdings raised an honest relay's RSS to 302 MiB. With one limit
of 64 MiB for all authors it is 178 MiB. Skipping whatever comes last would let the first flood silence every honest
author, so the author with the largest share loses its newest hints instead. Honest hints on a relay peaked at
11 MiB in funnel, 25 MiB in acklag and 30 MiB in a 30-day blackout. Stations and the base have 1 GiB, because the base
hears of every station. Until a revocation, they offer the excess to each relay again, which costs link time.

A new relay whose first contact was the base received the holdings of every station's relays. The base now withholds
them until the relay has a station. Over seeds 1 to 6 with `--merge-below 500MB`, `byte_p99` went from 28.0 to 27.9 h on
govan, from 55.9 to 56.9 h on funnel (three seeds better, three worse), and stayed at 211 h on chain.

## Which files a station has lost

A restored station listed every ID in anybody's holdings that its store lacked, so a stolen relay could invent
lost files. IDs cannot authenticate themselves, and holdings have no room for a signature per file. The station now
believes only its own catalogue and the base's holdings. A file that only a relay knows appears once that relay has
called at the base; the fleet key can expire it on the relay.

That made the catalogue matter more, and it had a gap. A peer returned it only to a station whose generation proved a
lost store. After one restart the station outranked it, the names vanished at the base, and the day looked complete.
A peer now returns the catalogue after every restart, about 24 bytes per pending file, until it has heard of the new run.
Names are still lost if none of the relays that the station meets first has them.
