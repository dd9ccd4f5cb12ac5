# A restart turned abandoned inquiries into expired files

An independent tester, a model, found this in entry 1 of the report on its record of requests. A station with a new store asked about its watched files, and their disk was
absent when the base wanted the content. After a restart they were listed as `expired`, and were never sent.

The station expires such an inquiry and keeps no record of it, so that the watcher offers the file again. It recognized one by a loss that is only in memory. If the
spool file survived for another file, the next start found the inquiry with its expiry, and recorded that as an operator's.

An expired inquiry of an earlier run now counts as abandoned unless the history has it, and `expire` syncs the history for an inquiry. Saving the loss in the index
was the other choice, but the index is synced lazily and can be rebuilt from the spool files.

Cost: if `expire --fleet` names an inquiry, and the station restarts before it hears of that, it offers the file again.

Tests: `TestAbandonedInquiryIsNotExpiredAfterARestart`, and the case `abandoned_inquiry_becomes_expired_after_restart`.
