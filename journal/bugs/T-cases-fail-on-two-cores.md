# Five cases fail at times on two cores

CI refused a commit that had passed on 18 cores, because `ingest/send_refuses_at_nearly_empty_station` failed. Its message was cut from the log.

My first guess was the product: after 30 s, a waiting acceptance reserves an estimate, which can be too low. Two copies of the case on one
core took 92 s and passed, so that was wrong. The case compresses 3 GB, which takes 44 to 50 core-seconds, and its harness gives a command 100 s.
The runner started eight cases at once on two cores, and the whole set needs 1,879 core-seconds in 918 s, so the cores were never idle. In 13
such runs, the case took up to 103 s with its setup. Four copies on one core all hit the timeout, and so did a run of the whole CI on two cores.

Those 13 runs showed four more failures:

| Case | Runs | Cause | Change |
| --- | --- | --- | --- |
| `history/base_kill_unarchives_moved_files` | 6 | Its setup required all 40 uploads right after three contacts, but hooks run asynchronously. | It waits for them before those contacts, which carry the result to the station. A wait after them still failed 1 of 8 runs. |
| `load/station_disk_outage_deletes_second_copies` | 2 | It counted deliveries when the last contact was done, which is before the base has assembled the files. | It waits for them, without a further contact. |
| `content/compressible_file_drops_second_copies` | 1 | The tenth resend probably needs a second round trip, for which 20 s were too short. | It gets two cores. |
| `fixed/freed_parity_stays_reported` | 1 | The script was not scheduled in time to stop a decompression. | It gets two cores. |

The runner now gives those two cases and the first one two cores each, and starts three of the others per core instead of four. No case's timeout
or workload has changed. The set takes 945 s instead of 918 s, and none of the five failed in 12 more runs. Those runs had other failures: I had
started them 5 s apart, so their largest cases coincided and filled the disk.

To keep CI within 45 minutes, the linter and the cross-builds run at the lowest priority during the tests.

`TestReplacementIsDeliveredAsItsVersionAndContinuesTheChain` failed once under the race detector. Its fixture expired a replaced version without the mark that stations add. The base
now reads a missing mark as an operator's expiry and reports the next increment, so the test passed only if it looked before that report. It now adds the mark, and looks twice.
