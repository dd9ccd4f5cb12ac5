# A returning base revived a cancelled pattern

**Found by** an independent tester (a model), with `custody/returning_base_revives_cancelled_pattern`. The pattern that the spare had cancelled returned, and the one that it had added was lost.

**Cause.** A base reads its own list, and its new takeover makes the stations read that too. Nothing copied the spare's.

**Fix.** A base that knows a station and has never announced a takeover is the predecessor of any base whose takeover it receives. It copies that base's list until the operator changes its own.

**Rejected.** A hint does not say which list its author had seen. If every base copied after a later takeover, the spare would copy its own outdated list back from the returning base.
A copy at `confirm` would undo what the operator had cancelled before.

**Cost.** A pattern that never left the first base is lost if the spare has changed the list.

**Still open.** The returning base keeps its own list if it had announced a takeover before, or if it restarts between the spare's takeover and the spare's list, which usually arrive in one contact.
Deciding those needs a new field in the hint.

**Test.** `TestReturningBaseAdoptsThePatternsOfItsSuccessor`.
