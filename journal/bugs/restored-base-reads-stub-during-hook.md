# A restored base took its own read of a stub for an upload

**Found by** an independent tester (a model), with the case `restored_base_reads_stub_during_hook`.

**How it showed.** A version arrived while the hook of its predecessor had written a stub and was still running. That run counted as failed, and the new version became a path conflict.

**Cause.** The plan for the new version hashed the occupant of the path, to compare it with the recorded versions. The change monitor cannot tell which process reads a file.

**Fix.** A plan does not compare a pinned path with the recorded versions. It assumes a conflict, which waits for the end of the run. The same wait now applies to a conflict at an ancestor or a descendant of the pinned path.

**Cost.** Such a conflict is recorded one run later.

**Tests.** `TestRestoredBaseDoesNotReadAStubDuringItsRun` fails without the fix.
