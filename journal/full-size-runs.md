# The main job at full size

## Questions

[The first runs](first-cluster-runs.md) had a 28th of the reference day's bytes and six hours of the target's count. One machine has neither the cores for 2,535 busy daemons nor 62 disks.

1. *Count.* Do memory, control bytes and latency stay level over three days of a million files, or does something grow with the history? 17 machines of 8 cores.
2. *Limit.* At what load does the base stop keeping up, and what does a burst of a million files in a minute do? The same machines.
3. *Bytes.* Does a backlog that exceeds the station's quota many times still pass within twice the limit? 62 machines with capped disks.
4. *Group.* What do three members cost against a single base on separate disks, and what do real power cuts of the leader do under load? 9 machines of 8 cores.

Each column is one run, and the two columns of a table have different seeds. Traffic went through tunnels that use the machines' cores, which is most of "other CPU". The commands are those of the first runs, and
`make_load.py limit`. Every delivered file had the right hash.

## Count: three days of a million files

500 stations, 2,000 vehicles, 16 gateways and a single base ran at 400 times real time. The last file is offered after 648 s, which is the limit. Both runs delivered all 3,000,753 files without a violation.

| | eb17eb99, seed 21 | bf1751a6, seed 22 |
| --- | --- | --- |
| delivered bytes: half, 90%, last in s | 389, 670, 836 | 415, 716, 827 |
| machines done delivering: half, 90%, last in s | 812, 833, 836 | 796, 818, 827 |
| `byte_p50`, `byte_p99` in scenario hours | 7.9, 23.3 | 10.0, 21.3 |
| the same in the simulator | 4.8, 18.5 | 4.5, 17.8 |
| delivery to ack: typical, slowest 1% in scenario hours | 5.6, 21.6 | 4.5, 20.7 |
| link bytes from stations, between relays, and for control, in GB | 151, 350, 103 | 162, 473, 94 |
| contacts that ended unfinished | 59% | 61% |
| field machines: computing, other CPU, disk, waiting for a peer | 39%, 11%, 16%, 19% | 36%, 12%, 17%, 20% |
| base: computing, other CPU, disk | 38%, 8%, 40% | 36%, 13%, 30% |
| peak RSS: station, relay, base in MB | 281, 184, 469 | 261, 213, 602 |

The first simulation used 1fda5571. The last machines were last because of their stations' timetables and faults, and none fell behind its schedule.

- **`byte_p99` is 26% and 20% above the simulator's,** against a target of 15%, and the median is twice as long. A contact of 5 minutes lasts 0.75 s here, so a node has a 400th of its real time for the handshake,
  the signatures and the fsyncs. I infer that this leaves the contacts unfinished. A run at a lower speed would show it, and was not made.
- **The largest relay misses 128 MiB.** After three minutes, vehicles had at most 81 MiB and gateways up to 107. No heap profile was taken. A relay has no soft memory limit, unlike a station.
- A fifth of a field machine's busy time was the verification of hints. Control bytes are three times the simulator's.
- The harness's collector removed files in one goroutine, and fell 300,000 files behind. That did not affect the times, which come from the files.

## Limit: a ramp of large files, and a million files in a minute

The load rose linearly for 320 s, through 16 gateways to a single base with 8 cores. The burst of 2 kB files began at 240 s.

| | 249a168a | bf1751a6 |
| --- | --- | --- |
| peak of the ramp | 700 MB/s | 400 MB/s |
| during the burst | 3,800 files/s and 130 MB/s | 3,600 to 5,400 files/s and 80 to 170 MB/s |
| delivered after 480 s | 887,905 of 1,003,733 files | all 1,002,133, after 470 s |
| delivery to ack: typical, slowest 1% in s | 0.31, 8.7 | 0.25, 2.4 |
| base: computing, other CPU, disk, sending | 23%, 12%, 39%, 21% | 21%, 15%, 28%, 30% |

A single base keeps up with **470 MB/s, or 40 TB a day,** in the saturated run below. **The burst takes 230 s instead of 60.** On the base's disk, 64 processes created and fsynced 14,800 such files a second, created
48,500 with one sync at the end, and read 74,000 back. So even a base without any other work would miss the target with one fsync for each file. Small files alone reach half of that floor, with half of the machine waiting.

## Bytes: a backlog of several quotas

| | 6503dbf2, 80 GB | bf1751a6, 50 GB |
| --- | --- | --- |
| delivered | 14.4 GB in 620 s, when I stopped it | **all in 1,043 s, 1.31 times the limit of 799 s** |
| delivered bytes: half, 90%, last in s | | 561, 970, 1,043 |
| station's disk | 62 GB read and 10 GB written | 100 GB in all |
| payload sent, for each byte of payload | 2.5 | 1.3 |
| station: computing, disk, sending, waiting for a peer | | 25%, 5%, 47%, 15% |
| base: computing, disk, sending, waiting for a peer, waiting for work | | 12%, 3%, 46%, 18%, 17% |
| peak RSS: station, relay, base in MB | | 330, 76, 476 |

I had expected a long backlog. In the first run it was mostly empty, because acceptance was the bottleneck: parity for second copies took the whole disk, and one file of 2.1 GB was compressed on two cores while six relays
had nothing to take. [Acceptances and first copies now have the disk first](long-runs.md), and the second run used a new seed. Its base's disk moved 158 GB where the limit counts 100, because a compressed payload is staged before it is
expanded. The station's 330 MB miss 256 MiB. The whole reference day would take 8,300 s at that rate, and has not run.

## Group: three members on their own machines

120 stations and 12 gateways saturated the base, at a9baeb3b. That precedes the group's [batched commits and copies between followers](base-group-mirror.md).

| | single base | three members | share |
| --- | --- | --- | --- |
| files of 30 MB | 470 MB/s | 180 MB/s | 38% |
| files of 2 kB | 7,500 a second | 3,800 a second | 50% |

The leader's tunnel was saturated, because it received each byte once and sent it twice.

Two more runs had real power cuts, which drop unsynced writes, with an upload to MinIO and a consumer of the feed on each member. Their author (a model) did not write the group.
`merge-parts` compared the trees and acks with what the stations had accepted, and `bench/scale/check_archive.py` compared the feed, the consumers and the bucket with the trees.

| | 65c2c1a3 | 17327a2f |
| --- | --- | --- |
| faults | a power cut of each member and of all three, and a partition of each | the same power cuts, and then the leader's machine destroyed during a burst |
| files in each surviving tree, in the bucket, and with one `delivered` and one `archived` event | 75,000 of 75,000 | 190,000 of 190,000 |
| consumers | each had exactly the feed | the checked survivor's had exactly the feed, and the destroyed one's cursors were a prefix of it |
| longest gap in deliveries | 4.9 s | 4.2 s at the destruction; 7.2 s for the cut of all three, which were down for 3 s |

The harness raised false alarms, which I fixed between the runs. It dates a delivery by the file's change time, and a member's link for the others changes that later. So it saw acks before deliveries, and repeats after a resumption.
The second run had neither. Its upload was unfinished when the contacts ended, so I restarted the two survivors and compared after it had drained. `merge-parts` still reported the destroyed machine's unfinished part, and the stations'
second copies of the files that were not yet archived. It lists only 100 violations, in order of time, and those of the end were the only ones among them.

Not run: the count and limit loads with a group, and a power cut at their peak.
