# Operating a fleet for 30 days

This supersedes how [one-recovery-command](one-recovery-command.md) finds a lost upload backlog, and the outdated copies that
[growing-uploads](growing-uploads.md) accepted. It adds two cases to [day-states](day-states.md).

## Problem

Kept copies, staged upgrades, growing uploads and `recover` each had tests. Each of those had one relay, a few files, and a fleet that
was idle whenever the operator ran a command. Nothing showed that a winter needs no cron job, no copy of the settings and no visit.

## How to pass 30 days

Only the last option was built.

| Option | Assessment |
| --- | --- |
| The fleet simulation | It replays, but it cannot execute a pushed binary, rclone or an older release. |
| `courier emulate` | A scenario is fixed in advance, and an operator reacts to what commands print. |
| Stop the clock until every daemon is idle | It would have hidden the second fault below, which needs a busy hook. |
| **The emulator's clock, one hour each second, and a scripted operator** | About 20 minutes a run, most of it waiting. The seed fixes the workload but not the timing. |

The daemons' real timers therefore look long. At first, a binary's 30 s of trial were 30 emulated hours, which is more than its deadline of a day.
When I added daily crashes, two of three runs killed a relay in that time, and it rolled the good binary back. The clock now stops while a trial
waits for real time. In the field the same needs a power cut within 30 s of the contact that lasts past the deadline, and costs a second push.

The upgrade is the tested binary with another version string, which needs no compiler and has the real size.

## What it found

The upgrades and the replaced relay passed at the first attempt, and I had expected the faults there. The loss of the base failed in
all four first runs.

| Observation | Cause | Change |
| --- | --- | --- |
| `recover` printed `done`, and an overwritten report never reached the remote. | `verify` skips a superseded version that is missing. [The simulation](second-copy-simulation.md) found the same loss. | The base lists the unarchived files that it lacks. |
| In a recovery's last day, `recover` called 1 to 6 uploaded files lost in most of its runs, and requested them. | A moving hook deletes the file up to a second before the base reports it as archived. | That list knows the running hook and its unreported results. |
| Requests stayed open for good. | A backup had files as unarchived that the old base then uploaded. A relay of release 0.2.0 also brings acks without that news. | `recover` lists lost uploads only once delivery has resumed. |
| Days of the lost backlog were `complete`, in 609 and 724 checks of the two full runs. | A day's state depended only on the history. | A lost file makes its days `incomplete`. Acks without a history entry make the days before the restore `unknown`. |
| Two files were requested too early all the same. | A row that came from the station's catalogue had no `awaits_archive`. | Every delivered row has it. |
| 6 and 12 partial day files stayed on the remote. | Only the lost process knew that it had uploaded them. | The hook is told to delete the copy of every file that was modified up to 48 h after the start. |
| One more stayed, in 2 of 5 runs. | The uplink failed between the upload and the deletion, whose error the hook ignored. | The hook fails if the remote no longer answers. A remote that forbids deletion still archives. |

Waiting for the resumption costs part of a round trip. Before it, six recoveries took 36 to 66 emulated hours, and afterwards ten took
48 to 78, on a busier host. The alternative was to request at once and withdraw the request when the news arrives. If an old relay calls
first, that sends a station a request for its whole history.

A durable list of the growing uploads would be exact, but it is lost with the disk. The 48 h rule costs two more calls of rclone for each
file in that period.

My first list by day examined the whole backlog for each page. It now does that once after the start, and later examines only the files that
were missing then or that the hook has missed. With 100,000 files that really are lost, a page still took 8 to 17 s on 2 cores at a load average of 15.

Five of the six final runs passed, with recoveries of 42 to 96 hours. Seed 105 delivered every byte, but a relay then kept `contacts_too_short` for
seven days. Only a contact that moved a block cleared that warning, and the instruments had stopped. A done contact with a peer of one of the
short contacts now clears it too; with that fix, seed 105 and three new seeds passed at 616e69a.

## The runbook, case by case

I also ran each recovery with the binary and read what it printed.

| Case | Fault |
| --- | --- |
| a replaced base without a hook | It kept saying that a round trip would bring files that had already arrived, and never asked for the hook. |
| the same, with a superseded file | The station gave no answer, so the wait had no end. A destroyed station had the same effect. |
| a replaced key, with the node stopped as the runbook says | It found nothing wrong. A revoked key is still recognized only after a contact. |
| a damaged or missing `courier.toml` | It printed an error without a next step. |
| a file with a superseded duplicate, found by the simulation | It proposed the same resend in every run. |
| a damaged `push.state` | It printed `done`. |

By reading, a base that loses only its output disk had no warning once the hook had skipped the missing files. That is now `backlog_lost`.

## Can the test fail?

With a station that keeps no copies, the watched files still arrive, because `remove_when = "archived"` keeps their sources. The workload
therefore also overwrites one file daily and deletes the sources of `send`. That build lost two versions of the overwritten file, and
three checks and a timeout reported it.
