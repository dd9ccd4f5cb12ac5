# The 30-day run and the upgrades of release 0.5.0

An engineer who did not write the code (a model) ran these checks, on a 32-core VM whose load average was 30 to 300.
[Measurements](../docs/measurements.md#thirty-days-of-operation) has the figures.

## Thirty days

Two short attempts on this round's code had not finished, and one had logged `directory not found` from rclone. I expected a stall in the restore by import.
There was none: seeds 501 and 502 passed on the unchanged code (ebd83c81) in 21 minutes each, and 503 to 507 on later commits, the last on 9df7a0fc. I have no logs of those attempts.
`-days 1` shortens little, because the incidents alone take about 25 emulated days.

| Observation | Cause | Change |
| --- | --- | --- |
| The hook logs `directory not found` or `Source doesn't exist`, a few times in a run. | A growing file was delivered while its upload began. The base ignores that failure. | None |
| The hook logs `corrupted on transfer: sizes differ`. | `--local-no-check-updated` also applied to a local remote. rclone 1.60 compared each new upload with the cached size of the previous one, deleted it, and succeeded at its second attempt. | The option is now part of the source's connection string (`TestRcloneHookReplacesAGrowingCopyInOneAttempt`). |
| After `recover`, the remote had the lost backlog only 28 to 141 emulated hours later. The limit is 168. | A run of the hook takes 0.35 s of CPU time, a third of an emulated hour, and one runs at a time. In one such phase a hook was running in 57 of 60 samples. The three times above 120 h were at a load of over 100. | None. A busier machine could fail the test. |
| By reading, the test would fail if the relay of 0.4.0 tried the faulty upgrade. | It expected this build's version after the rollback. A relay of 0.2.0 could never be chosen. | It expects the relay's own earlier version. |
| With a station of 0.4.0, `recover` kept asking for `accept-versions`. I stopped that run. | That is the documented upgrade step, which the scripted operator lacked. | It approves the step for such a station. The repeated seed 505 passed, with a relay's and then the whole fleet's pushed upgrade from 0.4.0. |

The station's peak RSS has grown from at most 99 MiB in release 0.3.0 to 125, and a relay's from 56 to 66.

## Upgrades under load

Of the seeds 41000 to 41047, which ran on four commits from ebd83c81 to 9df7a0fc, only seed 41038 broke "the newest version ends at the path". A path had the contents A, B and A, all with one modification time. The base
was restored to before B, and the station lost its store twice. Its inquiry about A carries the source's change time, which is how a base tells a revert from an untouched file. The kernel had
set that to 21:18, while the station's emulated clock had accepted the first A at 23:50. So the base answered "duplicate", although it knew of the forgotten ack.

This is the remainder of [H8](bugs/H8-revert-taken-for-duplicate.md#what-remains) for a clock that was set back, and has nothing to do with the upgrade. The base sees the same inputs as for an untouched archive.
`TestInquiryIsNoDuplicateIfItsChangeTimeIsBehindTheStationsEarlierClock` is expected to fail. Every trial on real processes has such a clock, so other seeds can meet it. The checker has since got the exemption `forgotten-version`.
I considered converting the change time to the station's clock by its age. That changes nothing in the field, and under a fast clock it would make untouched files look changed.

## Interrupted conversions

Only the station's store had a test of faults during its first start. `-conversion-fault` now starts every node of every released fleet twice with a fault, before the usual checks.

| Fault | How | Starts | Ended before `node started` |
| --- | --- | --- | --- |
| `kill` | strace sends SIGKILL at a random `fsync`, `fdatasync`, `renameat`, `unlinkat` or `pwrite64` | 1,200 | 389 |
| `power-loss` | the same, and then ext4 is shut down without a flush of its log | 1,200 | 427 |
| `full-disk` | a tmpfs has 0 to 127 free pages | 960 | 0 |

No check failed, with one exception: on the full disk the station drops its second copies for `min_free_space`, as documented, so that test is skipped there. My first version waited for the
local API, and hung for minutes, because a disk without a free page has no space for the API's address. The released stores are tiny, so a fault case repeats this with up to 24,000 files.

A crash could also make a base of 0.1.0 [hold files back](bugs/interrupted-upgrade-from-0-1-0-stops-delivery.md), which is fixed.

## The upgrade steps, as a user

| Step | Result |
| --- | --- |
| A pushed 0.5.0 fails its trial at a station and a relay of 0.4.0 | Both return to 0.4.0, and every file arrives once (`upgrade/failed_trial_returns_to_0_4_0`). A variant with contacts during the trial passed too; it is not kept, because a slow machine could pass the trial. |
| A peer of 0.1.0 to 0.3.0 | The new node warns with its name and release. As [known](refusing-old-releases.md), `connect` still prints `connected`, and the old node's log lacks the reason after its first contact. |
| The old and the new rclone hook; a new setting at 0.4.0, after the trial and before a downgrade; `--kind gateway --replace` with pieces; `--state partial`; `revoke --keep-known-files`; `accept-versions` | As the changelog says |
| `config check` and `backup` of the installed 0.4.0, at a node with a pushed 0.5.0 and a new setting | They refuse the key by name. `status`, `files`, `send` and `wait` work. |
| Not run | `tune2fs -j`, the steps for SQLite and `[[link]]`, and the change to `[upload]` beyond its dry run |

## Known bugs of upgrades and pushes

Two earlier fixes for restored stations had been undone, because they changed nodes that were never restored. Both now apply only to a push from before the restore. The base also tells `push` which
stages it has released or given up, which fixes two bugs of later nodes. Each bug's own entry says what remains.

I left three. `recover_reports_uploads_lost_after_two_upgrades` has [no evidence in the store](bugs/I6-verify-false-changes.md#an-upgrade-through-release-030), and its false alarm is the safe answer.
`returned_relay_refuses_settings_before_their_program` needs recipients in a settlement, whose format is frozen. For `disk_sync_keeps_unreachable_peers`, a node cannot tell a disk from another relay on loopback, and one that only disks
serve must still pass its trials.

## A small file dropped second copies beside a replacement

A station that replaces a payload has both for a moment. The replacement itself dropped no copy for that, but any other acceptance did.
I first left only the replacement's reservation out of the excess, and the case still dropped 7 of 8 copies: after the commit, the old
payload counts as retained until its expiry is recorded. Both now stay out, unless a later version needs the old payload as a layer.
The disk's limit is unchanged, and a file that really exceeds the quota still drops copies (`TestNewFileBesideAReplacementDropsNoCopy`).
