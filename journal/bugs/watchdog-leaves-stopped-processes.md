# A slow watchdog left a hook's descendants stopped

This was a lead from reading the fix of [B2](B2-orphaned-hook.md), by a model. The watchdog stops each descendant that it finds, lists the processes again, and kills them all at the end. After
5 s the base killed the watchdog and the hook's group. A stopped uploader in another group then kept its locks and connections for good, and a later `SIGCONT` would have resumed an outdated upload.

The watchdog now prints each process ID before it stops that process, and after the timeout the base kills those itself. It ignores `SIGPIPE`, because nobody reads that output once the base
has died. Waiting without a timeout was rejected: a listing that hangs would block the shutdown. A descendant in another group that no listing has found within 5 s still survives.

`TestStalledWatchdogLeavesNoStoppedProcess` makes the second listing hang, and fails without the fix.
