# An evicted delta was never pulled again

**Found by** an independent tester (a model), with the case `evicted_delta_is_never_pulled_again`.

**How it showed.** The last delta of a growing file was evicted while the disk was short of space. The base declined it at every contact after the space had returned.

**Cause.** A regression of [the eviction of such files](unexpandable-file-blocks-base.md). The hold waited for the space of the failed attempt, a whole second copy, although an assembly in place needs much less.

**Fix.** If the basis can be reused, the recorded need leaves out the referenced bytes.

**Cost.** The estimate is a lower bound. On a file system without holes, the assembly in place needs the literals once more, so the delta can return early and wait for space. My first test overlooked that.

**Tests.** `TestEvictedDeltaIsReleasedOnceItsLiteralsFit` fails without the fix.
