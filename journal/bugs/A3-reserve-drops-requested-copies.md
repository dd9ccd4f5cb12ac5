# A3: the disk's reserve still cost requested copies

One run of `recovery/resend_drops_requested_second_copies` on a loaded machine recovered 149 of 152 files. I had started it to check a fix of its setup. It was listed
as an expected failure because of that setup, which would have hidden this loss.

By reading, maintenance is the cause. It tolerates exactly the part of `min_free_space` that the last resend had borrowed, and nothing once the resends are acked. Any later write, even
of the index, makes it drop the oldest copies. Those are the ones that the base asks for and the station has yet to resend. The run kept no log that would confirm this.

Maintenance now never drops a requested copy, and a new file drops one only if no other is left. More slack in the borrowed amount would only have made the loss rarer.

My first version kept such a copy but never resent it, because a resend waited for disk space that only dropping the copy would have freed. The resend of a whole copy
now waits only for the quota, since it can share the copy's payload.

Cost: a station whose copies are all requested can stay below `min_free_space` until they are resent, or the request is cancelled.

Test: `TestRequestedCopyIsDroppedLast`.
