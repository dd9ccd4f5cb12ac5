# A contact was `done` before refused old files were accepted

**Found by.** Entry 6 of the hooks report, by an independent tester (a model).

**How it showed.** A full station with a new store had refused 900 watched files that predate that store. The relay whose ack made room was `done` with 29 to 471 of them.

**Cause.** A change that let scans continue during the retry replaced a wait for all workers by a count of two of the three queues. Files that predate the store use the third.

**Fix.** The count includes that queue. While a station has refused files and also compares an archive, a contact that brings an ack can again last its full minute.

**A second cause.** The case then passed on 2 cores, but on 32 it was `done` at once with no file. The station noted only once a second that it has refused files, and the contact fitted into that second. It now also
looks at the start of each contact.

**Tests.** `TestContactTakesAFileThatWasRefusedJustBeforeIt`, `TestDrainWaitsForAFileThatPredatesTheStore`, and the tester's `contact_done_before_refused_old_files_are_accepted`.
