# Metered links under an operator's faults

**Found by.** An independent tester (a model), starting from docs/links.md. Real processes ran over `PacketLink`, which counts IP bytes outside
the program, on a 32-core VM with a load of 120 to 200.

## Fixed

| Trial | Before | After | Cause |
| --- | --- | --- | --- |
| An urgent file at a connected station with 1,200 small pending files | not in 30 s, and nothing would have sent it | 0.3 s | It became a member. A limited contact closed no bundle, and a member caused no dial. |
| Three urgent files of 1 kB beside one of 2 MB, budget 1 MB | none | all three | They shared a bundle, which fits only as a whole. |
| 300 of 1,500 members expedited, budget 3 MB | none | those 300 | Their bundle was raised instead. With a larger budget it took the others along: 1,059 files for 300. |
| 15 crashes of a base with the station in `peers`, 100 kB | 170 kB | 98 kB | The redialer checked no budget, and its pause was in memory. |
| Another name of the address: 10 restarts and 10 `connect`, 100 kB | 192 kB | 97 kB | Only the handshake showed that it was the link. |
| 40 crashes during handshakes, 50 kB | 206 kB | 32 kB | The lease began with the session. |
| 70 crashes at random times, 200 kB | 241 kB | 138 kB | The same |
| 25 crashes on a full disk, 200 kB | 281 kB | 183 kB | The account could not be replaced, so each start forgot its handshake. |
| `measure.py budget` with 90 kB | 107% | 96% | Restarts of the dialing base |
| A base redials a stopped station for 60 s | 6.3 kB | 0.1 kB | Nobody counted a peer's failed dials. |
| The base owns a link of 200 kB to a station of 0.4.0 | files took 198 kB, and no ack passed | 119 kB, all acks | The receiver trusted the sender to leave the reserve. |
| `address = " 203.0.113.10:7420"` or `":7420"` | valid | refused | Only the port was checked. |

The budget's faults had one cause: counting began when the handshake had named the peer. An account now keeps the addresses that have led over
it, and every dial is checked and leased first. My first lease covered one handshake, and a case with two dialers still carried 105%, so it is now the sum of
those in progress. The price is that a crash loop uses up the count sooner than the link: 194 kB counted for 138 kB carried.

For a full disk I considered delaying the first dial after a start. Within 2% of 1 MB that is 10 hours, for the acks that would free the disk. A spare file costs 64 KiB instead.

Links and bundles were written at the same time, and no test had both. Smaller bundles at a station with a link would multiply the
bundles of every priority, so only urgent and expedited files leave them. The simulator still closes no bundle during a limited contact.

## Open

The first three have tests that are expected to fail.

- An address in `peers` that has never answered is not known to be a link, and its dials cost 8.6 MB a day. Matching by host would also slow the dials of other nodes behind that address.
- A station of 0.4.0 takes a lasting contact with the base for a route, and gives relays nothing. With `dial_interval` it does.
- A station that has used up its whole budget cannot dial to learn how long it was off, and so needs 24 hours of uptime.
- Goodput with outages at 9.6 kbit/s, below. The link carries 1.21 bytes per byte of payload in both directions together, and 1.09 for the bare stream.
- With two links, an urgent file took 36 s to reach the base by the thin one after the wide one had gone silent.

## The targets, with other inputs

| Measure | Input | Result |
| --- | --- | --- |
| a day of hourly acks and health | 22 kbit/s, 1.5 s, `none`, budget 900 kB, 9,174 files acked | 431 kB |
| idle | 48 kbit/s, 1.1 s, 10 minutes, without and with limits | 1.18 and 0.92 MB a day |
| urgent behind a large file, 8 files each | 64 kbit/s; 0.8 s with a queue of 4 s; 1.5 s with one of 10 s | 2.1 to 3.3 s; 2.7 to 4.8 s (before 3374faee: 2.7 to 4.2 s; 3.9 to 6.0 s) |
| budget, with crashes and both ends dialing | 90 and 700 kB | 96% each |
| goodput, 0.8 s, an outage of 6 s every 31 to 53 s, files of 210 to 230 s | 9.6 kbit/s | 0.70, 0.75, 0.78, 0.83, 0.97 |
| the same, every 37 s | 33 kbit/s, 300 kbit/s, 2 Mbit/s | 0.99, 0.91, 0.85 |
| the same, every 43 s, a file of 150 s | 2 Mbit/s | 0.97 |
| 5 s, a queue of 15 s, an outage every 47 s, 90 kB | 2.4 kbit/s | 2.09 (514 s) |

## What held

- The manual's Iridium settings at 2.4 kbit/s, with a watched event, `expedite` and a standing pattern; its Starlink settings with three windows of 8 s; both links at once. Only the addresses and the directory differed.
- 29 spellings of the settings, with a BOM, and the flags of `connect`. The others gave the same result as a clean file or a message with the cause.
- The budget across clock steps of 3 to 400 days in both directions, 40 crashes of the base, three wiped stores, a peer of another fleet, a revoked station, pushes and a base of 0.4.0.
- Acks, a request and a revocation after files had used their share, and the other files by relay. One expedited member left in 1.5 s.
- 20 kB at 2.4 kbit/s and 5 s, with the link down for a random 5% of the time and for 6 s in every 70 s: 180 s, in one contact.
- A watched share at 100 kB/s, then at 1.3 kB/s, then recovered: a healthy watch accepted a file in 10 s each time, `send` returned at once, and all files arrived.
- The nine original cases. Eight copies are identical and the ninth has the same check. No changed test of contact, transport, test/faults or the slow-source code is weaker than in 0.4.0.
