# Parity across files lost to a calibrated planner

## Problem
A station cannot know which files a carrier failed to unload, and one parity piece over several files repairs whichever did. In an
earlier replay of the ten late-ack fleets, parity over 4 to 8 files took 1.8 times the bound, against 3.4 for plain copies by the same
rule and 4.6 for release 0.2.0. It was to be built if it gained 15% over the best planner without it.

## Experiment
I added it to the [fast replay](arrival-curves.md) as one more option that the planner prices. A parity unit covers every 13th file,
4 or 8 in all, so its files are on different carriers. The station values it by the probability that exactly one of them is late.
Relays treat it as an opaque file with a fixed weight. The base fetches it in the order of the file that it would repair, and acks it once
all its files are delivered. Files are equal and there are no control bytes, both of which favour parity.

The code is in the commit "Add the fast replay that fitted the planner" (`parG` in `replay.cpp`). Figures are `byte_p99` over the bound.

| | ten late-ack fleets | own family | `acklag` | `small-disk` |
| --- | --- | --- | --- | --- |
| no parity | 1.355 | 1.415 | 1.51 | 4.43 |
| over 4 files | 1.357 | 1.411 | 1.55 | 4.42 |
| over 8 files | 1.355 | 1.400 | 1.49 | 4.30 |
| over 4 files, valued 7 times as high at the station | 1.463 | 1.580 | 1.71 | 4.49 |
| over 8 files, likewise | 1.392 | 1.456 | 1.68 | 4.04 |
| over 4 files, valued higher on relays and at the base too | 1.452 | 1.573 | 1.63 | 4.58 |

## Decision
It is not built. Its best gain on late acks is 1%, and only `small-disk` gains 9%, with a setting that costs 3 to 11% elsewhere. A router
that knows the true plan takes 1.14, so 15% would have needed almost all that is left.

I had expected more. The earlier replay compared parity with copies that were chosen blindly. Once the relays near the base flood what is
still undelivered among themselves, they repair a short window within hours, with fresh acks, and the station need not guess at all.

Parity was not run in the full simulator on unmerged files of 1 MB to 4 GB, and its weights were scanned, not fitted.
