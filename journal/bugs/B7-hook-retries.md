# B7: Failing hooks blocked other files, and a retry waited for the backlog

An independent tester (a model) showed both in entries 9 and 10 of the uplink report. Behind 200 files that the remote rejected, a new file waited about 20 minutes. A file
that failed once was not retried until 100 others were done. One pass in the order of the IDs served both first runs and retries, ended after 8 failures, and started
again with the failing files.

First runs and retries now have separate queues. Every file gets its first run without a pause. Each failed file has its own due time, and first retries go before later
ones, so a transient failure does not queue behind permanent ones. Only retries pause after 8 failures in a row, and any success ends the pause.

My first plan alternated one retry with one new file. A file that hangs until a timeout of two hours would then let one small file through every two hours. So after a failed
retry, the waiting files get as much time as it took. The cost is that a broken hook runs once for every pending file after each start.

Tests: `TestFailingFilesDelayNeitherANewFileNorItsRetry`, `TestRetriesAndABacklogShareTheHook`, `test/cases/uplink/failing_hooks_block_other_files.py`,
`test/cases/uplink/failed_hook_waits_for_whole_backlog.py`.
