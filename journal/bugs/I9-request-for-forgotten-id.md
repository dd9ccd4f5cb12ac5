# I9: a request for a forgotten ID was not answered

**Found by** `TestPromisesHoldUnderFaults/seed_1`, in 1 of 24 runs on two cores each.

**How it showed.** A station was wiped after it had accepted a watched file, and accepted it again under a second ID. The base delivered the
first ID, and was then rolled back and later destroyed. An operator asked for the file again. The station answered that it has no record of the first ID. The base
recorded the second as a duplicate, and never asked for it.

**Cause.** `request resend` selects IDs, and then marks every recorded copy of their versions as requested. `redirectRequests` took that mark for
proof that the copy had been asked for, and skipped it. The two sets differ if the operator names one ID, or if the duplicate is recorded between
the two steps. A wiped station's duplicates arrive in bursts, so the trial probably met that race. Its history was not kept, so this is inferred.

**Fix.** The base asks for every copy of the version. It no longer withdraws the unknown ID, which is what would have made two
forgotten IDs replace each other for ever. That request ends with the delivery, like any other.

**A second find.** My first fix skipped superseded copies. An independent tester, a model, then showed a restored station that had the original and had lost its resend, which was
the only ID that the base asked for (`restored_station_cannot_resend_known_version`). An older ID now stays requested while it stands in for a lost one. The lost one is
listed as unavailable only once the others have failed, so that `recover` waits.

**Left.** A request that no relay has taken is lost with the base's disk, which had its only copy. A restored base that adopts an intact file under the new ID ends the request without writing it again.

**Wrong guess.** I expected the destroyed base to have lost the order of the station's runs, and so to take the second ID for an old version. A test of that
passed without any fix, also with the station's clock set back. After the fix, 80 random orders of contacts and restarts around the trial's three
faults all ended with the delivery; I did not run them before it.

**Tests.** `TestRequestByForgottenIDFollowsToARecordedDuplicate` and `TestRequestFallsBackToAnIDInTheBackupOfAStation` fail without the fix. `TestRequestForTwoForgottenIDsStaysUnavailable` guards against the loop.
