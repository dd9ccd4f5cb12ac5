# G3: a contact was done before the station had acted on it

**Found by.** Independent testers (models): entries 18 and 19 of the answers report, and test/cases/links/contact_done_before_increment_is_stored.py.

**How it showed.** A disk that brought `request resend` came back empty. A relay whose acks freed a full station was told to leave before
the refused files were accepted. An increment of 200 MB was stored just after `done`.

**Cause.** The station does this work in the background, once a second or at its next scan, and the protocol knew only of stored files.

**Fix.** A side is not idle while its node prepares files. A station does so until it has stored the increments that the contact's start
asked for, until one pass over the present resend requests has ended, and, if files are refused, until one scan after the latest ack has ended.

**Cost.** Such a contact lasts up to 2 s longer, plus the work. An idle link waits at most a minute, so that a station that copies files
which the relay does not take cannot hold it. Work that yields nothing within that minute still comes after `done`.

**What broke.** `TestExpiredResendIsRepeatedOnlyForAnotherRequest` relied on the bug to leave an answer at the station. It now hands
the relay's records to the station without a contact.

**Tests.** `TestContactThatBringsAResendRequestTakesTheFile`, and the three cases.

**A regression,** found by an independent tester (a model) with test/cases/answers/refused_backlog_stops_scans.py. The first version used `ScanNow`,
which keeps other scans out until every queued file is accepted, so a new urgent file waited behind the whole backlog. The wait is now outside that lock.

**Salvage** is such work too. test/cases/fixed/truncated_spool.py failed 2 of 25 runs on a busy machine with 11 and 28 files undelivered and none
listed as lost. A misread spool layout was suspected first, but 47 runs with spools of several segments passed. Probably the contacts were `done` before the salvage had ended, so a salvage now holds them open too.
That cause is inferred: 208 further runs of the old binary all passed, so the change is not shown to end those failures.
