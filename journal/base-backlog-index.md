# A base with millions of announced files

## Problem

Release 0.4.0 decoded every station's catalogue into memory, and searched all of it for each delivery (is this version a delta's reference?), each ack and each report. With 3 million
announced files it delivered about 240 files a second, and its page took the node's mutex once for each file.

## Decision

The entries stay sealed in the ledger's records, which the base must keep anyway. `base/backlog` watches the ledger and keeps a summary of each record: its IDs, its first and last acceptance,
and its deltas by path. A question opens only the records that it concerns, and a listing merges them by acceptance time. Rows in SQLite would have been a second copy of data that gossip replaces record by record.

The other structures that had an item for each file now have ranges (the progress of pending files) or a sample of 500,000 (the arrival model).

| 10 stations of 300,000 files, one run each on a busy VM | 0.4.0 | Now |
| --- | --- | --- |
| files delivered a second | 243 | 3,237 |
| CPU seconds of the base for a relay's first contact | 12.2 | 3.6 |
| idle RSS, MiB | 2,087 | 234 |
| peak RSS, MiB | 3,989 | 1,794 |
| seconds to the first `status` | 25.6 | 22.8 |
| seconds to the first page | 12.5 | 15 |

## What remains

The report, the forecast and the page each still visit every announced file, and 59% of that time opens records. The peak comes from the merge, because the records of this benchmark overlap in time.
A station that bundles announces at most 16,384 members, which bounds these scans at 8 million for 500 stations. A diagnosis for each bundle instead of each file would remove them, which [runs](desk-view.md) now do.

## Members of bundles

With bundles, relays hold a member under another ID. The base therefore showed each announced member as unprotected and at its station. The catalogue entry of a bundle now has the set of its members,
and the base diagnoses a member by whichever of its carriers has progressed furthest. The set takes the place of the path, so that the record's format stays readable for 0.4.0.

## The hook's order

An urgent file waited for every earlier run of the hook (`uplink/urgent_file_waits_for_hook_backlog.py`). The version table has an index of the urgent entries, so the notifier takes them first,
and no bulk run now precedes the urgent one in that case. With `delivery_hook_concurrency` above 1, runs on the same path, or on a path and its directory, never overlap, because their order decides what the remote keeps.
The default stays 1, since existing hooks may assume it.

| Hook, in files a second (`bench/count/hook.py`, one run each on a busy VM) | 0.4.0 | One at a time | 8 at a time |
| --- | --- | --- | --- |
| `true` | 149 | 169 | 446 |
| `sleep 0.1` | 8.7 | 8.7 | 67 |
| `rm` of its file | 41 | 50 | 58, and 80 once runs could end during a save |

A hook that moves its file costs 14 fsyncs: 4 for the upload copy, 8 for the [sets of IDs](base-version-table.md#the-sets-of-file-ids-remain) and 2 for the archival report. In the first minute after a start,
the guard against restart loops adds 4 to every run, which halved my first figures.
