# A new node lived through every obsolete push

An independent tester (a model) found four faults, in entries 3, 4, 6 and 7 of its report on pushes. A replacement station deleted its sources under
a `remove_when` that a later push had ended. A new relay dialed only an obsolete address for a day. A relay with the newest package downgraded
itself. And after three updates of a hook, new nodes refused the settings that name it.

**Cause.** Enrollment replays the history of pushes, and each step took effect. A step that needs a contact stayed in effect until a relay called.
The fleet directory also pruned the only version of the program that preceded the settings.

**Fix.** Before a node tries settings from its enrollment, it sets aside the keys and watches that a later push of the enrollment sets. It tries
those last, and only if no successor has taken effect. It asks a binary from the enrollment for its version, and refuses a lower release. The fleet
directory keeps the first version of a program that settings follow.

**Not chosen.** Merging all settings into one trial would let one faulty push, which the fleet has long rolled back, fail them all. Simply dropping
the earlier values would leave the default in that case. Applying the newest first fails for an `unwatch`, and for settings that need an earlier file.

**Left.** Builds of one release have no order, so the pushed one wins. A version that an earlier release has pruned stays lost: push the settings again.

**Tests.** The `TestEnrollment*` tests of `internal/push`.
