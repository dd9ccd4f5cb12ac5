# G1: a contact was done after each file above 1 GiB

**Found by.** An independent tester (a model): entry 3 of the custody report.

**Symptom.** `disk sync` exited 0 with 39 of 41 files unsent, and an open contact idled for 60 s.

**Cause.** The receiver declined offers beyond 1 GiB of unfinished requests without telling the scheduler, so nothing invited them
again.

**Fix.** The receiver remembers the refusal and sends a capacity frame once the limit permits a request.

**Cost.** One more round of offers per large file.

**Tests.** `TestOfferBeyondThePendingLimitIsInvitedAgain`; test/cases/custody/contact_done_with_files_unsent_after_large_file.py.
