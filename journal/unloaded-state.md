# Telling the driver that only acks are outstanding

## Problem

The base receives at the link's rate, but acks only after it has decoded a file and checked its hash. With recoded JPEGs on one core, the last byte
arrived after 63 s and the last ack after 309 s. The relay showed `transferring` without a time for all of that.

## Options

- **A new state.** Not built. The manual tells autopilots to leave in every state except `transferring`, so released ones would leave without the
  acks, and keep their own disk and the station's full for another round trip. The state stays, and gains the flag `unloaded`.
- **The relay infers it from its own writes and acks.** Not built. Written bytes may still be in a buffer, and behind other relays in the
  base's queue its own acks show no rate until they all come at once.
- **The base says so**, chosen. Each second it sends the number of offers that it has answered, so a relay ignores a message that one of its offers has crossed. The
  message counts as no progress, or a base that hangs in a delivery would never time out. A wait under a second is not announced, so an ordinary commit runs no hook.

## The estimate

`node.AckQueue` takes the base for one queue: the payload received up to a contact's last byte and not yet acked, divided by the rate of the last
busy minute. It needs nothing from the store, and therefore sees no progress within a file.

`bench/contacts/measure.py phases --total-mb 500 --large-file-mb 0 --base-cores 1`, one run on a busy VM, with a base that had just started. Every third second:

| announced, s | 86 | 81 | 53 | 27 | 24 | 30 | 17 | 14 | 11 | 8 | 10 | 3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| actual, s | 34 | 31 | 28 | 25 | 22 | 19 | 16 | 13 | 10 | 7 | 4 | 1 |

It is 2.5 times too long while the first files are unfinished, because the base decodes several at once, and it was never too short. A base that has finished nothing since its start
announces no time. Counting decoded chunks in the store would remove both faults.
