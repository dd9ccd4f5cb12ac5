# B2: A hook outlived a killed base

- **Found:** entry 2 of the uplink report, by an independent tester (a model).
- **Symptom:** The surviving hook overwrote or deleted a newer version.
- **Cause:** Nothing ended its process group after SIGKILL of the base.
- **Fix:** A watchdog shell kills the group when its pipe from the base closes. It costs a process for each run. A request that the remote already has can still complete.
- **Tests:** `TestProgramEndsWithItsKilledParent`, `test/cases/uplink/orphaned_hook_destroys_newer_version.py`.

## Uploaders in another process group

An independent tester (a model) showed that the fix missed a script which runs its uploader under `timeout`. That program makes a process group of
its own, so it survived a crash of the base and overwrote a newer version. A timeout of the hook and a shutdown had the same hole.

The watchdog now lists the processes, from `/proc` or with `ps`, and collects its own group, the hook, their descendants and the groups that those lead. It
stops each process as it finds it and repeats until the set is stable, so none can fork away, and then kills them all. The base closes the watchdog's input
at a timeout too, so there is one path for all three events.

The first version read each file of `/proc` with the shell's `read`, one byte at a time. At a load average of 70, a hook outlived its base by 2 s in the history check, and deleted its file
before the result was saved. The watchdog now stops the hook at once, and lists the processes with one `grep`. An uploader below the hook runs until that listing ends.

I considered a session for each run, but the watchdog would learn its ID only after the hook has started, which loses a hook that the base starts just before it
dies. An inherited lock would be held for ever by a connection master. A process that has left both the group and the tree, as a daemon does, still survives,
and so does one of another user. The branch for macOS has not been run.

Tests: `TestDescendantInAnotherGroupEndsWithTheKilledParent`, `TestDescendantInAnotherGroupEndsWithACanceledRun`,
`test/cases/uplink/orphaned_uploader_in_other_group_overwrites_newer_version.py`.

**Stopping the hook at once was undone.** With it, the case of the uploader under `timeout` failed 45 of 66 runs, and without it none of 66. The likely cause is
that the stop came before the dying base had orphaned the process group. The kernel sends SIGHUP to a newly orphaned group that has a stopped member, which ends the script and
cuts the uploader's ancestry. So a hook can again run on until the watchdog has listed the processes, which took 2 s on an overloaded machine.
