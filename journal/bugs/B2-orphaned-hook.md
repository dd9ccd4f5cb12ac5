# B2: A hook outlived a killed base

- **Found:** entry 2 of the uplink report, by an independent tester (a model).
- **Symptom:** The surviving hook overwrote or deleted a newer version.
- **Cause:** Nothing ended its process group after SIGKILL of the base.
- **Fix:** A watchdog shell kills the group when its pipe from the base closes. It costs a process for each run. A request that the remote already has can still complete.
- **Tests:** `TestProgramEndsWithItsKilledParent`, `test/cases/uplink/orphaned_hook_destroys_newer_version.py`.
