# I3 and T3: `recover` printed `done` too early

**Found by** independent testers (models): entries 11 and 15 of the recovery report. `TestRunbook/Recover_a_node` failed in 1 of 24 runs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `done`, although a file on a slow relay was held back on arrival | Only staged files raised `history_lost`. | The base marks every pending file that it would hold, and `recover` offers `resume` for them. |
| After `resume`, either `done` or the step `accept-versions` | `recover` read the status while the released files were being delivered. The test passed only when it read too early. | A run that releases files never finishes. The next one, after a round trip, decides. |
| `done` and "0 intact files" after the loss of the output disk, with `delivery_hook = ["true"]` | Missing archived files were dropped from the report. | The report counts them and names the command that fetches them. |

Offering a resend of missing archived files was rejected: with a hook that moves files, it would deliver the whole archive again.

**Cost.** One more run of `recover` after `resume`.

**Entry 16.** A truncated file kept its path, and its newer version was in `versions/`. `recover` asked only for the old version, which
the station refused, and printed `done`. It now stays unfinished, and tells the operator to move the file and request the path.
Replacing the file automatically was rejected, because the base cannot tell damage from a user's edit.
`TestRecoverIsUnfinishedWhileADamagedFileBlocksItsPath` follows that advice to its end.

**Tests.** `TestRecover/moved_base`, whose helper expected exit code 0 directly after `resume`. It now expects 1, and after
exactly one round trip 0, without the approval of `accept-versions`. `test/cases/recovery/recover_done_before_uncleared_file_arrives.py` and
`recover_ignores_missing_files_with_true_hook.py` show the other two rows.
