# A hook's stub destroyed an unconfirmed version

**Found by** an independent tester (a model), with the case `stub_hook_destroys_unconfirmed_version`.

**How it showed.** After a restore, the newest version was recorded as a path conflict and as archived. The remote kept the previous version as current for good, and `recover` printed `done`.

**Cause.** An unconfirmed file has a second hard link, which takes the path after the confirmation. That survives a hook that deletes the file, but not one that writes a stub into it.

**Fix.** The base keeps the [upload copy](B4-forgotten-uploads.md#the-interrupted-run) if a run has damaged the link, and the confirmation restores the link from it. If it has no copy, and the hook has ever left a stub, the upload waits for the confirmation.
A copy in place of every link was rejected, because it would double the space of all files that arrive after a restore, whatever the hook does.

**What is left.** The very first stub of a base, if its run has no copy.

**Tests.** `TestUnconfirmedVersionSurvivesAHookThatTruncatesIt` fails without the fix. No test has the wait.
