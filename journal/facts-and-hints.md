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
190 kB per summary at 40,000 files in flight; a counter per feed takes about 1.5 kB.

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
