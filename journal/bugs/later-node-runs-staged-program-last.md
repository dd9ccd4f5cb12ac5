# A later node runs a staged program after newer ones

**Found by.** An independent tester (a model), with the case `upgrade/later_node_runs_staged_program_last`.

**How it showed.** A new relay ran a script that was pushed with `--first` after the script that had followed it.

**Cause.** `applyInitialPushes` skips a second stage until the first contact shows its release, and meanwhile applies all later pushes.

**Open.** No fix was tried. Later files cannot simply wait, because the settings for the first contact may name one as a hook.

**Tests.** The case, which is expected to fail.
