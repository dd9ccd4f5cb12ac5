# A delta is only an optimization

Superseded by in part: [basis-budget](basis-budget.md).

This supersedes the station's part of [growing-files.md](growing-files.md): the plain copies, the refills, and references between paths.

Release 0.2.0 failed about twenty cases that 0.1.0, which sent every version whole, could not fail. They had three causes.

- The bytes that a delta refers to were outside the spool. They had no parity, counted twice (16 files fitted where 29 should), and
  no priority or expiry applied to them.
- A refill needed room beside the delta that waited for it. With full relays 0 of 101 files arrived, and a full station never stored one.
- The station guessed what the base had, and an uplink that moves deliveries made every guess wrong.

Unless a row has a measurement, the alternatives below were weighed by arithmetic and not built.

## Where a version's bytes are

| option | cost |
| --- | --- |
| a plain copy with its own parity | Every pending byte is still stored twice, and uncompressed. |
| each version whole, and a delta beside it that travels instead | This is the simplest, and the fallback is free. But 13 versions of a 2 MB database take 26 MB of quota, and hourly versions of a day file 12.5 times its size. |
| keep every increment after its ack | A live link makes 1,900 a day for each file, which is the memory fault again. |
| **keep the payloads before a pending version, and copy what is missing when it is accepted** | The store needs a reader for layers, and a collection of those that nothing needs. |

An increment is not accepted data, so nothing has to keep it after its ack. The next delta needs only block hashes. Those also
work for a finished file, which is why edited files needed no mechanism of their own.

## How an unusable delta ends

The replacement needs a new ID, because relays hold the signed header of the old one. Sending every delta under a part's ID would
have kept the version's ID free for the fallback. But the deltas that 0.2.0 has stored need the other way anyway, and the common
case would pay for the mapping.

An expiry is the only record that makes a released relay free pieces. It also has the version's mark. Without that, a station that is
restored from a backup would take its own expiry for an operator's, and drop the version. The mark also lets a full station free the
relays first and store the replacements one by one; sixteen patches of one file would otherwise need sixteen whole copies at once.

A timeout at the base was the first idea for a delta that fills the relay which its predecessor needs. It fires in every blackout, and
too late otherwise. The station can see the condition itself in the holdings and profiles, so no timeout is involved.

## How many increments

One increment in 50 minutes for 300 files is still 259,000 in 30 days. Merging increments would resend bytes and fragment the expiry
set. Instead, above 40,960 pending increments each new version travels whole and its increments are expired. The limit is just above
what 300 files make during an ack lag of 5 days with a relay every hour (36,000), because beyond it every byte travels twice.

An increment used to compare only the first 64 KiB and the last 4 KiB, so `growing/` could show a state that never existed. It now reads
the whole file. For 300 files of 25 MB that is 7.5 GB a round, so the rounds of a long contact are limited to 64 MiB of files a second,
and such a station's files are about 2 minutes old at the base instead of 45 s.

## Measured

Each figure is one run.

| | 0.2.0 | now |
| --- | --- | --- |
| payload per file byte, 13 appends with a header update (`TestEditedFileCostsItsChangedBlocks`) | 7.0 | at most 1.1 |
| the same for 13 versions of a database | 13.0 | at most 1.3 |
| link bytes per file byte for both, on real processes | 6.6 and 13 | 1.0 and 1.0 |
| increments of one file after 2 hours beside a parked relay | 90 | at most 12 |
| 100 changes of 8 bytes in 1 MB | 401 kB | 536 kB |
| station's disk writes per byte of miniSEED, and of random bytes (`BenchmarkGrowingFiles`) | 1.92, 2.33 | 1.36, 2.17 |
| link payload per compressed byte in that benchmark | 1.026, 1.001 | 1.027, 1.002 |
| time for each of 2,000 and of 24,000 inquiries that the base cannot answer (`BenchmarkReplaceInquiries`; the store alone, in memory) | | 1.6 ms, 2.0 ms |

`go test ./bench/scale -run '^$' -bench ParkedRelay -benchtime 1x -timeout 0` runs 300 day files of 49 kB, a parked relay and a moving
uplink through a blackout of 30 days on real processes. On a 32-core VM every byte arrived, and the base received 1.02 bytes for each.
The station peaked at 203 MiB and the relays at 96 MiB. The parked relay had 46,335 pieces after 7 days, and 53,311 after 30. In an
earlier run the base aborted in `pthread_create` under a limit of 8 GB of address space; the run that passed had `MALLOC_ARENA_MAX=2`.

Scattered changes cost more, because hashes of 4 KiB replaced a comparison of 512 bytes. A copy under another path costs its size again.

The station's code grew by about 1,000 lines, although the aim was less code. Refills, references and their timeouts went, but
rebuilding a version, and extending protection, priority and expiry to its layers, had not existed.

## What went wrong

- The first prefixes travelled. They were marked as local only when the store was opened, and the store's own test acked whatever
  was listed. The byte counts of the route tests found it.
- The disk space for a replacement was computed once a second, so a burst of small files could take it in between.
- Versions under 32 KiB always travelled whole, even after increments. Half-day files of 24 kB then cost twice their size, and their
  expiry left the increments behind.
- A review found that a small file which replaced another continued its chain, and so overwrote the base's only copy of acked bytes.
- Long trials found that a replacement which is lost with the station's store stayed pending at the base. The version was already
  expired, so the new store did not list it.
- Dropping every reference to a delivered file brought back an old fault: 20 clips whose times moved by an hour travelled again. That
  one case still refers to the delivered file, and counts as exposed.
- A lost delta that was sent again took the loss tolerance of the second `send`. The simulation found it.

## What remains

- If the station or a relay is short of room, a version is expired as soon as its replacement is stored. If the base had only
  evicted it, it goes from `protected` back to exposed until the replacement has left.
- A delta can be `protected` until it reaches a base that has lost its basis. The station then counts it as exposed.
- The parts of a lost store that nothing else ends are still expired 30 days after the restore.
