# F5: a revoked station's expiry still blocked delivery

**Found by.** Entry 5 of the upgrade report, by an independent tester (a model).

**How it showed.** The base never took the file, and the relay kept it for ever.

**Cause.** The purge removed the record and left the file settled.

**Fix.** The purge recomputes the settled files from the acks and the remaining expiries, and the scheduler and the stores follow.

**Cost.** A file that was expired deliberately before the theft can be delivered by a relay that never heard of that.

**Test.** `TestRevocationUndoesTheExpiryOfAStolenStation`, test/cases/upgrade/revoked_expiry_still_blocks_delivery.py.

**Rejected or wrong.** Undoing the acks of a revoked base too could deliver a file twice.
