# A3: a file of 1 kB drops the last copies of requested versions

An independent tester, a model, found two ways in which `recover` still lost files. In
`small_file_drops_requested_copies_after_delta_resend`, a resend exceeded the quota and the next new file was charged with the
whole excess. In `small_file_during_resend_drops_requested_copies`, a resend counted twice, as a reservation and as written bytes.

Both rested on [the earlier fix](A3-reserve-drops-requested-copies.md), which let a new file drop a requested copy if no other was left.
Correcting the two sums would have left that rule, which gives up the only copy of a confirmed file for one that is not
yet accepted. A requested copy is now never dropped, and counts against the quota of new files.

Cost: after the loss of the base's disk, a station that is full of requested copies refuses new files until resends are acked
or the request is cancelled.

Tests: `TestNewFileNeverDropsARequestedCopy` and the two cases.

A third case, `increment_drops_requested_copy`, still failed after that. The contact that brings the request first stores an increment, before
the station knows of the request. An increment accepts no file, so it now drops no copy at all (`TestIncrementDropsNoCopy`). A station that is
full of copies therefore sends a growing file only as versions.

A second tester reported that as a regression (`second_copies_stop_increments`). It stays open, because the loss was worse. Two more of its finds are fixed: a refused
file claimed the space of requested copies (`claim_on_requested_copy_blocks_station`), and the size of a requested delta omitted its layers, so that a file dropped
the other copies and was then refused (`refused_file_drops_all_other_copies`).

A second review of `second_copies_stop_increments` changed no code. Once copies fill the quota, an increment must drop one, exceed the quota, or wait. Dropping only after a contact
has brought its records would pass both cases, but a request that is still on another relay would lose its file to bytes that are not accepted. Exceeding the quota does not help where the disk
is the limit, and the next small file would drop copies for the whole excess. Only the wait loses no delivered file.
