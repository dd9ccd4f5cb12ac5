# A replayed upgrade downgraded a restored node

An independent tester, a model, found it with the case `restored_node_downgrades_newer_package`. A station was backed up, took a pushed binary of 0.3.0, and later got the current package. After its restore
the base replayed that push, and the station ran 0.3.0 without a warning.

**Cause.** The [fix for enrollment](enrollment-replays-obsolete-pushes.md) compared releases only for the pushes of an enrollment. A replayed push is just as old.

**Fix.** A node also compares the releases if the base had settled the push before it arrived. Comparing them for every push would take away the operator's way back from a bad release.

**Cost.** A restored node also refuses a deliberate downgrade, and reports that push as failed. The operator repeats it.

**Tests.** `TestOnlyANewPushDowngradesANode`, and the case.
