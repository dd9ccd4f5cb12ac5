# A shutdown discarded the success of a hook that had no upload copy

**Found by.** An independent tester (a model), with the case `uplink/shutdown_after_failed_run_discards_successful_hook`.

**How it shows.** A hook fails once, so its next run has no upload copy. That run uploads and deletes the file while the base shuts down. The file is at the remote, but is never archived, and the base warns of `backlog_lost`.

**Cause.** The base does not count a hook's status 0 after a shutdown has begun, and without a copy it cannot repeat the run. Before that rule, the tester saw the same result in about one of five restarts.

**Options.** Counting the status again could call a file archived whose upload was interrupted. A copy before every retry would write without pause during an outage, and keeping the copy of each failed run would double the backlog on disk.

**Fix.** For a run without a copy, the base keeps the file open. If the run is interrupted and the file has left its path, it makes the copy from that descriptor, and repeats the run as usual. Unlike a hard link, a descriptor
does not make `gzip` refuse the file. This also covers a file above a quarter of the free space. A descriptor dies with its process, so the base now also goes on copying in advance until 64 runs or 64 MiB have failed in a row.

**Cost.** Up to 64 MiB and one file of wasted writes for each outage, and a shutdown can wait for the copy of one file.

**What is left.** The first successful run after a long outage, and a run for a file above a quarter of the free space, stay in doubt if the base crashes between the hook's deletion and its exit, if the hook has truncated the file,
or if the disk has no room for one copy. The station keeps its second copy, and `recover` fetches it.

**Tests.** `TestRunThatIsInterruptedAfterAnOutageIsRepeated` fails without the fix, and has both a short and a long outage.
