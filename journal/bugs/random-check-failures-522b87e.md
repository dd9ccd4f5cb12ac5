# Random checks that failed at 522b87e (partly open)

[The check of release 0.5.0](../promise-check-of-0.5.0.md#the-failures-of-522b87e) ran these seeds again.

All of these ran together on one busy 32-core machine. The 30-day run (seed 311) passed, and so did three upgrades under load from each of the three releases.

## The independent history check

`history_check.py`, which a model wrote, failed 2, 4 and 3 of 32 runs with no, one and three store losses (seeds from 92000, 92100 and 92300).
Those records are gone, and a seed does not fix the timing. I traced six failures of later runs. The last column is a guess from the rules and the seeds' features.

| Seed | Rules | Cause | Probably also |
| --- | --- | --- | --- |
| 93119 | `uplink-newest` | [A forgotten file blocks a directory](forgotten-return-blocks-directory.md) | 92315 |
| 93326 | `recover-finishes` | [A request waits for an abandoned file](request-waits-for-abandoned-file.md) | |
| 93147 | `verify` | [`prune` on a full disk](prune-on-full-disk-unrecorded.md) | 92122 |
| 93039 | `all-archived`, `source-is-removed` | The base stops on a full disk | 92319 |
| 93103 | `delivered-is-final` | The station stops on a full disk | 92002, 92108 |
| 93119 | `request-is-answered` | A forgotten resend has answered the request | 92315 |
| 93109 | `uplink-newest` | Forgotten deliveries without a second copy | |

The last four are open, and I built no fix for them.

- **The base stops on a full disk.** A hook uploaded and deleted files while the base could write nothing, and the base was then killed. 66 files stayed unarchived, with
  the warning `backlog_lost`, which asks for `recover`. Pausing the hook would stop the program that frees the disk. There is no test: mine failed earlier, because `roletest` requires a clean shutdown.
- **The station stops on a full disk.** It lists a delivered file as pending again until a relay repeats the ack. The emulated disk also refuses overwrites, so the
  [reserve](station-kill-on-full-disk-loses-ack.md) cannot help. There is no test, for the same reason.
- **A forgotten resend.** The backup had the request and not its answer. The station answers each ID once, and the base [believes that](I4-I8-answered-requests.md) only if its history has the
  resend. The request stays listed without a reason. A script of these steps without a hook did not show it, so this cause is incomplete.
- **No second copy.** During a hook outage, a full station dropped its copies, and the base was then restored with its output tree. The base knew the files only by their acks and ran no hook,
  which is a limit of P2. `recover` named them as unavailable. The rule stays unexempted, and there is no scripted test.

These remain untraced:

| Seed | Losses | Rules | What I know |
| --- | --- | --- | --- |
| 92021 | none | `delivered-once` | A file got a second ID by a higher priority, a file replaced its directory, and a resend was requested. A script with only the first two steps delivered it once. |
| 92104 | base's disk | `resend-delivers` | |
| 92119 | base's output | `uplink-newest`, `delivered-once` | The uplink has no current version of two paths. The seed has a deleting hook and `disk-full`. |
| 92313 | three | `delivered-once` | |

The exemption `displaced` accepted a refused `send` whose content an earlier ID had. It now requires that the `send` created an ID.

## Long trials

31 of the seeds 2900 to 2931 passed with 2,000 files. In 2910 the station is destroyed and the base restored. The newer version of a watched file is then acked as a
duplicate, and the older one keeps the path. The trace has a hook run for the newer content under an earlier ID, so this is probably a revert, as in [H8](H8-revert-taken-for-duplicate.md).

## Simulation

4 of the seeds 4300000 to 4319999 failed. All four passed after these changes. Three were errors of the check, whose corrections exempt more histories.
`TestCheckerJudgesExampleHistories` has an example of each, and a similar one that is still a violation.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 4305746 | A requested file did not arrive again. | [A relay dropped the request](relay-drops-request-of-lost-base.md). |
| 4304308 | The hook never ran for a file. | A restore forgot the delivery, and a second one its returned ack. The relay and the station were then lost. The check assumed that the base still had the ack. |
| 4313395 | A push did not arrive. | The base's copy was damaged, and its full disk prevented the repair from the mirror, from which it does not send. No relay had the push when the base was lost. The check inferred one from a done contact. |
| 4315734 | A push did not arrive. | The last relay's copy had a flipped byte, which it noticed only after its last contact with the lost base. The check assumed that such a contact repairs the copy. |
