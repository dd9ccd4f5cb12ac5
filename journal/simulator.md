# Simulating the product, not a model of it

**Problem.** The prototype merged files into 4 GB objects, made contacts instantaneous, charged nothing for gossip and
told the forecaster the truth. Its numbers could not be claimed for the daemon. The simulator has to run the daemon's
ledger and scheduler on all 210,000 files of `govan` within 2 minutes and 4 GiB.

## Granularity of events

| option | cost | verdict |
| --- | --- | --- |
| one event per contact | 8,000 events | not built: overlapping contacts would not see each other's reservations, and a file accepted during a contact would miss it |
| one event per transfer, each with a commit and gossip | about 2.5 million transfers under flooding, each encoding a chunk of 256 holdings | not built: estimated at several minutes |
| steps of at most 60 s per link, with exact arrival times inside a step | 58 CPU s and 0.5 GiB for flooding on `govan` | chosen |

A step commits what has arrived, gossips both ways, confirms, and plans until the link is busy for the next step. Delivery
times are exact; only knowledge is up to 60 s late, against latencies of hours. A last step 0.5 s before the cut lets
the sender learn nearly everything that arrived, as a daemon's frequent commits do.

Against real processes (`govan`, 2 days, `--scale 0.002`, policy `first`), emulator / simulator: `byte_p50` 50,836 /
51,251 s, `byte_p99` 142,447 / 130,760 s, link bytes 24.33 / 24.04 GB. Control bytes differ more, 1,247 / 572 MB: the
emulator's figure includes TLS records and the partial block at each cut, and a daemon publishes more often.

## What was slower than expected

- **Merging files helps less than the file count suggests.** 21 times fewer files (`--merge-below 1GB`) made a run
  about 7 times faster. The rest is per contact. In that profile `Ledger.ListMissing` was 28% of 7.7 CPU s, because every
  call examined every author and certificate. It now skips what has not changed since its last call on that contact;
  the daemon calls it after every commit too. The gain was not timed separately, as both machines were saturated.
- **Idle links.** Ranking every file again each minute suits contacts of 2 to 20 minutes. The HYCCUPS phone trace has
  contacts of many hours, and took 132 CPU s for 1,198 files. An idle link now waits a quarter of its idle time between
  steps; new files and records still wake it within 10 s.
- **Permanently connected meshes** remain slow: each contact's start and end floods a profile over every open link. A
  week with about 120 links open at all times did not finish in 100 s. It turned out to be an import error
  (`scenario-import.md`), so the simulator was left alone.

## Faster runs with identical output

Routing experiments are limited by CPU time. The profile of `utility` was flat: sampling futures 21%, cohorts 13%,
rollouts 11%, fitting 10%, allocation and garbage collection 17%, and no function above 6%. Figures are CPU seconds of
single runs on seed 1, on a busy 32-core VM where the same run varies by 10%. The JSON output was compared byte for byte.

| run | before | after |
| --- | --- | --- |
| `utility`, govan, files under 500 MB merged | 43.7 | 34.9 |
| `utility`, funnel, the same | 85.5 | 61.0 |
| `epidemic`, govan, full size | 64.7 | 48.2 |

The changes were timed together, so their own gains are shares of the govan profile:

- `Holdings.Find` takes a rank in a bitmap instead of a binary search over 40-byte entries: 1.5 to 0.7 s.
- The inverse of a hazard counts bins in two strides instead of branching on a random number: 2.6 to 1.7 s.
- `IndexSet` is a struct of four words instead of an array, which the Go compiler never keeps in registers, and ranges
  are built from masks. This is spread over every caller, and is presumably most of the rest.

Not adopted: profile-guided optimization with `GOAMD64=v2` gave 34.2 s against 31.1 s. `GOGC=400` then gave 30.1 s, but
needs up to 2.5 times the memory, so it is left to the environment.

**Searches** spent most of their time on the worst candidates, whose backlog makes them slow. A run now ends once 1% of
its bytes are later than the best candidate's `byte_p99`, which cannot change the winner. It does not help where every
candidate's `byte_p99` is infinite, as with `spray` on `chain`.

**Full disks** had no such fix. `epidemic` on `small-disk` made 22 million offers that were declined, with 8 GB of control
bytes, and a daemon would have done the same. Senders now withhold what cannot fit (`admission.md`). The first version of
that was worse: a declined offer returned its space, which restarted the plan and repeated the offer every round trip.
A run of `spray` was stopped after 426 CPU s; it takes 14 s since declined files stay declined.

## The bound

A true bound on `byte_p99` is a multi-commodity flow, since every file has its own deadline. The relaxation used is one
flow in which files supply bytes at their offer and the base demands them a deadline later. Alone, that lets a late byte
meet another file's demand, so files whose earliest arrival already misses the deadline are removed first. With
several stations, one station's early bytes could cover another's, so the flow is also solved per station and the lower
total applies.

| seed 1, `byte_p50` / `byte_p99` in hours | prototype | here |
| --- | --- | --- |
| govan | 5.6 / 16.6 | 5.6 / 16.6 |
| funnel | 10.9 / 35.1 | 10.8 / 34.8 |
| blackout | 23 / 351 | 19.6 / 350.0 |

Treating a contact as one instant is no bound where contacts overlap for hours, as in satellite plans. Time is cut into
slots of a third of the mean contact instead. Push-relabel was chosen over Dinic without measuring the latter: paths in
a time-expanded graph have thousands of distinct lengths, and Dinic needs a phase for each. Both percentiles of `govan`
take 5 CPU s, and those of `tenfold` 28 s.

`protocol-bound` adds three facts to the same flow. Medians of seeds 101 to 105:

| fact | where it matters | `bound` | `protocol-bound` | `utility` |
| --- | --- | --- | --- | --- |
| a handshake takes 4 round trips | ION plan, `byte_p99` | 1.0 h | 3.5 h | 3.6 h |
| the station must send the whole file | HDTN plan, `byte_p99` | 0 s | 35 s | 88 s |
| a relay has a quota | `small-disk`, `byte_p99` | 38.1 h | 41.1 h | 153 h |

Each row has all three; the first column is the presumed cause. Competition among urgent files was not added: on the ION
plan `utility` already equals this bound's `urgent_p99` in the median.

## The regression scenarios

The first versions of two failed, and each was examined before it was changed.

- **Duplicates**, 100 files a day: 3.3% of files, against a limit of 1%. Half was a real flaw in the policy, which was
  fixed (1.8%). The rest came from cuts inside files of 800 MB, 20 times the reference mean. At 600 files a day it is 6 of
  3,600 files, and 12 with index-blind copying. That is also under 1%, so the test requires the difference as well.
- **Dead or away**, 10 of 16 relays lost: 1.17 times the oracle, against 1.15. The 6 survivors could not carry the load,
  and the oracle alone moved between 73 and 103 h under small parameter changes, so the ratio measured overload. With 30
  relays the held files take 41.0 h, 37.4 h with the oracle and 50.3 h without repair.

## Agreement with real processes

A review found four places where the simulator had drifted from the daemon: a parity piece charged to the station's quota, no
call of `AgeConflicts`, a summary taken after the new visit instead of before, and copies of the urgent reserve and of the rank
quantization. Each now has one definition, and a test runs one scenario both ways. Finding a scenario for it took three attempts.

| scenario | simulated | real processes | cause |
| --- | --- | --- | --- |
| 3 relays; a file of 5 pieces is cut after 3 | `byte_p99` 6,161 s | about 8,600 to 9,575 s | The real station sent the same file to the next relay, apparently without knowing of the first 3 pieces. A receiver commits the finished pieces of an unfinished offer on a timer of 1 s, and the emulator passes a whole contact in less. |
| 3 relays; files of one piece | station links 5.87 MB | 5.84, 6.12 and 6.68 MB | Real runs differ from each other, so no tight limit is possible. |
| one path of three legs, with cuts, resumes and a full station | links 22.30, 22.11 and 22.53 MB | 22.21, 22.11 and 22.40 MB | Kept. |

So the test checks the accounting of links, cuts, quotas and acks, and not the choice among relays. Only the long emulations
compare that, statistically.

One larger run compared both with growing files: `smoke` with `drain_days = 2`, 30 files and 100 MB a day, 4 day files of 20 MB,
a compression ratio of 1.5 and a rate factor of 0.002. Both gave a `byte_p99` of 16.1 h and a `readable_p99` of 17.2 h. The
simulator had 3.92 link bytes per byte, and the real processes 3.89.
