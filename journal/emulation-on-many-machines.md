# An emulation on many machines

No fleet had run its contact schedule on more than one machine. The emulator had one process that held every node, every link and the whole
history, and the tenfold fleet [ran out of memory](week-long-emulations.md#the-full-count-did-not-finish) on it. The target has 2,535
nodes. Commit 801967da lets each machine play a share, and [the manual](../docs/evaluation.md#many-machines) says how to use it. All figures here
are from a 32-core VM with a load of 20 to 300 from other work, so they test the harness and not the product.

## Questions for a cluster
| Question | Scenario | Why one machine cannot answer it |
| --- | --- | --- |
| Does a reference day of real content pass 60 relays within twice the limit? | `make_load.py bytes` | All 62 nodes share one disk. |
| Do 500 stations and 2,000 relays deliver a million files a day? | `count.toml` | An idle daemon of 0.4.0 has 31 MB of RSS, so the fleet starts at 79 GB. |
| At what load does the base stop keeping up? | `make_load.py limit` | The senders take the base's cores and disk. |

## Time without a barrier
| Option | Outcome |
| --- | --- |
| Keep the slices, and exchange their budgets between machines | Not built. A slice ends when both daemons are drained, so every contact needs a second protocol between machines. A slow node would also stretch time instead of losing it, which hides what we want to measure. |
| Skip the periods without any contact | Not built. At 20,000 contacts a day there are none. |
| **Scenario time is the host's clock times a speed** | Chosen. Every machine computes each action's time from the scenario, and nothing waits. `--real-time` became speed 1, and its branches left the sliced mode, which remains for exact byte budgets on one machine. |

The price is that a handshake takes real time. With 25 stations, 100 vehicles and 4 gateways on 8 shares, one run each:

| Speed | Median contact | Nodes | Unfinished contacts | `byte_p50` against the simulator's 7.5 h | `byte_p99` against 46.6 h |
| --- | --- | --- | --- | --- | --- |
| 800 | about 0.5 s | 0.4.0 | 4% | +5% | +0.2% |
| 2,400 | about 0.17 s | 0.4.0 | 16% | +22% | +0.4% |
| 2,400 | about 0.17 s | the main branch | 16% | +34% | +0.2% |

The timetable alone determines this `byte_p99`, so its agreement says little. The median shows a speed that is too high, and the table therefore has both.

## Other decisions
- **Keys are copied, not derived.** I first meant to derive them from `--seed`. But the nodes listen on a network, and the fleet key can push a program.
  Each machine enrolls its own nodes with a copy of one fleet directory, so the base's roster has only its own machine's nodes.
- **Placement** uses integer weights, so that processors that round differently agree. It counts a gateway's contacts but not the bytes that pass through it.
- **The relay's machine shapes a link,** in both directions, which keeps the proxies off the base and the stations. I expected `splice` to be
  three times cheaper than the delay line. With both ends included, `BenchmarkRealTimeLink` gives 1.25 to 1.35 CPU seconds per GB against 1.42 to 1.51.
  It stays because it needs no buffers, and because a round trip divided by the speed is shorter than a timer.
- **A delivery is dated by its change time,** which the rename sets. The time at which the emulator finds the file would come after its ack, and look
  like a violation. The same date identifies a file that a resumed share finds again. The merge moves deliveries back by the clocks' tolerance, so an
  ack that is early by less than 100 ms goes unnoticed.
- **A part has columns, and 32 bits of each hash.** Three JSON events with a hash each take hundreds of bytes. A million synthetic files take 13.8 MB,
  and writing and merging them took 21 s and 3.7 GB. A real run of 20,200 files took 25 bytes a file, with half of them followed until their ack.
  A frame for each second made the samples the largest item, so a share now syncs every 3 s, and before it removes a delivered file.
- **Real content is a cycle of all samples.** Repeating one sample would compress far better than real data. The corpus of 19 MB compresses 1.7 times this way.
  A compressor whose window exceeds the corpus would find the repeats, and no file is exactly one JPEG.
- **Acks have their own goroutine.** In the first run, the median ack seemed to take 37 s, because the station's goroutine was inside one offer of 1 GB.
  It is 1.1 s in the table below, whose relays also fetch acks before they return. The same mistake hid how long that station was behind.

## Power cuts
Four shares ran 20 stations and 4 gateways of 0.4.0, with a burst of 20,000 files in 10 s. In the middle of it, the shares of the base and of a third of
the other nodes were killed, and their ext4 images were shut down without flushing the journal. Both resumed a second later. All 20,200 files
were delivered once, with no violation. A run with only the kills gave the same.

## The first table
Four shares with 4, 4, 1 and 1 cores ran 0.4.0, on 1.2 GB of real content in a quarter of its real sizes. The disk was not capped, so its limit is
only an example, and the disk columns and "other CPU" are mostly other work. The nodes of that day's main branch took 29.6 s.

```sh
bench/scale/make_load.py bytes govan load --total-bytes 1.2e9 --size-factor 0.25 --relays 12 --concurrent-contacts 3 --window-seconds 2 --seconds 60 --quota-bytes 800e6
MERGE_FLAGS='--disk-rate 120MB --simulate=false' bench/scale/run_shares.sh ./courier load run 4,4,1,1 300 --content corpus --executable ./courier-0.4.0 --keep-delivered=false
```

The peak RSS was 501 MB at the station, 68 MB at a relay and 240 MB at the base. The station sent 2.3 GB for a payload of 0.7 GB.

At speed 300, delivering 95 files (1.2 GB, compressed 1.72 times) took 28.0 s, which is 1.40 times the limit.

| limit | s | how it is counted |
| --- | --- | --- |
| disk | 20.0 | machine 0 writes 1.2 GB and reads it once, at 120 MB/s |
| links | 6.3 | the contacts of base carry its 697 MB of payload once |
| CPU | 0.2 | machine 0 hashes 1.2 GB once, on 4 cores at a measured 1.5 GB/s each |

| phase | machines | half in s | 90% | last | why the last one was last |
| --- | --- | --- | --- | --- | --- |
| set up (before the start) | 4 | 0.1 | 0.4 | 0.4 | machine 3: more work (2.7 times the median link bytes per core); other CPU 44% of the time |
| accept | 1 | 19.6 | 19.6 | 19.6 | machine 1: behind its schedule for 17 s; computing 53% of the time |
| carry | 4 | 28.7 | 29.3 | 29.3 | machine 3: more work (2.7 times the median link bytes per core); other CPU 44% of the time |
| deliver | 1 | 28.0 | 28.0 | 28.0 | machine 1: behind its schedule for 17 s; computing 53% of the time |
| ack | 1 | 29.6 | 29.6 | 29.6 | machine 1: behind its schedule for 17 s; computing 53% of the time |
| accept, by bytes |  | 7.9 | 17.2 | 19.6 |  |
| deliver, by bytes |  | 12.3 | 28.0 | 28.0 |  |

| latency | files | typical | slowest 1% | both in real s |
| --- | --- | --- | --- | --- |
| schedule to send | 95 | 62.3 s | 1.4 h | 0.21, 17.11 |
| send to acceptance | 95 | 6.8 min | 1.4 h | 1.36, 16.25 |
| schedule to delivery | 95 | 16.1 min | 2.3 h | 3.22, 28.03 |
| delivery to ack | 95 | 5.5 min | 7.0 min | 1.10, 1.39 |
| schedule to ack | 95 | 21.2 min | 2.4 h | 4.24, 28.78 |

The shares are of the first 28.0 s, in which 90% of the delivered bytes arrived.

| machines | nodes | cores | computing | emulator | other CPU | disk | sending | waiting for a peer | waiting for work | disk bytes, operations | contacts, unfinished |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 with a base | 1 | 4 | 19% | 1% | 46% | 28% | 0% | 0% | 6% | 23 GB, 185263 | 166, 14 |
| 1 with a station | 1 | 4 | 53% | 2% | 34% | 10% | 0% | 0% | 0% | 23 GB, 185263 | 84, 30 |
| 2 with a relay | 12 | 2 | 15% | 7% | 42% | 32% | 3% | 1% | 1% | 45 GB, 370526 | 250, 44 |
| the busiest: machine 3 | 6 | 1 | 16% | 8% | 44% | 30% | 3% | 0% | 0% | 23 GB, 185263 | 125, 24 |

1 of 4 machines restarted or fell over 1 s behind the schedule. No link opened or closed more than 14 ms late.

| machine | restarts | started late by s | first behind at | behind for | worst delay of a link | of an offer | of a fault |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0 | 0.0 | 1.0 | 17.0 | 0.0 | 17.0 | 0.0 |

## A base group
Further `base` rows are kept out of the scenario's nodes, so the simulator, the bounds and the exporters did not change, and only the emulator adds them as nodes without contacts. A new role would have
touched every loop over nodes. A group runs only with a speed: in slices each node has its own clock, and two members whose faults are days apart could be down at the same real moment.
The demo therefore plays a compressed timetable in real time. The members share keys, which machines without a coordinator cannot create independently, so `--enroll-group` puts their directories in the fleet directory.

## What is missing
- The check of a relay's pieces matches them to accepted files by ID. With bundles it will match only bundles of one file, unless the station reports each file's bundle.
- The emulator passes neither `plan.csv` nor `trips.csv` to the nodes.
- A share loads the whole scenario: 1.9 GB at its peak for 3 million files. With 157 of the 2,535 nodes, its daemons were ready 2.4 s after that.
- Between machines, nobody knows that all files are acked, so the run lasts until its contacts end.
- The phase `carry` ends with the last contact that had payload, which for a permanent uplink is the end of the run.
