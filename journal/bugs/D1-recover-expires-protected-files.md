# D1: `recover` expired protected files

**Found by** independent testers (models): entry 1 of the recovery report and entry 4 of the history report.

**Symptom.** A station got a new store while three relays held a whole file. `recover` listed the file as lost, and its step
`expire` deleted the only copies. It did the same to a file that a restored base held complete.

**Cause.** `recover` called a file lost if it had no diagnosis, and a file that the store does not know never had one. A
`source-lost` delta counted as lost whatever its pieces, and overdue holders did not count.

**First fix, which failed.** The station called a file unrecoverable if the holdings showed fewer than k pieces and each relay's
profile was dated after the loss. Another independent tester (a model) broke that twice. Relay A reported nothing, then copied the
pieces from relay B, and B then reported nothing: each report was true, and they never held at the same time. And a lost station
whose clock was an hour ahead had given its time to the relays, so their reports from before the loss looked new. That tester's
scripts were lost. In the rewritten case B loses its disk, because a relay otherwise keeps what it has handed on.

**Fix.** The station publishes a query with a random token and the IDs in question. The base and each relay answer with the token
and the indexes that they store. The token proves without a clock that an answer is later than the loss. The answer has the indexes
itself, because holdings travel in separate records and can lag. Pieces come only from the station and relays only copy them, so one
round would do if no relay lost its disk meanwhile. For that case the station asks again once every node has answered, and offers
the expiry only if the union of both rounds, and the holdings, have too few pieces. An unknown file also waits for the count of
every unknown replacement, because only the base can read which file that replaces. The state survives restarts, and not a restore.

A third tester (a model) then marked the only holder lost, let both rounds pass, and marked it active again. The saved result still
held, and the file expired. The station now keeps the list of the nodes that answered, and discards its results when any other node
is in service (`TestRelayThatReturnsToServiceRestartsTheCount`).

**Rejected.** Counting the holdings alone expires a file whose only holder left just before the loss. Requiring two direct contacts
with each relay needs no new record, but never ends in a fleet whose relays hand over on the way. A relay that refuses further
pieces after its answer makes one round exact, but would block the very copy that saves the file.

**Cost.** Two new kinds of hint. The step takes two rounds of every enrolled relay and the base, spares included, and all of them
must be upgraded. `courier expire ID` does not wait.

**Left.** A relay that is marked lost, or of which the station has never heard, is not asked; the step says so. Pieces also escape
the count if two relays lose their disks, one in each round, each before its answer and after handing the pieces to a relay that
had already answered.

**Tests.** `TestPiecesCopiedAfterAReportKeepTheirFile`, `TestIncompleteFileIsUnrecoverableAfterTwoQueries`,
`TestRelayOfAnotherStationAnswersThroughTheBase`, `TestRecover/protected_file_of_a_lost_store`, and the `recover_expires_*` cases.
`TestRecover/replaced_disks` now makes the two rounds, and checks that nothing expires before their end.
