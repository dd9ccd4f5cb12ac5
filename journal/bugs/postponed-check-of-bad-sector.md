# Retries of a contact postponed the check of a bad sector

**Found by.** Repeated runs of test/cases/load/bad_sector_in_sparse_pack_is_not_withdrawn.py, which an independent tester (a model) wrote.

**How it showed.** In one of five runs the relay still said `checking the disk` after 45 s, instead of withdrawing the piece after 30 s.

**Wrong guess.** The probe of the device was suspected, because holes in the pack had been the case's first cause.

**Cause.** A suspect was checked 10 s after its latest failed read, and each repeated offer at the base is such a read. The offers back off from 1 s, so checks
began late, and a retry near the 30th second moved the deciding one past the 40th. Several contacts could have postponed it without end.

**Fix.** Only a check starts the interval to the next one. That costs nothing.

**Tests.** `TestFailedReadsOfAContactDoNotPostponeTheCheckOfASuspect`, and the case.
