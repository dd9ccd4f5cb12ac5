# Members and bundles at the station

## The problem

Release 0.4.0 has a `source` of about 640 bytes in memory for each pending file, seals and signs a manifest for each, and tells the scheduler and
every peer of each. 300,000 files of 128 bytes took 569 MiB at the peak and 620 us of CPU each, and 3 million took 6.4 GB. The store has 239 methods that
assume one ID, one manifest and one spool extent for each file: deltas, increments, replacements, repairs, kept copies, resends and revocations.

## The decision

A small file that arrives while 256 are pending becomes a **member**. It is a row of `versions.db` and one number of an ID range, and nothing else knows of it
until its bundle closes. [The format page](../docs/formats/station.md#members-and-bundles) has the files.

| question | choice | the other option |
| --- | --- | --- |
| Which files? | Up to 4 MiB, beyond 256 pending | All small files. A short backlog then loses catalogue entries, deltas and exact scheduling, and gains under 100 kB a contact. |
| Where is a member's state? | Derived from ID sets: pending, waiting, and each bundle's members. Rows never change. | A state column. Each ack would write a row, and the table could disagree with the history after a crash. |
| When does it get its ID? | At its group commit, so that a spool file is one ID range | At its read. Concurrent acceptances then interleave, and the sets grow with the files. |
| What is a bundle? | A member table and a list of spool extents | A copy. It writes each byte twice, and needs space when the disk is full. |
| Repairs, resends, expediting, a bad member? | One rule: the batch is **unbundled**, and its files travel alone under their own IDs | A second implementation of each for rows |
| Migration? | None. A batch is a spool file of 0.4.0 whose entries have no manifest, which that release already reads for resends. | Converting `index.log`. It needs space, crash tests and a rule for the trial, and a rollback would need the reverse. |

So `index.log` and the `source` graph remain, for large files and short backlogs. The plan to replace them by the table was not carried out.

## Measurements

`bench/count/throughput.py` and `station_backlog.py`, on tmpfs. What each step gained in the acceptance of 200,000 files of 1 kB, on 4 cores of a busy 32-core VM:

| step | files a second | us of CPU a file | store bytes a file |
| --- | --- | --- | --- |
| release 0.4.0 | 6,238 | 534 | 6,585 |
| members: no seal, signature or scheduler entry | 9,825 | 260 | |
| a source of up to 64 KiB is read in one timed call, and 512 fixed workers keep their stacks | 23,421 | 111 | 1,876 |

[The current figures](../docs/measurements.md#many-small-files) are 1 to 4% behind `rsync -a` in each of three trials. Acceptance takes 9 s of the 18, the relay 0.4 s, and the base 8.3 s.
On the busy VM, whose CPU runs `rsync` faster, courier did 7,115 to 10,513 files a second and `rsync` 16,165 to 18,189.

The last steps were a limit on the short files that contend for the store's mutexes (`0b22de0c`), and a shared `statfs` with shorter results (`a0e9d6e4`). Together they took the
station's CPU from 141 (127–150) to 125 (114–127) us a file on the idle VM. Their gain in files a second, 1.5%, is within the noise. A histogram without a dependent load made
`isNoise` slower, and was dropped.

Acks cost the station 23 us each, and 400,000 of them did not raise its peak. The same watch of a million files took 2,693 MiB and 97% of a core with 0.4.0.
A watch of 10 million was not run. After a restart, the first contact of the watch took 26 s to be done, against 6 s for 10 million sent files; the cause was not examined.

## Failures and wrong guesses

- **Cryptography was only half of the cost.** Without it, the stall watch of each system call, the freezing of the source and the growth of a new stack for each file were the other half.
- **A fast fsync makes small batches.** On tmpfs most commits had a few files, and each spool file costs 12 KiB. A batch of members now stays open while each millisecond adds a file.
- **No member arrives before its whole bundle.** Over contacts of 144 kB, bundles of 64 MiB delivered no file in a fault case. With `LimitToContacts` it delivers 847.
  The first version of that limit retired a one-member bundle as oversize and closed it again, without end.
- **A station that lost its store** took its members for unrecoverable, because the fleet knows only the bundle's ID. Bundles now have catalogue entries.
- **Relays carry a bundle of a revoked key,** because a cut-off is a file ID. The cut-off is applied to each member.
- **A later trial of the base** withdrew its mark of support, which would have unbundled every backlog of the fleet. The mark now stays.
- **Trials of array codecs took 200 us on any binary file,** even of 128 bytes.
- **The pause between scans grew with the time for acceptance,** so the last 32,768 files of an archive waited over five minutes.
- **The status page listed every file:** 16.8 s at 3 million. It and the list of days now get one row for each bundle and five seconds.

## Where one ID meant one file

| place | now |
| --- | --- |
| acks, expiries, the history | by member ID; a bundle is settled by its own ack or expiry |
| scheduler, relays, holders, reasons | by bundle ID; `Station.GetPayload` maps a member to its bundle |
| coverage and days | by ID ranges for each date (`member_days.go`) |
| catalogue | the bundles, and a window of 16,384 members |
| totals, metrics, the page | sums of batches (`Backlog.ListGroups`, `Backlog.Summarize`) |
| `files`, `expire` and `expedite` with a pattern | **scan all pending rows**, at 0.7 us each, because a pattern can match below any directory |
| `revoke --keep-known-files` | **misses the members** that the catalogue lacks |
| the answer to a restored base | **collects all pending versions in memory** (`version_list.go`); restore by import will replace it |
| a new key | holds the waiting members beyond a cut-off (`member_keys.go`). **A revocation that its first contact does not bring within 5 s comes too late.** |
| a relay's `status` and `files` | by [the header's member count](bundle-format.md#the-member-count) |

## Memory that still grew with the backlog

| case | cost of a file | bound | the other option |
| --- | --- | --- | --- |
| files that arrive one at a time | a spool file of 12 KiB, and 250 bytes | Beyond 4,096 spool files, 128 waiting members are rewritten as one. | Appending to an open spool file. Its parity and directory would be rewritten in place, under a file that is already accepted. |
| a lasting contact without acks | a bundle each second | The interval grows by a second for each 256 offered payloads. | |
| a base that is rolled back to 0.4.0 | 1.9 kB | 65,536 members travel alone at a time, and later files queue behind them. | |
| resends | 1.9 kB | 65,536 at a time | Resends as members. The format allows it, but kept copies and `FindResend` know only sources. |
| refused files of a watch | 400 bytes | Beyond 32,768 of a priority, a scan counts them by directory and day. A count that falls is reported as missed. | A row for each, at 41 us a row in each scan |

A merge keeps the IDs, and commits the new spool file before it removes the old ones. A start that finds both needs no new rule: the higher number wins, and those members travel alone.
A listing that began before a merge follows each old batch to its new rows.

## The split

Five more jobs left `store.Station`: `ingest` reads sources, `spool.Directory` names spool files, `spoolindex` is the index, `groupcommit` shares commits, and `retention` remembers the base's hook.
A tool that exports and qualifies names made the moves, so that they could be replayed on top of other changes.

## What stands in the way

- **`store.Station` still has about 285 methods in 7,000 lines.** Acceptance, deltas, kept copies and the inventory share one mutex and the `source` graph. Moving them would only export that mutex.
  The inventory needs an interface first: reserve, commit, find the layers, settle.
- **`index.log` remains** for the files that travel alone, because a rollback to 0.4.0 reads it.
- **A resend of a million files takes 16 round trips,** and the service keeps about 100 bytes for each requested ID until the request ends.
- **Failed and ignored files of a watch** stay tracked, and the counts of refused ones do not outlast a restart.
- **Files that were pending before an upgrade** stay single, as do all files while the base has never run a later release than 0.4.0, and compressible files above 256 KiB whose compression is deferred.
- **The first start after an upgrade** builds the history's table, at 10 us an entry here, of which SQLite takes 6. Inserting 32 rows at a time saved a tenth. A build in the background would have to answer lookups from the log meanwhile.
- [Speed](bursts.md) and [the size of bundles](bundle-size.md) have their own entries.
