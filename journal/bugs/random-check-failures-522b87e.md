# Random checks that fail at 522b87e (open)

All of these ran together on one busy 32-core machine. The 30-day run (seed 311) passed, and so did three upgrades under load from each of the three releases.
I traced none of the failures to its cause, and none has a scripted case.

## The independent history check

`history_check.py`, which a model wrote, failed 2, 4 and 3 of 32 runs with no, one and three store losses (seeds from 92000, 92100 and 92300).

| Seed | Losses | Rules | What I know |
| --- | --- | --- | --- |
| 92002, 92108 | none; station | `delivered-is-final` | Both have `disk-full`, like [seed 91010](T-checks-misjudge-histories.md). |
| 92021 | none | `delivered-once` | A file got a second ID by a higher priority, a file replaced its directory, and a resend was requested. A script with only the first two steps delivered it once. |
| 92104 | base's disk | `resend-delivers` | |
| 92119 | base's output | `uplink-newest`, `delivered-once` | The uplink has no current version of two paths. |
| 92122 | station restored | `verify` | It reports superseded versions as missing. |
| 92313 | three | `delivered-once` | |
| 92315 | three of the base | `uplink-newest`, `request-is-answered`, `recover-finishes` | Five requests for forgotten deliveries stay open. |
| 92319 | three of the station | `source-is-removed`, `all-archived` | 24 files stay unarchived. |

## Long trials

31 of the seeds 2900 to 2931 passed with 2,000 files. In 2910 the station is destroyed and the base restored. The newer version of a watched file is then acked as a
duplicate, and the older one keeps the path. The trace has a hook run for the newer content under an earlier ID, so this is probably a revert, as in [H8](H8-revert-taken-for-duplicate.md).

## Simulation

4 of the seeds 4300000 to 4319999 failed. They replay at that commit.

| Seed | Rule |
| --- | --- |
| 4304308 | The hook never ran for a file. |
| 4305746 | A requested file did not arrive again. |
| 4313395, 4315734 | A push did not arrive. |

The last three may be errors of the narrowed exemptions `lost-request` and `lost-push`.
