# Charging for nodes in the simulator

## Problem

Every simulated node was infinitely fast, although a station of release 0.4.0 sent parity from a hard disk at 16.5 MB/s over links with a median of 29 MB/s.

## Model

A node may have a radio and a disk that its contacts share, and a coder before its acceptance or its ack. A transfer reserves its time on each device when it is offered,
so a step of a link stays one event.

- **A fluid model** that divides each device anew at every change was not built. It would rescale the queue of every link of the node.
- **Spreading a transfer over its wait** was the first version (in the parent of 714ff05d). Two such transfers together exceeded the device until they ended: a
  cut after 330 s at 1 MB/s found 350 MB. A transfer now starts as late as it can, and runs at the rate of its slowest device.
- **The daemon's trials** last half a second and a step up to a minute. The simulator therefore runs the scheduler's order of turns, and computes the number of slots from
  the rates. It aborts nothing, and has no air that two relays share with a third node.

## Rates

`bench/contacts/slow_nodes.py` has them, in MB/s. Those of 0.4.0 are from its emulated hard disk, and its acceptance is the upper estimate for a Pi 4. The current ones are
single runs of `measure.py disks --total-mb 600` on a busy VM, at about 2245c29d. None was measured on a Pi, and the current base does not decode recoded JPEGs in them.

| | read | parity | write | accept | deliver |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 39 | 16.5 | 39 | 20 | 14 |
| current | 58 | 47 | 58 | 48 | 28 |

Writing was never slower than the sender, so it has the sender's rate. docs/measurements.md has the latencies. Both rows run today's scheduler, so they compare only the rates.
Capping just the station's contacts at 170 Mbit/s had given 34 to 59 h for 0.4.0; with every node slow it is 49 to 94 h.
