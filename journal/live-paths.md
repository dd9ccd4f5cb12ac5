# Divide files among the paths that are open to the base

## Problem
On `hdtn-10nodes` the station has a direct link to the base and up to ten to relays that have one too,
all at 1 Gbit/s and nearly always up. With 7 TB, `utility` took four times as long as `epidemic`.

The station sent 8.2 bytes per delivered byte. In its first day `utility` copies everything to every
peer, so all links carried nearly the same files, and the load was 1.4 times one link. Least-sent
`epidemic` gives each link another file, but its `byte_p99` is the time of the largest files on one link.

## Design
A live path is an open contact with the base, or with a relay whose visit of the base has not ended.

1. A station offers on a live path only the pieces that the base needs beyond those on all live paths.
2. It offers 256 MiB or one piece at a time, so the other links take the rest of a large file.
3. No node copies a file under a minute old that live paths carry. After that minute an idle link
   repeats it, which bounds the cost of a slow path or a false claim.

Seconds, geometric means over seeds 1 to 5. Link bytes are per delivered byte, without the base's links.

| design | 1 TB: `byte_p99` | `byte_p50` | `p99` | link bytes | 7 TB: `byte_p99` | `byte_p50` | `p99` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `epidemic` | 271 | 19.9 | 58 | 1.6 | 1,945 | 167 | 440 |
| `utility` before | 271 | 22.0 | 116 | 9.8 | 9,155 | 3,368 | 8,466 |
| rule 1 | 254 | 26.8 | 90 | 6.7 | 1,728 | 196 | 755 |
| and rule 2 | 103 | 18.9 | 41 | 8.3 | 635 | 58 | 287 |
| the same with 64 MiB | 119 | 19.3 | 44 | 9.1 | 613 | 57 | 313 |
| rules 1 to 3 | 119 | 18.3 | 30 | 0.9 | 563 | 57 | 263 |
| the same with 5 minutes | 128 | 18.3 | 30 | 0.8 | 619 | 57 | 288 |
| **rules 1 to 3, by index** | **78** | | | | **525** | | |

The first version counted pieces. The base picks the lowest indexes that it lacks, and so does a station
for a relay, so both got the same ones. Over seeds 1 to 10 the final version has 76, 15.1 and 26 s against
276, 20.5 and 60 s for `epidemic` with 1 TB, and 503, 47 and 220 s against 1,952, 170 and 452 s with 7 TB.

Slices have a cost. A file has one open offer per contact, so a lone large file on a single link waits for a
confirmation after each slice. With real processes on loopback of a busy VM, 1 GB from a station to the
base took 4.9 and 6.1 s, against 2.5 and 4.7 s with `first`. A second file fills those gaps.

## Wrong guesses about urgent files
- **They wait behind large files.** Preempting a stream with the abort frame was designed and not
  built. Of 7.7 s on `hdtn-10nodes`, 6 s were the simulator's: an idle link reacted within 10 s, where a
  daemon reacts at once. With that corrected it was 1.6 s, and with slices 0.3 s. The simulator still
  charges no round trip for an offer, which would add 3 s on these links. A relay's offers, and a
  station's to a relay that is not at the base, are still whole files.
- **Routing loses time on `ion-cgr-test`.** `utility`, `epidemic` and `first` all have an `urgent_p99` of
  6,890 s, against a bound of 2,920 s. The bound uses 55 contacts that are shorter than a handshake, most
  of them 300 to 900 s long with a round trip of 648 s. Without them it is 6,662 s, so the ratio is 1.03.
  Only a protocol that sends without waiting for the peer could use those contacts.
