# A test compared a relay's usage before its packs were trimmed

**Found by.** A run with the race detector on a loaded machine: `TestConcurrentContactsAcksAndScrubbing` saw 171,236 used bytes, and 171,230 after a restart.

**Cause.** The usage includes fragments up to an eighth of the packs' length. A running store counts the allocated but unwritten tail of a cut piece in that
length until its next trim, a second later, while a restart reads the real length. No space leaked. The failure did not repeat in 200 runs, but one cut piece at the end of
a fragmented pack gives the same effect every time: 10,813 against 10,382 bytes, with 8,549 allocated in both.

**Fix.** The test was wrong. It now requires equal allocated bytes at once, and equal usage after both stores have trimmed. Trimming only before the restart failed,
because the truncation is not synced.
