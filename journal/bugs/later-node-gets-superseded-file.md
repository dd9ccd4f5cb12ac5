# A later node gets a superseded file

**Found by.** An independent tester (a model), with the case `upgrade/later_node_gets_superseded_file`.

**How it showed.** A replacement station got the old version of a file that was first pushed with a program and then corrected alone.

**Cause.** The fleet directory stores a whole push if any of its files is executable, and no later push without one.

**Open.** No fix was tried. Storing each push that replaces a stored path would also give later nodes its other files, which may be secrets.

**Tests.** The case, which is expected to fail.
