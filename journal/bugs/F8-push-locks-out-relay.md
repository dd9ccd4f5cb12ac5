# F8: a push locked out a relay whose spare was enrolled

**Found by.** Entry 15 of the upgrade report, by an independent tester (a model).

**How it showed.** After `config push --dry-run`, the base refused the running relay. A real push did the same.

**Cause.** The base added each recipient's newest certificate to its keyring.

**Fix.** It adds a certificate only if no earlier key is still valid, and records the generation to which the push is sealed, so
that the spare gets a replay.

**Cost.** The running machine reports such a push as `failed`, because it is sealed to the spare.

**Test.** `TestPushDoesNotLockOutARelayWhoseSpareIsEnrolled`, test/cases/upgrade/dry_run_locks_out_running_relay.py.
