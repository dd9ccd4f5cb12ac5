# Put a price on link bytes and relay disks

Superseded by [arrival-curves](arrival-curves.md).

Figures are geometric means of `byte_p99`; method and noise as in [the ranking entry](utility-ranking.md).

## Link bytes
Filling every window moves 12.4 bytes per delivered byte on `govan`, which costs battery and flash wear.

| prices: carrier, lateral, forward | link bytes per delivered byte | `byte_p99` |
| --- | --- | --- |
| 0, 0, 0 | 12.4 | 27.3 h |
| 0.2, 0.2, 0.002 | 7.8 | 27.3 h |
| **0.8, 0.2, 0.02** | **6.2** | **28.0 h** |
| 0.8, 0.8, 0.05 | 6.1 | 28.1 h |
| 2.5, 2.5, 0.3 | 4.9 | 30.0 h |

```text
30 h |  *
29 h |
28 h |      ** default
27 h |             *                 *
     +--5---6---7---8---9--10--11--12--  link bytes per delivered byte
```

The default is within 3% of the best. The next row saves 0.1 more, but copies between relays that do
not meet the base matter in `funnel`: five times their price gave 64.8 h against 62.5. One price for
all relays failed for the same reason; free forwarding took `funnel` from 62.5 to 59.4 h.

The curve was measured again after the [ranking changed](ranking-under-load.md), on seeds 1 to 9 at commit 490de09:

| carrier price | link bytes per delivered byte | `byte_p99` |
| --- | --- | --- |
| 0, and no other price between relays | 11.3 | 26.2 h |
| 0.5 | 7.6 | 26.5 h |
| **1.6** | **6.8** | **26.8 h** |
| 6 | 5.5 | 29.3 h |

The default is the cheapest of these within 3% of the best. It misses the aim of 6.

On the lightly loaded `hyccups` trace flooding reaches the bound, and the price only cost time: a
`byte_p50` of 110.6 h against 94.8. The price now falls to 0 when few contacts end during a transfer,
which gave 94.8 h.

## Disks
With 200 GB disks and a 5-day ack lag (`small-disk`), a price added to the link price did nothing: the
gains of old files are thousands of times larger, disks filled with fifth copies, and 2 of 3 seeds left
files undelivered. The price is now a share of the file's own possible cost. Seeds 1 and 2:

| price starts at fill | share at a full disk | `byte_p99` | `byte_p50` |
| --- | --- | --- | --- |
| 0.2 | 0.5 | 218 h | 86 h |
| 0.2 | 1 | 207 h | 80 h |
| 0 | 0.2 | 191 h | 72 h |
| 0, square root | 0.6 | 185 h | 38 h |

Least-sent epidemic took 620 h on seed 1, and did not deliver 99% on seed 2. An early price taxes fleets
whose disks never fill: `acklag` took 72.0 h with a price from 0.3 and 67.9 h with none. The first default started
at 0.3 and rose to 0.6; with the later time scale it gave 165 h on seed 1. The bound, which ignores
quotas, is 36 h, and relays still refuse pieces for space there.

## The forecast fill
`small-disk` still had a median of 69 h, against 42 h for `custody`. A trace of seed 2 showed why. Trucks
have the only windows that can carry the load, but reached the station with 155 of 200 GB used, and took
38 GB of a window of 139 GB. Feeders had filled the carriers on their way back: 9.3 TB, of which 61% was
already delivered. Drones and snowmobiles were never full.

A relay now adds to the fill of a peer that comes from the base what that peer can load in two visits of
the station, and sends nothing priced beyond a full disk. Seeds 1 to 5, files merged to 500 MB; the noise
of `byte_p99` is about 7 h.

| change | `byte_p99` | `byte_p50` | kept |
| --- | --- | --- | --- |
| before | 196 h | 69 h | |
| the station pays the same price as relays; nothing beyond a full disk | 188 h | 65 h | yes |
| and the forecast fill | 168 h | 38 h | yes |
| **and the price starts at 0.5** | **155 h** | **39 h** | yes |
| instead at 0.7 | 154 h | 40 h | no |
| default, with 3.2 visits | 159 h | 39 h | no |
| default, urgent files priced and no share for overdue files | 161 h | 39 h | no |
| default, windows at 0.8 of their size, not 1.2 | 155 h | 51 h | no |

On seeds 6 to 10 the default gave 150 h and 42 h. The later start also ends the tax on `acklag`: 61.7 h
against 65.1 h. `govan` and `funnel` never reach the price. With relay clock resets `byte_p99` changed by
a factor of 0.91 to 1.05 on those five seeds, so the 1.14 that one seed had shown before did not recur.

Two more variants lost in an earlier version, whose own result was 162 h and 37 h. A price on an empty disk
too gave 188 h and 31 h. A surcharge on copies that get no closer to the base gave 174 h and 40 h.

The tail stays near 150 h because that is one ack round trip plus one trip. On seed 2, 4% of the bytes
took over 100 h, and about nine tenths of those had been on a carrier that reached the base in time, with
windows too short for its load. The carriers' disks and windows hold about 1.7 times the offered bytes,
so there is no room for a second copy of everything. Parity spread over several carriers was not tried here.

Refusals of completing offers fell from 82,000 to about 300 a run, partly because senders
[no longer offer](admission.md#offers-to-a-full-relay) what cannot fit.

## Duplicate indexes
A cut leaves the lowest indexes of a transfer, so two cut copies from one set overlap. Large files now
send first the indexes that no relay as close to the base has, and an incomplete holding is forwarded
only once. Files that reached the base as k pieces with fewer than k distinct fell from a median of 134 to 63
a run on `funnel`, and from 160 to 60 on `govan`, at equal latency. The rest come from cuts that the
sender has not heard of. Their number follows the cuts, not the files, so with 800 MB files on 5 GB
windows they were still 1.8% of files.
