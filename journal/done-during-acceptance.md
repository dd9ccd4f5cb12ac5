# `done` while the station is accepting

## Problem

A relay showed `done` with 1 MB of a 4.5 GB burst on board, and in 28 to 63% of the samples during the acceptance. The manual tells an
autopilot to leave then. A contact waited only for work that it had caused itself, such as increments and resends.

The gap had five parts: a file in `AcceptFile`, a `send` that is listing its sources or is between two batches, a watch's queued
files, watched files that no scan has seen or that are settling, and an idle frame that was sent before any of those began.

## Decision

| Question | Rejected | Chosen |
| --- | --- | --- |
| How long does an acceptance hold a relay? | The existing limit of a minute: a Raspberry Pi needs over 3 minutes for one file of 4 GB. No limit: a full relay would wait for the whole burst. | No limit until the station has added a file that this peer does not take, and then 90 s. |
| How does the station know of a `send` that has offered nothing yet? | A delay after each acceptance. It misses the listing, and would cost the emulator real seconds for each file. | The command keeps one request open for its lifetime. |
| Which settling files count? | All: an instrument that writes a file every 10 s would hold every relay for ever. None: a burst becomes due in one batch for each scan, with `done` in between. | Those that a scan at the start of the contact has seen, while the next of them is due within 10 s. |
| How is `done` withdrawn? | A new frame, which relays of 0.4.0 would not know. | An idle frame with counts of 0, which match no peer's. |

A restored station catches up when the exchange is complete, even if an acceptance continues. Otherwise one with a large
archive would never catch up in short contacts.

## Result

`answers/done_while_station_is_accepting` sends two files in three ways. At the first `done`, release 0.4.0 had 1, 1 and 0 of them on
the relay, and now it has both each time. In `bench/contacts/measure.py burst` with 600 MB and one core, `done` showed in 81% of the samples
during a `send` with release 0.4.0, and now in none. With `--watch` both had none. Each is one run on a busy 32-core VM.

The first version waited for every earlier file that was due within 45 s. Three fault cases then never saw `done`. One expects it while 30 s of
the settle time remain, which is a fair reading of that setting. The other two run on the emulator's clock, which stands still during a contact, so a scan now waits for nothing if the clock has not moved.

## Cost and limits

At a station whose instrument writes a file at least every 10 s, a contact with default settings was done after 70 s at the earliest, which [a later rule](bugs/second-test-of-done-snapshots-and-hooks.md) cut to about 10 s. Each contact starts
one scan, unless a scan takes over 1 s. Between two separate `send` commands the station knows of no work, so `done` can appear there.
