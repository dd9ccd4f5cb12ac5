# I9: a request for a forgotten ID was not answered (open)

**Found by** `TestPromisesHoldUnderFaults/seed_1`, in 1 of 24 runs on two cores each.

**How it showed.** A station was wiped after it had accepted a watched file, and accepted it again under a second ID. The base delivered the
first ID, and was then rolled back and later destroyed. An operator asked for the file again. The station answered that it has no record of the first ID. The base
recorded the second as a duplicate, and never asked for it. `request list` shows the request as unavailable, so nothing is lost silently.

**Cause.** Not established. `redirectRequests` exists for this case, and did not act. It skips a duplicate that the base had already counted as requested, which may
be the gap. Redirecting to every duplicate was not tried, because two forgotten IDs would then replace each other for ever.

**Tests.** Only that trial, whose timing does not replay.
