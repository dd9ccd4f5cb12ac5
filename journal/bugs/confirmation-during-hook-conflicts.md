# A version that was confirmed during a hook run became a conflict

**Found by** an independent tester (a model), with the case `confirmation_during_link_hook_conflicts`.

**How it showed.** The hook of the previous version had left a link and was still running. The confirmed version was archived as a conflict, and the remote kept the previous one as current.

**Cause.** A stub is recorded only when its run ends. A delivery waits for that whether its plan takes the path or conflicts, but a review waited only in the first case.

**Fix.** The review waits in both.

**Cost.** The confirmation takes effect after the run.

**Tests.** `TestConfirmationWaitsForTheHookThatOccupiesItsPath` fails without the fix.
