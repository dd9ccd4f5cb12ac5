# The fixes of A3 and A4 wait too long

An independent tester, a model, found three regressions of those fixes, in entries 1, 2 and 4 of its report. Each came from a
protection that had no bound.

Maintenance dropped no copy while any resend was pending, because that resend may have borrowed the disk's reserve. One resend of
1 kB thus suspended `min_free_space` for days, and an instrument's write failed. The store now notes how far the disk was below its
reserve after the last resend of a copy, and tolerates only that much, up to the size of the pending resends.

No resend dropped a copy, so with a quota full of copies and a failing hook, one of three requested files arrived and the others
waited for its archival. A resend from a source now makes room like a new file, unless the base asks for one of the kept copies.

An acceptance waited for all others before it dropped a copy, so one slow share stopped a camera in another watch, which lost
frames. That wait now ends after 250 ms, or after 30 s if the file would not fit whole even without the copies. The cost is that a
copy can again be dropped for the uncompressed reservation of a concurrent acceptance that lasts longer.

Tests: `TestPendingResendDoesNotSuspendTheDiskReserve`, `TestResendsFromSourcesDropCopiesThatAreNotRequested` and
`TestSlowAcceptanceDoesNotBlockAFileThatNeedsTheSpaceOfACopy`, and the cases `uplink/pending_resend_suspends_min_free_space`,
`uplink/resend_waits_forever_behind_copies` and `ingest/slow_share_blocks_station_with_copies`.
