# A later node gets a superseded file

**Found by.** An independent tester (a model), with the case `upgrade/later_node_gets_superseded_file`.

**How it showed.** A replacement station got the old version of a file that was first pushed with a program and then corrected alone.

**Cause.** The fleet directory stores a whole push if any of its files is executable, and no later push without one.

**Fix.** The fleet directory also stores a push all of whose paths it already has.

**Still open.** A correction that is pushed together with a new file is not stored, because that file may be a secret and a sealed push cannot be divided.

**Tests.** The case, and `upgrade/later_node_misses_correction_beside_new_file`, which is expected to fail.
