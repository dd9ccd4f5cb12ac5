# Relays behind relays

## Problem

[An operator's check](operator-check-of-a-large-fleet.md#open) left four delays that release 0.4.0 does not have. A request, a push's result and the news of an upload waited behind a vehicle
that serves another station, and a reassigned vehicle brought no ack. They have two causes, so one rule did not suffice.

| cause | fleets | rule now |
| --- | --- | --- |
| A vehicle got only the facts of the stations that it served or carried. | over 64 stations | **Every relay carries every station's facts,** as in a small fleet. This deleted the exceptions for gateways, new disks, restored bases and cut pieces. |
| A carrier dropped its feeder's stations at each visit of its own, and never adopted them if the feeder had once met the base. | all | **A relay serves the stations of each relay among its visits that it carries for.** That relay has a longer path, or has not used its own between two of their meetings. |

## Cost

`bench/scale/count.toml` with seed 5, simulated once each on a busy 32-core VM. The second column has the first form of the second rule.

| | before | after |
| --- | --- | --- |
| control bytes in 100,649 contacts | 7.8 GB | 9.4 GB |
| bytes copied between relays | 209 GB | 190 GB |
| `byte_p50`; `byte_p99` | 15,877; 64,543 s | 15,885; 64,484 s |
| the simulator's CPU s; peak RSS | 497; 4.7 GB | 636; 4.4 GB |

On three seeds each of `shared` and `gateways`, `byte_p99` changed by -2.4 to +1.0%, and `govan` was identical.

A contact thus has 17 kB more when there is news. A repeated one has 0.8 kB, and a real relay with every ack of 500 stations [stays within 128 MiB](relay-under-uneven-load.md).
A base with 1,000 contacts at once peaks at 537 MiB.

## Options that lost

None was built.

- **All facts only from the base and gateways.** A vehicle that meets neither would still bring no ack, and the gateways' callers cause most of the cost anyway.
- **Serving the stations of every relay that was met.** That is the spread of subscriptions that [made every gateway hear of the whole fleet](gossip-in-a-large-fleet.md).
- **Hop counts over recent visits only.** Admission and `protected` use the same counts, so that would change promises to remove a delay.

## What went wrong

- The first form counted only the base and closer relays as a node's own way out. In a chain of three whose first two had once met the base, all three have one hop, so the second never carried for the first. A relay that met the base
  more recently now counts too (`TestRelayServesEveryStationBehindItAfterAVisitOfItsOwn`).
- It also searched the whole fleet for hop counts after each new profile of a peer, which took 3% of a simulation.
- By the same rule a vehicle would adopt all stations of a gateway whose uplink is down. Gateways are exempt.

## What remains

A feeder that has once met the base is recognized only at its second meeting with the carrier. Until its third round, a request can wait.
