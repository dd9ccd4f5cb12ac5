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
