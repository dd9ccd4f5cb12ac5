# A later node runs a staged program after newer ones

**Found by.** An independent tester (a model), with the case `upgrade/later_node_runs_staged_program_last`.

**How it showed.** A new relay ran a script that was pushed with `--first` after the script that had followed it.

**Cause.** `applyInitialPushes` skips a second stage until the first contact shows its release, and meanwhile applies all later pushes.

**Fix.** Later files cannot simply wait, because the settings for the first contact may name one as a hook. Instead, each later push records in the fleet directory which
second stages the base has released, and a new node applies those in order. An upgrade keeps waiting for the first contact, which its trial needs.

**Still open.** If no push follows the release, a push that was made while the stage was held still overtakes it at a new node (`TestEnrolledFilesWaitForAHeldStage`, expected to fail).

**Tests.** The case, and `TestReleasedProgramNoLongerWaitsForAContact`.
