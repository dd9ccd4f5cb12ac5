# A restart made a station forget the base's waiting deltas

**Found by.** An independent tester (a model), with the case `restart_forgets_waiting_deltas`.

**How it showed.** `recover` never gave up a delta whose predecessor was lost, if the station restarted between each contact and the command.

**Cause.** The end of a piece query saved the next token, but not the base's list of waiting deltas. After a restart the base's report had an obsolete token.

**Fix.** The list is saved with the other results of the query.

**Cost.** The file `piece-query`, which no release has had, gets format 2.

**Test.** `TestRestartKeepsTheWaitingDeltas`.
