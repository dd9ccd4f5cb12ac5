# Today's data on the uplink

Superseded by [thirty-day-run](thirty-day-run.md), for outdated copies.

A day file reached the remote only after midnight, although the base could read most of it hours earlier. The workaround was a cron
job that copies `growing/`.

| Option | Why not |
| --- | --- |
| A timer with `rclone sync` | It deletes the remote copy when the name leaves `growing/`, before the hook has uploaded the version, and also when the base loses its disk. |
| A timer with `rclone copy` | It leaves an outdated copy of every day file for ever, and a failure raises no warning. |
| The hook after every increment | A parked relay brings one every 45 s, and remotes cannot append. Existing hooks would also move or publish these files. |
| **The hook at an interval that the operator sets** | Chosen. |

Runs for growing and delivered files share one lock, so the upload of a growing file cannot follow the run that removes its copy.
The hook gets the live file. A snapshot would double the base's writes for a copy that the next run replaces anyway.

What the hook has got is kept only in memory. A restart therefore uploads each growing file again, and a file that is delivered
within the first interval after a restart keeps its outdated copy on the remote. Neither loses data.

The cost is computed, not measured: a file that grows evenly for a day and is uploaded n times costs about n/2 times its size.
Only a visit changes the file, so n is at most the number of visits unless a relay is parked.
