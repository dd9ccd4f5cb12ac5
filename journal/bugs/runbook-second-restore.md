# The runbook's second restore salvaged the wrong directory

**Found by** independent testers (models): a note of the recovery report, and entry 3 of the operator report.

**Symptom.** After a second restore, `recover --salvage` found nothing, and the base listed its delivered files as lost.

**Cause.** `mv "$NODE" "$NODE.damaged"` moves the node into the directory that the first restore left.

**Fix.** `mv -T --backup=numbered` gives the earlier directory a numbered name first. `-T` alone fails, and the following `cp` would
then copy the backup into the damaged node. There is no cost.

**Test.** `test/cases/operator/second_restore_salvages_wrong_directory.py`.
