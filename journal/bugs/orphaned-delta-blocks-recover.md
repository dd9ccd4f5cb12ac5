# A delta without its earlier bytes kept `recover` from finishing

**Found by.** An independent tester (a model), with the case `orphaned_delta_blocks_station_recovery`. The history check's seeds 91301 and 91302 ended in the same state. So did trial 2801 of the promise check, in which an
incomplete increment also stayed, probably because lost versions postpone the count of such parts.

**How it showed.** A station lost its store. A small delta had reached the base, and its predecessor was lost with a relay. `recover` said for good that the delta "may still arrive", and relays kept its pieces.
Inquiries of the lost store, and deltas whose basis was on a lost disk of the base, stayed too.

**Cause.** `recover` counted only a payload's own pieces. A new store cannot read which payloads are deltas or what they need, and the base, which can, waited for the station to replace them.

**Fix.** The base's answer to the piece query lists each complete delta that waits, its predecessor, and whether it has given up expecting that. The station follows those links and counts the predecessors' pieces too, even if no catalogue
names them. A delta is lost if its predecessor is, or if the base expects none and has no copy, unless the station's store may still supply the content. Nothing is called lost while another payload of the lost store can arrive,
because that may be a resend or a replacement. A waiting increment no longer counts as a possible replacement.

**Rejected.** The base's existing mark for an unusable delta would have needed no new field. But it also stands for a read error, a full disk or a predecessor that awaits `confirm`, so it does not show a loss.

**Wrong guesses.** My first version named only the start of each waiting chain. A restored station may have a version in between, whose replacement makes the later ones deliverable, so it would have offered to expire those.
I also read the record's signature as the new optional list.

**Cost.** Up to two more rounds for a predecessor that no catalogue names. The piece report, which no release has had, gains a list.

**Tests.** `TestCompleteDeltaWithoutItsEarlierBytesIsUnrecoverable` fails without the fix. `TestDeltaWhosePredecessorIsOnARelayIsRecoverable` and `TestDeltaWhosePredecessorIsInTheBackupIsRecoverable` check the opposite.
