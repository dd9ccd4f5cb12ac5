# The smallest group commit

## Problem

Emulated control bytes were 2.2 times the simulated ones. My guess was TLS records, framing and the partial block at each
cut, which the simulator omits. A build that counted received frames by type showed otherwise.

`govan --offered-days 2 --scale 0.001 --policy utility`, nodes in `/dev/shm`, in bytes per received piece:

| | before | after |
| --- | --- | --- |
| holdings records | **220** | 78 |
| piece signatures | 69 | 69 |
| offers and requests | 23 | 24 |
| catalogue | 6 | 6 |
| profiles, acks, certificates, health, hellos | 4 | 3 |
| offers per confirmation | 1.1 | 8.5 |

A receiver committed whenever an offer had ended and no commit was running, so the duration of an fsync set the group
size. With a fast fsync each file was its own group. Every commit republishes the holdings of a chunk of 256 files, up to
3 kB, and every other open contact forwards that record. The simulator commits four or more times per contact, at most
60 s apart. This is not an artefact of scaling: a relay with an SSD does the same with real 40 kB files.

## Options

- **Deltas of holdings.** Not built. A record could no longer replace its predecessor, which is what makes gossip safe to
  cut anywhere.
- **A minimum interval between commits.** Not built. The overhead would depend on the link rate, and in the emulator on
  the host's speed.
- **A minimum size**, chosen. While more payload is expected, a commit waits for 256 KiB or for the next one-second tick.
  That is 21 ms at 100 Mbit/s. The last file of a burst is committed at once.

The offer window, 128 minimum pieces, got a floor of 512 KiB in the same commit. At scale 0.001 it was 33 kB, less than the
mean file, so the receiver often expected no more payload. I did not measure the two changes separately.

## Result

Over the same first 267 contacts, control bytes fell from 402 MB to 235 MB, and link bytes from 4,026 MB to 3,927 MB. The whole
run has 581 MB against the simulator's 398 MB, a factor of 1.46 that is 2% of the link bytes. The daemon still publishes
holdings more often than the simulator does, and the simulator has no catalogue, health reports or TLS records.

At this scale control bytes move the tail. Seven days of `govan` at the `baseline` commit, with the `first` policy:

| | control share of link bytes | `byte_p99` h |
| --- | --- | --- |
| simulated at scale 0.001, three seeds | 4.7% | 46.5 to 47.2 |
| emulated at scale 0.001 | 10.6% | 57.0 |
| simulated at scale 0.0004 | 11.0% | 73.9 |

That is consistent with control bytes causing the baseline's 21% disagreement, but does not prove it. The direct test, `first` on the
new daemon, was stopped for lack of CPU. With `utility` the four scenarios agree within 3.1%.

## What it broke

The first 7-day `acklag` run (a2d4ba5) reported one violation: a relay had 39,342 acks after 39,341 deliveries. The missing delivery
was the next line of the history, at the same scenario second. A postponed commit had run on the host's tick between the last
slice and the cut, and the emulator then recorded the relay and the base concurrently. It had assumed that a drained base
delivers nothing more. Since 9b8f43d it reads the output tree between fetching and recording the state of any node in the
base's contact group. The checker is unchanged.

The earlier runs of the two scenarios that were repeated, at a2d4ba5, emulated / simulated:

| | `byte_p50` h | `byte_p99` h | link GB |
| --- | --- | --- | --- |
| `govan` | 13.1 / 13.0 | 26.2 / 26.4 | 23.6 / 23.8 |
| `acklag` | 19.8 / 20.5 | 68.9 / 63.2 (+9.0%) | 18.2 / 17.5 |
