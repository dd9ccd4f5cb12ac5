# A station frees its second copies when it lacks the base's statement (A1, A5, A7)

Independent testers, all models, found this in entries 4 and 5 of the recovery report and entry 1 of the upgrade report. One
damaged block of the gossip, or the runbook's move to a new fleet, made a station delete every copy of an unarchived file at its
next start, without a warning. The simulation showed the same loss after a kill on a full disk (seeds 77064917, 77079074 and
77086881), and the journal already knew it for a station that hears only short acks or relays of release 0.2.0.

All have one cause. A copy stayed only while the ledger had both the file's ack and a statement that the base has a hook, so
every way to lose either record read as "archived".

The store now needs positive evidence. It frees a copy if a statement lists the file as archived or exempt, or if a statement
says that there is no hook, the station has never heard of one, and the ledger has the file's ack. The last condition covers a
ledger that has lost its newest records. The empty file `archival-required` remembers a hook outside the gossip, the store's
history stands in for lost acks, and a base without a hook now says so, which it never did.

Keeping copies always would have been simpler, but every station without a hook would then run permanently full. The first
version looked up the history for each copy at each collection while it held the store's mutex, which does not scale to a
backlog of weeks; the results are now cached. It also left the choice between the copy and the source of a resend to the ledger,
so a copy that had survived was not used.

Cost: a station without a statement fills its quota with copies, which count as free space. [A5](A5-added-hook.md) covers a hook that
is added later.

Tests: `TestCopyStaysUntilAStatementReleasesIt` and `TestStatementWithoutHookFreesOnlyFilesThatTheLedgerHasAsAcked`, and the cases
`recovery/damaged_gossip_deletes_second_copies`, `recovery/new_fleet_deletes_second_copies` and `upgrade/fleet_move_deletes_second_copies`.
