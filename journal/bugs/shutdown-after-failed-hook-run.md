# A shutdown discards the success of a hook that has no upload copy (open)

**Found by.** An independent tester (a model), with the case `uplink/shutdown_after_failed_run_discards_successful_hook`.

**How it shows.** A hook fails once, so its next run has no upload copy. That run uploads and deletes the file while the base shuts down. The file is at the remote, but is never archived, and the base warns of `backlog_lost`.

**Cause.** The base does not count a hook's status 0 after a shutdown has begun, and without a copy it cannot repeat the run. Before that rule, the tester saw the same result in about one of five restarts.

**Why it stays.** No fix was tried. Counting the status again could call a file archived whose upload was interrupted, which is worse than a false warning.
