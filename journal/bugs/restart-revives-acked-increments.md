# A restart made acked increments pending again

**Found by.** A developer, when two tests of [D4](D4-expired-predecessor.md) began to require that their version is a delta. They then failed in 18 of 24 runs.

**How it showed.** A grown file that the first scan after a restart accepted travelled whole, although its increments had left. In those runs the two tests had checked nothing, which probably explains why one had failed only now and then without its fix.

**Cause.** The start took a payload for settled if the history had it, and an increment has no entry there. The index still listed the deleted spool files of acked increments, so until the first flush they counted as pending and lost, and no delta
could follow them. I first suspected the detection of restores, and then the priority of old files.

**Fix.** The start also asks the ledger for the ack of an increment. It costs one lookup for each.

**Test.** `TestVersionContinuesItsChainRightAfterARestart`.
