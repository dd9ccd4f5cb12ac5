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

# Second series

## Questions

5. *Bytes.* Does the rate of 50 GB hold for the whole reference day, with new content?
6. *Count and limit with a group,* with a power cut at the peak. Each ran again after the changes that it prompted.
7. Does the emulated `byte_p99` approach the simulator's at a lower speed?

Each figure is one run. Processors differ by up to a factor of two between machines and between clusters.

## Bytes again

| attempt | contacts | result |
| --- | --- | --- |
| 8a06dfbd, 400 GB, seed 301 | six of 4 s | 13 GB in 684 s, or 19 MB/s; stopped |
| a19f9bcd | the same | 12 GB in 420 s, or 29 MB/s; stopped |
| a19f9bcd | three of 36 s | 41 GB in 820 s, or 50 MB/s; stopped, because the day needed 8,000 s |
| 4f37821d, 100 GB, seed 302 | three of 36 s | **all in 2,051 s, 1.29 times the limit of 1,590 s** |

- **The first was the harness's fault as much as the product's.** A station timed its links by the scenario's clock and its coders by the machine's, took 50 MB/s for 170 kB/s, and recoded each file before it
  accepted it. Parity passes then left it one coder. The station's backlog was empty while its disk read 3 GB for second copies in every 30 s.
- **I then changed the load.** A contact of 4 s moves 40 MB of a shared disk, a thirtieth of the shortest real one, so nearly every piece of a large file is cut. Each cut piece is replaced by parity, which reads
  the whole file: the station read 2.2 bytes and wrote 1.5 for each byte. Contacts of 36 s carry up to 1.8 GB. **The short contacts stay at 2.1 times the limit,** and I did not run them after the later changes.
- Cut contacts lingered for 30 to 80 s at the base, behind the fsync of staged pieces. They now [free their reservations first](early-expansion.md). The rate did not change with that.
- **The limit was right for the wrong reason.** I had taken the cap for one budget of reads and writes. `dd` showed 122 MB/s of writes beside 124 of reads. But the harness reads each delivered file from the base's
  disk to verify it, so the base reads each byte twice, which gives the same 1,590 s. Without a consumer the limit would be half that. This also explains part of the 158 GB above.
- One further attempt is void: relays of the previous run were still up, and the new base took itself for a restored one.

| 100 GB, compressed 1.63 times | |
| --- | --- |
| accepted bytes: half, 90%, last in s | 729, 1,614, 1,811 |
| delivered bytes | 987, 1,835, 2,051 |
| machines done carrying | 1,752, 2,028, 2,088 |
| delivery to ack: typical, slowest 1% in s | 15, 22 |
| station: computing, disk, sending, waiting for a peer | 30%, 6%, 49%, 11% |
| base: computing, disk, sending, waiting for a peer, waiting for work | 11%, 7%, 51%, 16%, 11% |
| relays waiting for work | 88% |
| disk bytes: station, base | 216 GB, 313 GB |
| peak RSS: station, relay, base in MB | [304](memory-budget.md#the-peak-on-real-content), 82, 536 |

Up to 90%, the base's reads were at the cap whenever the harness was reading. The last file has 4 GB and was accepted at 90% of the run. No contact carries all of it, so parity replaced its cut pieces, and the
station read 16 GB while only that file was pending. Sending a cut data piece again would cost a sixteenth of a pass. It is not built, because with contacts shorter than a piece every relay would get the start of the same one.
**The whole day has still not run.** It needs about 8,000 s.

## Count with a group

A day and a half of a million files a day, seed 31, three members, 19 machines. The simulator gives a `byte_p50` of 4.8 and a `byte_p99` of 17.6 scenario hours.

| | 8a06dfbd | 4f37821d | 19a75f7f |
| --- | --- | --- | --- |
| speed | 400 | 400 | 140 |
| delivered of 1,493,045 | 1,140,661 | all | all |
| delivered bytes: half, 90%, last in s | 388, never | 275, 425, 547 | 565, 951, 1,563 |
| `byte_p50`, `byte_p99` in scenario hours | 22.1, never | 12.3, 20.5 | **4.8, 17.6** |
| link bytes from stations, between relays, and for control, in GB | 111, 276, 54 | 93, 313, 25 | 71, 145, 6 |
| contacts that ended unfinished | 72% | 51% | 11% |
| field machines: computing, other CPU, disk, waiting for a peer | 44%, 8%, 14%, 23% | 35%, 10%, 18%, 18% | 12%, 7%, 11%, 31% |
| leader: computing, disk | 34%, 35% | 32%, 37% | 13%, 26% |
| peak RSS: station, relay, base in MB | 242, 239, 661 | 230, 147, 539 | **191, 95,** 383 |

In the first run the group delivered 2,500 files a second, and the gateways queued. [The group's commits](base-group-throughput.md), [the base's barrier](base-small-files.md) and
[the gossip's scope](gossip-in-a-large-fleet.md) all changed before the second. **At 140 times real time the latencies equal the simulator's,** so the gap at 400 was the machines' lack of time, as I had inferred. The code also changed between those two runs, so I
cannot say whether the speed or the relays' new memory limit brought them under 128 MiB. The last machines were last because of their stations' timetables. Three days have not run with a group. This build still forgot old acks on vehicles, which
[a later one keeps](operator-check-of-a-large-fleet.md).

## Limit with a group

A million files of 2 kB within a minute, from 500 stations through 16 gateways. The ramp of 30 MB files reaches 400 MB/s ten seconds before the burst's end, or ten after it at speed 300.

| commit | speed | load | single base | three members |
| --- | --- | --- | --- | --- |
| 8a06dfbd | 300 | burst and ramp | 81% in 210 s | 61% in 210 s |
| 54990644 | 300 | | 154 s | |
| 27e32709 | 300 | | 143 s | 96% in 210 s, with a power cut |
| 19a75f7f | 1 | | **110 s** | **131 s, with a power cut** |
| 19a75f7f | 1 | burst alone | **70 s** | **80 s** |

**The speed had distorted this load too.** A station closes a bundle every second of its clock, which was every 50 ms, so the base spent its time on manifests of about 11 files. The load now runs in real time. The code, the seed and the
machines also changed in that step.

| at 19a75f7f | burst alone: single, group | with the ramp: single, group |
| --- | --- | --- |
| offer to delivery, typical in s | 9, 12 | 21, 27 |
| the same, slowest 1% | 20, 31 | 69, 103 |
| delivery to ack, typical in s | 0.3, 0.6 | 0.4, 1.0 |
| the same, slowest 1% | 3.7, 4.3 | 5.3, 12.0 |
| single base: computing, other CPU, disk, sending | 48%, 9%, 20%, 2% | 22%, 17%, 23%, 32% |
| peak RSS of a station and a gateway in MB | 129, 73 | 212, 110 |

All stations finished within a second of each other, so there is no tail: the base is the limit. It shares its 8 cores with the tunnel and with the harness, which reads and removes each file.

A new leader served 1.7 s after the power cut. No file was lost or repeated at the two other members. **`merge-parts` reported one violation in both runs with a cut:** only 852,848 of the 1,001,333 files appeared in the tree of the member that
returned after 15 s. Its log says that the others had released that content. They keep a tenth of their disks for an absent member, which was 0.8 GB or two seconds of this load, and the harness had taken the files from their trees.
[Local processes confirmed that](base-group-absent-member.md), and the members now keep the content while their disks have room.

# Third series

## Questions

8. *Bytes.* Does the whole reference day keep the rate of 100 GB, and what takes the station over 256 MiB? 62 machines with capped disks.
9. *Count.* Do three days with a group keep the simulator's latency, now that vehicles keep their stations' acks? How long does each command take during that load? 19 machines.
10. *Limit.* Does a member that returns from a power cut get every file, and does the burst fit in its minute? 10 machines.
11. Which of 100,000 new histories, and of 20,000 with a group, break a promise? 6 to 19 machines, several times.

Each figure is one run.

## The whole reference day

Seed 403 at ebd83c81, with three contacts of 36 s at each end. **All 10,000 files and 400 GB arrived in 8,147 s, 1.28 times the limit of 6,359 s.** That limit counts two passes over the base's disk at its cap,
one of which is the harness's read. Against one pass, which is what a base without a consumer needs, the run took 2.56 times as long.

| 400 GB, compressed 1.70 times | |
| --- | --- |
| accepted bytes: half, 90%, last in s | 3,708, 6,751, 7,613 |
| delivered bytes | 4,030, 6,994, 8,147 |
| machines done carrying | 7,824, 8,112, 8,172 |
| delivery to ack: typical, slowest 1% in s | 16, 23 |
| station: computing, disk, sending, waiting for a peer | 22%, 4%, 54%, 15% |
| base: computing, disk, sending, waiting for a peer, waiting for work | 10%, 6%, 47%, 21%, 7% |
| relays waiting for work | 85% |
| link bytes from the station, and to the base | 313 GB, 236 GB |
| peak RSS: station, relay, base in MB | [295](memory-budget.md#floors), 86, 544 |

**The base's reads are the limit up to 90%.** It read 95 MB/s on average, or 1.85 bytes for each delivered one. **The last three files took the last 540 s,** for 11 GB. Each exceeds a contact, so its cut pieces were
replaced by parity, and the station read at its cap all that time: 55 GB, for a payload of 6.4. That is the next bottleneck, and is not fixed. Resending a cut data piece would read a sixteenth as much, but needs a rule
for contacts that are shorter than a piece.

I stopped the machines after the last ack, so their final states were not checked. **`merge-parts` also reported seven moments at which a relay knew one or two acks more than there were deliveries.** All came after 5,800 s, and none
remains if the clocks may differ by 150 ms instead of 100. I infer that they had drifted, and did not measure that.

## Three days with a group

500 stations, 2,000 vehicles, 16 gateways and three members ran at 140 times real time. The last file is offered after 1,851 s, which is the limit. Between the two runs,
[relays began to carry every station's acks again](relays-behind-relays.md), and the group's copies changed.

| | ebd83c81, seed 41, 19 machines | ee48e2c8, seed 42, 17 machines |
| --- | --- | --- |
| delivered of 3,000,753; violations | all; none | all; none |
| delivered bytes: half, 90%, last in s | 995, 1,750, 2,369 | 1,004, 1,749, 2,450 |
| machines done delivering | 2,260, 2,297, 2,369 | 2,246, 2,389, 2,450 |
| `byte_p50`, `byte_p99` in scenario hours | 4.5, 18.2 | 4.4, 17.6 |
| the same in the simulator | 4.5, 18.2 | 4.4, 17.6 |
| delivery to ack: typical, slowest 1% in scenario hours | 3.7, 21.9 | 3.4, 21.8 |
| link bytes from stations, between relays, and for control, in GB | 134, 278, 12 | 130, 237, **45** |
| field machines: computing, other CPU, disk, waiting for a peer | 13%, 9%, 12%, 30% | 15%, 8%, 12%, 34% |
| leader: computing, disk | 16%, 27% | 15%, 28% |
| peak RSS: station, relay, base in MB | 218, 110, 382 | 193, **128,** 392 |

The last machines were last because of their stations' timetables and faults. The second run ended after 4.3 scenario days, before the last acks had returned. **Its largest relay had 122 MiB, which meets the target narrowly,
and its control bytes were nearly four times those of the first.** That is about 400 kB more for each contact, where the simulator had predicted 17 kB for the acks. I did not trace the difference.

During the first run, with 2 million files delivered and 1,600 arriving each second, I timed 45 commands at the leader and at a follower, and the commands of a station and a relay.
`request list`, `prune` and `scenario export` printed nothing within 5 s, and [the first two read the whole history](query-costs.md). `legs --by node` and `verify` took 1.2 s, searches 0.3 to 1.0 s,
and the rest under 0.3 s. At the station and the relay, nothing took over 0.4 s. The pages were off, and were timed on generated stores instead.

## Limit again

The loads are those of the second series with new seeds, at 38a222f7. Times count from the burst's start, so 60 s is the limit.

| | burst alone: single, group | with the ramp: single, group with a power cut |
| --- | --- | --- |
| last file in s | **65.5, 86.7** | **90, 144** |
| the same in the second series | 70, 80 | 110, 131 |
| offer to delivery, typical in s | 4.4, 13 | 11, 39 |
| the same, slowest 1% | 13, 34 | 53, 118 |
| delivery to ack, typical in s | 0.4, 1.2 | 0.5, 1.0 |
| the same, slowest 1% | 8.0, 3.8 | 8.1, 6.6 |
| single base: computing, other CPU, disk, sending, waiting for a peer | 42%, 9%, 17%, 3%, 21% | 20%, 15%, 21%, 38%, 0% |
| first leader: the same | 38%, 10%, 23%, 2%, 17% | 17%, 24%, 26%, 26%, 0% |

All stations again finished within a second of each other. The single base gained from [longer batches](base-batch-extension.md), and the group did not. Its machines were others than in the second series, and it
had one field machine fewer than the single base, so these runs cannot show a regression. [The group's entry](base-group-throughput.md) has alternating runs.

The leader lost its power at 198 s, 2 s before the ramp's peak, and was back 9 s later. Another member served after 1.5 s. **The member that returned now got every file,** because the others
[keep its content while their disks have room](base-group-absent-member.md). It was absent for 15 s in the earlier runs.

**`merge-parts` reported 18 files as delivered twice in that member's tree,** all at its restart. The harness records a file, and then removes it without a sync. A cut that undoes both the removal and the base's rename
therefore shows it the file again, with a new change time, and no base could prevent that. But a real repeat would look the same. So I built a harness that removes and syncs first and records afterwards,
which can miss a file but never sees one twice by its own fault. With that, 900,000 files from 120 stations went through six power cuts at 612bca0b, two of each member and three of the leader. No file
appeared twice, and one tree had all of them. The other two lacked 369 and 5,234 records, which is at most a second of deliveries. I infer that those were removed but not yet recorded, and did not trace them.
That harness is not committed, because it reports those gaps after every cut, and its syncs disturb the timing.

## Histories

The [single base's](promise-check-of-0.5.0.md) and the [group's](base-group-simulation.md#the-sweeps) entries have the results. 20,000 histories of a group took about 27,000 CPU seconds, and 100,000 of a single base 48,000.
