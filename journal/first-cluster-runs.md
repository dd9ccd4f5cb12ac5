# The main job on separate machines: where the time goes

[The harness](emulation-on-many-machines.md) has the two questions and why one machine cannot answer them. Each column is one run. Traffic went through tunnels that use the machines' cores, and
"other CPU" is those tunnels and time that the host took. Every delivered file had the right hash, and no promise was violated.

## Bytes: one station, 60 relays and the base, on 62 machines

The station and the base had 8 cores, and each relay one. Every disk was capped at 120 MiB and 150 requests a second. The station was offered 14.3 GB of real content at once, in 293 files of
the reference sizes, up to 3.7 GB. Six relays at a time met it for 4 s at 50 MB/s each, and then the base. That is the reference window scaled to 200 MB. The run lasted 480 s.
**The limit is 229 s,** in which the base writes every byte and reads it back.

```sh
bench/scale/make_load.py bytes DAY load --total-bytes 15e9 --seconds 480
courier emulate load --machines ... --index N --start TIME --speed 300 --content CORPUS --keep-delivered=false
courier merge-parts load PARTS --disk-rate 125MB --simulate=false
```

| | 0.4.0 | ac1ee3a2 | 12b77eae |
| --- | --- | --- | --- |
| delivered in 480 s | 5.7 GB, 228 files | 5.1 GB, 215 files | **all, in 348 s** |
| accepted bytes: half, 90%, last in s | 80, 137, 150 | 65, 137, 148 | 60, 108, 115 |
| delivered bytes: half, 90%, last in s | never | never | 148, 348, 348 |
| delivery to ack: typical, slowest 1% in s | 2.0, 10.8 | 1.5, 2.7 | 2.0, 3.6 |
| payload that the station sent | 4.0 GB | 5.0 GB | 23 GB |
| station's disk: bytes, requests | 29 GB, 78,448 | 45 GB, 83,880 | 50 GB, 48,884 |
| station: computing, disk, sending, waiting for a peer | 38%, 4%, 20%, 25% | 17%, 3%, 18%, 60% | 21%, 6%, 55%, 3% |
| base: computing, disk, sending, waiting for a peer, waiting for work | 7%, 11%, 18%, 14%, 21% | 4%, 3%, 14%, 5%, 61% | 10%, 6%, 25%, 24%, 18% |
| relays waiting for work | 77% | 81% | 78% |
| peak RSS: station, relay, base in MB | 1,100, 68, 302 | 735, 69, 377 | 725, 75, 454 |

**The first two collapsed, and the long reads of ac1ee3a2 did not help.** The station's disk was at its cap throughout, and many contacts carried no block at all. The shares understate the disk, because they count
the time that all eight cores wait for it. In 0.4.0 a cut contact lived on for up to 40 s.

A trace on the emulated disk showed the cause. The first relay is offered all 16 data indexes of a large file, and receives 1.7 of them before its cut. Every later relay is then offered parity, although 14 data pieces
have never left, and a parity block reads 16 blocks. Cut contacts also kept reading. No benchmark with one long contact could show either.

On the emulated disk, [stopping those reads](long-runs.md) raised such windows from 16 to between 22 and 26 MB/s, and [returning unsent data indexes](turns.md) to 43. With both, 12b77eae takes **1.52 times the limit**.
What stands in the way now:

- The station sends 23 GB for a payload of 8.6, and its disk moves 50 GB, which is 400 s at the cap. I infer that second copies compete with first ones for it.
- 99% of the files had arrived after 198 s, but over a tenth of the bytes arrived at the very end. That is one of the two largest files, which counts only when it is whole.
- The base's disk moves 44 GB where the limit counts 29, probably because a compressed payload is staged before it is expanded.
- The station peaks at 725 MB, against a target of 256 MiB. It compresses on eight cores; I did not isolate that.

[Larger runs](full-size-runs.md) followed.

## Count: 500 stations, 2,000 vehicles and 16 gateways, on 17 machines

Each machine had 8 cores, and the base had one machine. The stations were offered 266,940 files of 10 kB on average in six hours, which is a million a day, at 400 times real time. The run lasted 52.8 hours, or 475 s. The
timetable sets the limit: the harness counts 136 s until the contacts of the slowest station have carried its payload once, which ignores the rest of the way. The base is one node.

```sh
courier scenario generate bench/scale/count.toml count
courier emulate count --machines ... --index N --start TIME --speed 400 --offered-days 0.25 --days 2.2
```

| | 0.4.0 | 8bb37120 | dbd65b89 |
| --- | --- | --- | --- |
| delivered files | 76,287 (29%) | 254,793 (95%) | **all, in 194 s** |
| delivered bytes: half, 90%, last in s | never | 255, 459, never | 94, 130, 194 |
| delivery to the station's ack: typical, slowest 1% in scenario hours | 4.1, 20.6 | 4.7, 17.9 | 3.8, 22.3 |
| payload from stations, and between relays | 20 GB, 66 GB | 24 GB, 89 GB | 14 GB, 29 GB |
| control bytes | 38 GB | 27 GB | 12 GB |
| contacts that ended unfinished | 87% | 75% | 30% |
| field machines: computing, other CPU, disk, waiting for a peer | 50%, 15%, 8%, 19% | 43%, 20%, 11%, 16% | 25%, 20%, 16%, 15% |
| base: computing, other CPU, disk, waiting for a peer | 16%, 35%, 20%, 26% | 17%, 38%, 23%, 17% | 23%, 5%, 24%, 43% |
| peak RSS: station, relay, base in MB | 223, 386, 679 | 282, 335, 444 | 228, 97, 296 |

The 0.4.0 column lacks the final records of one machine, which I fetched a few seconds early.

**At 8bb37120 the gateways were the bottleneck,** each with one core under the node's mutex, and a first block after 0.6 to 2.7 s or never. A profile of one had 31% in the forecast's comparison of all pairs of vehicles, 16% in the
signatures of hints and 7% in claims. At this speed a core has 1/400 of its real time for each contact, so a real gateway would have coped, but its memory would be the same. Vehicles also offered pieces
before their station's certificate had arrived, which was logged as invalid data.

By dbd65b89 the forecast modelled at most 96 vehicles, a gateway with a short queue planned nothing, gateways no longer heard of each other's vehicles, and the certificate preceded the offer. These changes were not
run one by one, and the host took less of the base's cores in that run. Every file arrived, with a `byte_p50` of 7.5 and a `byte_p99` of 15.3 scenario hours. All relays stayed under 128 MiB, and all stations under 256.

Each byte still left its station five times and crossed between relays 11 times, probably because the scenario's links are 100 times as fast as its payload needs, and idle links carry copies. Control bytes are four times the
content. Still open: several days of load, a base group, and the comparison with the simulator, which [needs hours](simulating-500-stations.md) for this fleet.
