# A failed resend hid an expired file and its request

**Found by.** An independent tester (a model), with the case `upgrade/failed_resend_hides_expired_file_and_request`.

**How it showed.** After the station had answered that the source was gone, the base listed neither the request nor the expired file.

**Cause.** `ListEntries` merged adjacent entries of one ID. An unavailable entry has no time and sorts first, so it displaced the entry of the oldest file.

**Fix.** An unavailable entry merges only with another unavailable one. This costs nothing.

**Tests.** `TestUnavailableEntryDoesNotHideTheOldestFile`, and the case.
