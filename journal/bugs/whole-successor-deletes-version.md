# A version that travelled whole deleted its finished predecessor

**Found by.** An independent tester (a model), with the case `whole_successor_deletes_finished_version`.

**How it showed.** A file of 100 kB was delivered, extended and delivered again, whole. The base removed the first version, which [its page](../../docs/base.md#versions) says it keeps. The bytes remained as the start of the second.

**Cause.** The base took every manifest with a delta field for a delta. An edited file of 32 KiB or more has that field also when it travels whole, to start a chain, and so can a replacement.

**Fix.** The base tests whether the delta refers to earlier bytes.

**Cost.** One more file in `versions/` for each such version, until it is pruned.

**Test.** `TestWholeSuccessorKeepsAFinishedVersion` fails without the fix. `TestDeltaThatDoesNotDescendFromAckedBytesLeavesThemAsAVersion` had expected the deletion after a replacement, and now expects that file too.
