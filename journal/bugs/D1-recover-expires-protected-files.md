# D1: `recover` expired protected files

**Found by** independent testers (models): entry 1 of the recovery report and entry 4 of the history report.

**Symptom.** A station got a new store while three relays held a whole file. `recover` listed the file as lost, and its step
`expire` deleted the only copies. It did the same to a file that a restored base held complete.

**Cause.** `recover` called a file lost if it had no diagnosis, and a file that the store does not know never had one. A
`source-lost` delta counted as lost whatever its pieces, and overdue holders did not count.

**Fix.** The station marks a file `unrecoverable` only if the base and the relays that are not marked lost have fewer than k
pieces, and each of those relays has reported since the store was lost. `recover` offers to expire only such files. k comes from the
holders' outlines. An unknown replacement with k pieces keeps every unknown file, because only the base can read which it replaces.

**Rejected.** Counting the holdings alone passes the three scripts. It still expires a file whose only holder left just before
the loss and has not been heard of since.

**Cost.** The step waits for every enrolled relay, spares included, until it reports or is marked lost. `courier expire ID` does not wait.

**Left.** "Since the loss" compares a relay's time with the station's, so a station that was restored with its clock far behind
takes old reports for new ones. It then relies on the holdings that it has heard of.

**Tests.** `TestRecover/protected_file_of_a_lost_store`, and the three `recover_expires_*` cases.
