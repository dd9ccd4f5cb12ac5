# K1, K2: later pushes did not wait for a hook

**Found by.** Entry 6 and entry 8 of the upgrade report, by an independent tester (a model).

**How it showed.** The restart for settings killed an earlier push's hook, and a push skipped a binary's trial.

**Cause.** Only a trial that had begun blocked later pushes.

**Fix.** They also wait for one complete attempt of each pending hook.

**Cost.** With a hook, the acks of several pushes can take another contact.

**Test.** `TestLaterPushWaitsForOneAttemptOfTheHook`, test/cases/upgrade/settings_restart_kills_inbox_hook.py.

**Rejected or wrong.** Waiting for the hook's success would block the push that repairs it.
