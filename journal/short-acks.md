# Acks in one satellite message

## Problem

On `small-disk`, acks take 5 days, so relay disks fill with files that have already arrived. Many stations can receive 340 bytes by satellite
or LoRa. The feature had to gain 20% there with the path-booking scheduler. An earlier estimate had assumed a message of unlimited size.

## Measurements

Each figure is one simulation of `small-disk`, generated with seed 101, with `--merge-below 500MB`. A temporary event in the simulator gave
the station a message every 2 hours. Every run delivered all files. The path-booking scheduler was a development version from shortly before
"Route by booking whole paths in sampled futures".

| scheduler | message | `byte_p99` |
| --- | --- | --- |
| 0.1.0's | none | 142.8 h |
| 0.1.0's | the whole ack and the base's profile | 69.7 h |
| 0.1.0's | the longest ranges in 260 bytes, and that profile | 72.0 h |
| path booking | none | 191.7 h |
| path booking | **`Ledger.ExportShortAck`, 340 bytes in all** | **57.6 h** |

The gain is 70%, on one seed. Truncating the ack cost 3% with the old scheduler.

The committed scheduler gives the same verdict, with `--merge-below 1GB --offered-days 14`:

| seed | no message | 340 bytes | gain |
| --- | --- | --- | --- |
| 101 | 130.8 h | 66.0 h | 50% |
| 102 | 161.8 h | 40.3 h | 75% |

## Design

The message is two released records: an ack and a profile without visits. A single signature would free 64 bytes for IDs, but it needs a new record kind.
An ordinary ack spreads from the station to every relay, including released ones, and needs no new rule for replays or forgeries.

Recent arrivals are left out. Each visit takes about 15 bytes from the ack, and their gain was not measured. Nor was the preference for recent runs,
because a simulated station does not restart: without it, a station that restarts nightly would have its message filled by old, complete epochs.

## The limit was that of the wrong direction

340 bytes is what an Iridium 9602 or 9603 can send. It receives 270, a LoRa frame has 255, and a Meshtastic payload 233. The first message has
about 182 bytes and each run of the station adds 7, so a trial on the bench passed, and the message outgrew the modem weeks later.

The default is now 233 bytes, and `--max-bytes` raises it. The signatures and headers take about 180 bytes, so the room for IDs falls steeply:

| limit | ranges of one run that fit |
| --- | --- |
| 233 | 21 |
| 270 | 39 |
| 340 | 74 |

The latencies above were measured with 340 bytes and not again with 233. Without the profile, 233 bytes would hold about as many IDs as 340 do now.
That was not built, because a station of 0.2.0 refuses such a message, and the base is upgraded first.
