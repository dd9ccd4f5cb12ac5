# A contact's scan took a rotated log for paused

**Symptom.** `fixed/rotation_stops_increments` failed in about 1 of 14 runs: one trip was fresh, and the next lacked the newest bytes of both rotated logs.

**Cause.** A log that is truncated or replaced while it waits counts as a frame, which is complete as soon as any later scan finds no change. A contact starts a scan at once. If that followed a
periodic scan by less than the logger's pause of 0.2 s, the log was accepted as an unfinished version. Its increments then waited for a settle time. No byte was lost.

I found this by reading. A variant of the case with a trip every second showed the unfinished versions and the stale trips in 3 of 4 runs of 8a06dfbd, so bursts are not the cause.

**Fix.** A frame that has grown, and whose writer has not closed it, must be unchanged for half a scan interval. `TestScanJustAfterAnotherDoesNotTakeARotatedLogForPaused` fails without that.

**Still so.** A real pause of that length gives an unfinished version, and up to a minute without increments.
