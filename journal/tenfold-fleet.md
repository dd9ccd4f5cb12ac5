# Ten stations, 600 relays and one base

Two claims were inferred and not run: that a relay's memory and control bytes stay within 2x in a tenfold fleet's steady state,
and that one base keeps up with 4 TB a day. All runs are single ones, on a 32-core VM with a load average of 50 to 170, of which
they had 3 to 7 cores. [release-measurements.md](release-measurements.md) has the final tables.

## Making four days fit

The earlier run offered 0.1 days, on the belief that memory grows with the days. **That was wrong.** The first hours are the most
expensive, because idle links copy each file 12 times instead of 8, and acks then free as much as arrives. A day of `govan` at
scale 0.001 peaked at 2.4 GB of files and 1.2 GB of anonymous memory, at hour 17. Summing RSS had also counted the executable's
shared pages 637 times. Four days of `tenfold-shared` at scale 0.0005 peaked at 17 GiB of files on the first day and 14 GiB of
anonymous memory, so none of these was needed:

- **Switching relays off between contacts.** Each start is a new incarnation, which republishes all holdings, so the control bytes
  would be those of another deployment. It would also hide any growth of a daemon's memory.
- **Pausing them.** A stopped daemon never returns its memory.
- **A smaller scale.** Control bytes are already 13% of the link bytes.

The real cost is CPU: 18,500 s, of which the relays use 12,600.

## A new relay received the whole fleet's holdings

Reading the relays' gossip archives half a day into the first attempt showed relays that served one station and had hints about
ten. An empty list of stations means all, and a relay has none before it first meets a station or another relay. One that began at the
base, as a replacement would, took every region's holdings and kept them until their acks. I stopped that run and counted the
holdings in the simulator's ledgers, which takes a few hundred CPU seconds. Thousands of (relay, file) entries, highest of
samples every 12 hours over 4.5 days:

| | median relay | largest relay | base |
| --- | --- | --- | --- |
| `govan` | 31 | 65 | 20 |
| `tenfold-shared` | 35 | **320** | 327 |
| the base withholds other relays' holdings from a relay without a station (912477b) | 36 | 113 | 303 |

The largest relays are then those that serve two or three stations. I did not measure the RSS of the second row. With the fix the
largest relay peaks at 109 MiB in both fleets.

Left: profiles still spread too far. A profile that was published with no station travels to every node, and its successors do not
follow it there. A relay that starts at the base also gets all profiles once. On day 4 the median relay knows 330 profiles and the
largest 580, against 55 in `govan`. That part of a relay's state thus grows with the fleet, though at this size it shows in
neither RSS nor control bytes. Whether the stale profiles bias the forecast was not tested.

## 4 TB a day

A day of the real scenario has terabytes in flight, and the VM had 18 GB of disk. `bench/scale/baseload` keeps the rate and the
file sizes and shortens the round trip to 40 s, in real time, so that a slow base would show as a growing backlog.

Three ways to give that base a large fleet's gossip:

- **Full-size files inside the scaled emulation.** Not built: the minimum piece size and the offer window are scaled, and scenario
  time waits for a slow base.
- **The base directory of a stopped emulation.** Not built: it takes an hour to produce, and its acks fail the history's checks.
- **Signed records of 610 enrolled nodes that never run**, chosen. They have 12,000 holdings records with 768,000 entries; the simulated base
  peaks at 7,500 records of all kinds and 327,000 entries. They do not change, so the cost of receiving them is measured separately:
  the base of the 637-process run used 170 CPU seconds per offered day for everything.

With 3,072,000 entries, my first guess, the base started at 180 MiB and peaked at 286 MiB in a run of 160 s. Reading the code for
this also showed that each ack tested every hint of every station for obsolescence. It now tests those of its own station; the gain
was not measured.

**The first long run fell behind**: it delivered 38 and 40 MB/s, the backlog passed 5 GB, and I stopped it with 3 GB of disk left. No contact
at the base moved more than about 400 MB of its 1,125, while the base used 0.16 cores and the emulator 0.43. A real-time link copied
through 64 KiB buffers and allocated each frame, and it forfeits airtime when its timer is over 10 ms late. With buffers sized by the rate,
pooled frames and a higher CPU weight, changed together, contacts moved up to 1,086 MB and the backlog stayed between 1.2 and 2.1 GB.

Two runs at 10 TB a day, on tmpfs, looked for headroom. In the first (03be3ea, `GOMAXPROCS=4`) the backlog rose to 9.6 GB in 10 minutes,
`byte_p99` was 170 s, and some contacts at the base moved under 300 MB with more waiting. In the second (538b00e, `GOMAXPROCS=8`, a higher
CPU weight) it ended at 5.5 GB, with 132 s. The base used under half a core in both. Ten minutes are too few to call that a steady state.
