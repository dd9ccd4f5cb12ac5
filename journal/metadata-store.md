# Metadata: record log, Pebble or bbolt

**Problem.** The relay's index must survive power loss, accept an ack on a full disk, load 640,000 pieces within
2 s and fit, with everything else, in 256 MiB.

`experiments/index` in commit 7afb3cf runs one workload on all three: 16-byte keys, 32-byte values, synced batches
of 128 insertions and, once full, 128 random deletions, until twice the entry count has passed. A new process then
reads every entry, with a warm page cache. Pebble v2.1.7 has default options; bbolt v1.5.0 has the map freelist.
The 32-core VM was heavily loaded, so the table gives CPU time. Ranges cover three runs.

| 640,000 entries | record log and map | Pebble | bbolt |
| --- | --- | --- | --- |
| fill, CPU s | 6.5 to 9.1 | 13.1 to 15.8 | 47 to 57 |
| fill, MB written | 174 | 451 to 569 | 7,923 |
| fill, peak RSS MiB | 192 to 195 | 65 to 71 | 135 to 137 |
| open, CPU s | 0.78 to 0.96 | 0.57 to 0.65 | 0.05 |
| open, peak RSS MiB | 103 to 117 | 36 | 106, mostly mapped file |
| on disk, MiB | 54 | 17 | 93 |

| 6.4 million entries, one run | record log and map | Pebble |
| --- | --- | --- |
| fill, CPU s / MB written / RSS MiB | 94 / 1,741 / 2,203 | 139 / 4,750 / 411 |
| open, CPU s / RSS MiB | 12.7 / 903 | 4.9 / 38 |

bbolt rewrites a page for each random deletion, 45 times the log's writes, and was not run at the larger size.

**Pebble wins on memory and start time.** The log was chosen before this measurement, and is kept for other reasons:
- It meets both targets at 640,000 pieces even with one piece per file: 1.2 to 1.5 s and 128 MiB in the real store.
  An entry is per file, so 16 pieces a file take 0.25 s and 43 MiB.
- After ENOSPC or a failed fsync the log keeps its records queued and continues, and deleting needs no compaction.
  A relay with a full disk is a normal state.
- It has no background I/O, so the fault harness can fail every one of its operations in turn.

A relay that holds pieces of more than about a million files exceeds 256 MiB. That would be the reason to move
this index to Pebble.

The map holds each entry as its encoded log record instead of a struct, so loading and compacting are copies.

## Damage or a torn write?
Sectors of an unsynced batch reach the disk in any order, so valid records after invalid bytes prove nothing. Treating
them as damage would force a rebuild after an ordinary power cut; truncating would silently drop confirmed records
after bit rot. A 12-byte marker after each fsync tells the two apart, and needs no second fsync.
