# Turns among the contacts of one node

## Problem

Each contact ranked its own transfers and filled its own link. On a shared radio or disk, the contact with the best transfer then gets
1/n of the rate. With release 0.4.0, one complete copy left with a convoy after 4 to 8 times the least time. On 62 machines a station sent 79 GB
to 60 relays, of which the base could rebuild 6.6 of 12 GB, and the typical one of 240 relays waited at the base for 98% as long as the last.

A node is not told what its links share. A fixed rule, such as "a relay copies nothing while it receives from a station", idles links that share nothing.

## Design

`scheduler/turns` orders the contacts, and finds by trials how many slots give the node its full throughput. Second copies, copies
between vehicles and later relays at the base get only the slots that are left.

| Option | Why not |
| --- | --- |
| Scavenger congestion control for later copies | Not built. It sees neither a shared disk nor a radio with fair queueing. |
| Slice every first copy among all contacts | Not built. Every file would depend on every relay, and the last slice still gets 1/n of the radio. |
| Start with all contacts, and lower the number | Not built. An offer cannot be paused, and one offer window is 32 MiB for each contact. |
| Pause a stream in the middle of a request | Not built. It would hold the station's read buffers, and a receiver of 0.4.0 ends a contact after 30 s without payload. |

## Wrong guesses

All with `bench/contacts/measure.py first-copy` on 400 Mbit/s, or with the tests in simulated time.

- **A contact without a turn is silent.** It finishes what it has offered. The first prober compared only the contacts with turns, took
  their falling share for a stall, and opened all slots within 4 s: 3.4 times the least time for a mesh of 10. It now compares totals.
- **The best contact can simply take the slot.** While 60 relays arrived, each newcomer displaced a contact that kept sending, and about 40
  ran at once (1.25). Started transfers now occupy their slots, and a better contact waits until they have drained (1.13).
- **Help is a first copy.** Every waiting contact had planned its share of the last large file, and sent it when its turn came, long after
  the owner had. Help is now a later copy that merely precedes the others, so it runs only on a link that costs the owner nothing.
- **A lowering is over when few slots are occupied.** Five slow, separate links with less than 4 MiB each counted as three slots, and the
  prober went down to one while all five were still sending. It now counts the contacts that have stopped.
- **A trial may follow a trial.** At the base, each failed raise admitted relays that were still sending at the next one, until all ran.
- **A refusal is always revisited.** A contact without a demand lost its turn, the updates stopped because nothing competed, and its next small demand waited for ever.
- **A station can withdraw its request to yield.** Not over a link that has gone silent, which stalled the sliced emulator. The request is now a lease of 2 s.
- **Eight slots fill any base.** 240 loads of 11 MB took 4.0 s on an unlimited link, against 1.8 and 2.3 s without turns, because a load lasted about as long as
  an update. With an eighth of the relays, and an update at the end of each load, they take 2.0 and 2.9 s.

## Large files

- **Help beside transfers with a gain**, for files from 512 MiB, raised `byte_p99` by 1.3% (standard error 0.5%) on 38 `random` fleets, seeds 401 to 440, with
  `--merge-below 500MB`. That version is 13a35729. Help now replaces only spare transfers, and those of a fleet without a history.
- **A cut left its unsent data indexes issued**, so later relays got parity, which costs a read of the whole file. They now return, and a contact whose turn has come takes them
  from those that wait. In a first version of that, `measure.py windows` went from 26 to 31 MB/s, in one run each.
- Both together change `byte_p99` by +0.7% (standard error 0.5%, single fleets 0.95 to 1.14) on the same fleets with `--merge-below 1GB`. Turns change nothing there, because those nodes share nothing.
- Contacts that follow each other already completed a file before they repeated one. `testdata/new_fleet.txt` now records that.

## Results and what is left

docs/measurements.md has the figures. At 1 Gbit/s without turns, 12 of the 240 contacts at the base ended with a read error and were not dialed again, so that run has no last relay.

- **A mesh of 60** had 414 of 747 MB exposed after 40 s, when the station had sent 1,138 MB and the relays 592 MB. Its 3,540 contact ends drove the VM's load to 450. My guess is that
  noise of that size passes the trials. It needs a quiet machine, or one machine for each relay, and a trace of `prober.advance`.
- **Separate links** lose about 5% in a contact of 19 s, to the first second or two of trials.
- **A base that is limited by its CPU or disk** did not show the order in its acks, in runs of 2 to 3 s. Turns order only the receiving. The store then delivers in batches with
  pauses of up to 4 s, which I suspect but did not isolate. A longer run on a hard disk is the next measurement.
- **Relays of release 0.4.0** do not yield, and no trial sees two relays that share the air with a node which neither is connected to.

## A second look at the mesh and the crowd

A profile of one relay in a mesh of 60 had half of its time in 18,000 signature checks of hints that it already held, because each arrives from every other relay. Those are now skipped. A mesh of 32 took 1.08 times the least time even before that.

**The mesh of 60 stayed open.** On a busy VM, 681 of 749 MB were exposed after 35 s, the relays had sent each other 1,275 MB, and they had used 235 CPU s. A stall had made the station try releasing its peers and judge that against the
stalled rate. I changed both, and have no result for it: on an idle VM the benchmark twice timed out while it waited for the connected relays to become idle. They kept about ten cores busy without any file, where 28 relays use a third of one.
[A later entry](gossip-in-a-mesh.md) has the cause.

**240 relays on an unlimited link** were delivered in two or three batches, because the deliverer's pause lasted a third of the run. The pause now ends after 256 MiB. One run on eight cores gave 84%, against 92 and 100% on four and 16 cores
before, which is not a controlled comparison. The first tenth is delivered only after 2.5 of 4.6 s, and the base peaks at 840 MiB.

## The crowd on an idle VM

240 relays now unload in 1.5 s instead of 4.9, and the typical one still waits for 84% of that. The handshakes take the first 0.3 s, so a perfect order would give 60%. Half of the bytes have arrived after 0.8 s, and the base then
uses 6.7 of its 8 cores. A trace with 80 relays and two cores of a busy VM shows the rest. Receiving outruns the read-back, so 100 of 240 files still wait for their hash at the last byte. The deliverer also takes a batch that lacked a core for one
that waited for a disk, and pauses for up to 0.6 s.

Hashing the files in their order, two for each core, changed nothing (0.87 against 0.90, one run each), and was not committed. Holding offers back until the hashes have caught up is untried: it would trade the time until a relay is unloaded for that until its acks.
