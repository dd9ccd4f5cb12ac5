# A rollback to 0.3.0 stranded a resend that shares its copy

An independent tester, a model, found this regression of [A3](A3-resend-drops-copies.md) in entry 8 of its report. On a full disk a resend shares the payload of its
kept copy, and the spool file has no manifest for it. Release 0.3.0 tried to read one, and left the resend waiting without a warning.

That release does seal a manifest from the index in one case: a source that has a delta and `HasSuccessor`. Such a resend is now stored that way, as a delta
without a reference. This release offers it without the flag, so that the base does not guarantee a basis for it.

Hiding the resend from release 0.3.0 would have passed the case, but that release then drops the copy to make room for its own resend. Making it refuse the store would
stop a station whose trial has failed. Rewriting the end of the spool file is not safe against a crash.

Cost: the base keeps a spare basis of such a resend, which gives way to any file. The shared resend of an empty file cannot be a delta, and still waits for the upgrade.

Tests: `TestReleasedStationCanSealAResendThatSharesItsCopy`, and the case `uplink/station_rollback_strands_in_place_resend`, which runs that release.
