# E8: nearly full relays waited for each other

**Found by.** The random search of `TestNoFleetStopsProgressing` (seeds 11099 and 22147). A model listed it as entry 7 of the known bugs.

**How it showed.** A feeder had one file, and the carrier half of another. Neither file fitted beside the other, and nothing was delivered again until somebody added a relay.

**Cause.** A relay keeps room for the oldest file only once that file's claim has arrived, and it may drop no piece. In the resulting state no order of transfers helps.

**Options.** Room that only the oldest file may use is the existing rule, and it fails because two relays can each take a different file for the oldest. Agreement would cost a
round trip before every large file, and would not free a fleet that is stuck already. Eviction by relays breaks the promise of retention, because a relay cannot know that the station still has the file.

**Fix.** The station does know. It stores a blocking file again under the same ID, as it does for an unusable delta, which verifies the content. Only then does it expire the old payload.
No record is new, so relays of every release obey. The replacement keeps its acceptance time, and by then every relay has the claims, so admission orders the files correctly.

`Scheduler.UpdateStalls` selects the newest files that have the space of a deadlocked claim, that claim's own file if a relay has part of it, and files whose stranded pieces keep another file out.
It never selects a protected file, and counts overdue holders for that. The file must gain no piece for 7 days, or for 14 if the relays could rebuild it, so pieces that protect nothing go first.
Those days are differences between reports of the base, at most 2 for each, so neither a blackout nor a clock step ends the timeout. They are saved, because a station may be switched off between contacts.

**Wrong guesses.** The first version passed every scheduler test and failed on real processes. That run had a blackout of 14 days, in which the claims lapsed. The carrier then reported its half
as stranded, which took the route of the other file, which became stranded too. Each file now kept the other without a route, and without a claim, so no claim was deadlocked. The rule for stranded pieces had
looked only for a waiting file of the same station. It now also takes another station's backlog as evidence.

The second version spared the oldest file if the relays could rebuild it. In seed 50008 of a search with a blackout of 30 days, every other file in the way was protected, and the fleet stayed stuck.

**Cost.** A deadlock lasts three to five weeks. The file travels again, and until then a second copy that it had on a relay is gone. Its station can judge it unprotected from news that
a last contact has outdated, but only if the file gains holders after 14 days without any change.

**What remains.** The deadlock stays if every file in the way is protected or part of a chain of deltas, if the station's disk has no room for the second copy, or if the base runs 0.2.0.
[The pieces of lost files](E8-F10-L5-open-fleet-limits.md) still need an operator.

**Tests.** `scheduler/replacement_test.go`, `TestStationEndsADeadlockDespiteRestarts`, and test/cases/custody/full_relays_wait_for_each_other.py.
