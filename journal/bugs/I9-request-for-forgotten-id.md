# I9: a request for a forgotten ID was not answered

**Found by** `TestPromisesHoldUnderFaults/seed_1`, in 1 of 24 runs on two cores each.

**How it showed.** A station was wiped after it had accepted a watched file, and accepted it again under a second ID. The base delivered the
first ID, and was then rolled back and later destroyed. An operator asked for the file again. The station answered that it has no record of the first ID. The base
recorded the second as a duplicate, and never asked for it.

**Cause.** `request resend` selects IDs, and then marks every recorded copy of their versions as requested. `redirectRequests` took that mark for
proof that the copy had been asked for, and skipped it. The two sets differ if the operator names one ID, or if the duplicate is recorded between
the two steps. A wiped station's duplicates arrive in bursts, so the trial probably met that race. Its history was not kept, so this is inferred.

**Fix.** The base asks for every copy of the version that is not superseded. It no longer withdraws the unknown ID, which is what would have made two
forgotten IDs replace each other for ever. That request ends with the delivery, like any other.

**Cost.** Until then, `request list` shows the forgotten ID as unavailable beside the new one.

**Wrong guess.** I expected the destroyed base to have lost the order of the station's runs, and so to take the second ID for an old version. A test of that
passed without any fix, also with the station's clock set back. After the fix, 80 random orders of contacts and restarts around the trial's three
faults all ended with the delivery; I did not run them before it.

**Tests.** `TestRequestByForgottenIDFollowsToARecordedDuplicate` fails without the fix. `TestRequestForTwoForgottenIDsStaysUnavailable` guards against the loop.
