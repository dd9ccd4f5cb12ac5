# A growing file is blocked by its own acked start

**Found by** an independent tester (a model), with the case `growing_file_is_blocked_by_its_own_start`.

**How it shows.** A file that grows to 26 MB never reaches a base with an empty disk of 40 MB. The base has only its first 16 MB, and the station keeps the file.

**Cause.** Growing files may take half of the base's space, so it refuses the second increment. The station then starts a new chain, whose payload does not fit beside the acked start.

**Fix.** The station keeps building on the acked start, which the base can complete in place. When it expires an increment that was refused for space, it moves the file's tip back to the
last acked one. That needs no read: it cuts the list of block hashes, and clears those that a pending increment has patched. The file gets no more increments, and its next version is a delta on the start.
If the version was accepted before the refusal arrived, the station no longer replaces it while the relays have room, because the base takes a refused increment once its version is staged.
Bases before 0.3.0 do not, so both rules need a basis report.

Deleting the start was rejected. It would give up acked bytes, of which the base may have the only copy, for a file that has not arrived and may not contain them.

**Cost.** After a refusal, the base's view of the growing file can stand still for up to two days. A version on a rewound tip may outlast the lease of its basis, so it counts as exposed until it is delivered.

**Tests.** `TestVersionRefersToTheIncrementBeforeARefusedOne` and `TestRefusedIncrementStaysForItsVersion` cover the two orders. The case passes.

**What failed, and what remains.** My first tests filled a large disk with another file, and failed with the fix. The base lowers its allowance only a day after its space has shrunk, so the station started a new chain,
and a version within the old budget is not completed in place. The fix does not cover that. Nor does it cover a file that travels whole for another reason, such as a lost or expired tip, a rename or a full relay.
Those files wait at the station until the base has more space. A test that let the file grow for three more days also timed out. I did not find out why, and removed the renewal of the tip that it was written for.

**A rename before the refusal arrives.** A tester (a model) found it, with the case `renamed_growing_file_is_blocked_by_its_start`. The station looked for the tip at the refused increment's path,
but a later increment had moved it to the new one. It now follows the chain to its last increment (`TestRenamedVersionRefersToTheIncrementBeforeARefusedOne`). The case passes.

That test timed out once in CI. 320 runs on two busy cores, and a pause of 11 s at each of its 67 steps, did not repeat that. Random delays of the disks' operations did, in 2 of 400 runs,
and showed two faults of the product. After each the file started a new chain, and never arrived.

| Order | Fix | Test |
| --- | --- | --- |
| The rewind precedes the first increment under the new name. | The suspension finds the tip by its inode. | `TestFileThatIsRenamedAfterItsRefusalStartsNoNewChain` |
| The rewind overlaps that increment, which holds only the lock of the new path. This still failed 3 of 1,500 runs. | One lock covers the rewind and the move of a tip. | `TestRefusalThatArrivesDuringTheFirstIncrementUnderANewNameRewindsTheTip` |

With both fixes, 3,000 runs with those delays passed.

**A rewritten header (open).** In `rewritten_header_is_blocked_by_acked_start`, the probable cause was that `spliceVersion` refuses to overwrite acked bytes in place. A trial without that check
still delivered nothing, so the check is not the only cause. Removing it would also lose the overwritten acked bytes. I did not find the other cause. The station keeps the file, and the base warns with `delivery_blocked`.
