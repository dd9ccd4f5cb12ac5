# G2: a contact was done before a preempted transfer resumed

**Found by.** An independent tester (a model): entry 6 of the custody report.

**Symptom.** `wait --until contact-done` exited 0 with 6 of 16 pieces on the relay.

**Cause.** The sender took the unsent pieces for declined ones, and both sides were idle during the receiver's backoff.

**Fix.** The sender plans the file again at the confirmation. It does the same after it has withdrawn a damaged piece of the
request.

**Tests.** `TestContactIsNotDoneBeforeAPreemptedTransferResumes`; test/cases/custody/contact_done_after_urgent_preemption.py.
