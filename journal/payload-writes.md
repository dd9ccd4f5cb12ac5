# Payload I/O: page cache or direct I/O

**Problem.** Early measurements put a cached write with fsync at 1.4 to 5.1 CPU s/GB and `O_DIRECT` at 0.2.

`BenchmarkTransfer` in `internal/relay` receives 1 GiB with BLAKE3, CRC and a background commit every 32 MiB, then
reads it back. All runs are on 32-core AMD EPYC VMs with ext4.

## Round 1: six ways to write (commit 7afb3cf)
256 KiB pieces; every read goes through the page cache. Median (range) of three runs.

| write | MB/s, 1 contact | CPU s/GB | MB/s, 8 contacts | CPU s/GB | read CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| page cache | 1175 (**326** to 1270) | 0.92 (to **3.32**) | 1768 | 1.54 | 0.22 |
| with `sync_file_range` | 1129 (1062 to 1179) | 0.93 | 1886 | 1.53 | 0.22 |
| the same, in the background | 1297 (1271 to 1363) | 1.08 | 1930 | 1.63 | 0.21 |
| `RWF_DONTCACHE` | 1131 (1087 to 1199) | 0.90 | 1412 | 1.44 | 0.39 |
| `O_DIRECT` | 795 (745 to 819) | 0.85 | 880 | 1.09 | 0.37 |
| the same, in the background | 1075 (999 to 1088) | 0.80 | 847 | 1.14 | 0.39 |

Writing in the background gains 35% for direct I/O by itself. The page cache looked best, and commit 1b63ea8 chose it.

**Wrong guess:** that the 326 MB/s was an outlier. It was the first run on a new VM. On another new VM, cached writes
gave 476, 243 and 488 MB/s at 2.2 to 4.3 CPU s/GB; twenty busy minutes later the same binary gave 989 to 1058 MB/s.
The likely cause is that the hypervisor faults in guest memory on first use, which would also explain the early
measurements. On that VM, 1 GiB with one final fsync (`BenchmarkBulkWriter`), four alternating runs, in MB/s:

| page cache | with `sync_file_range` | `O_DIRECT` |
| --- | --- | --- |
| 256, 802, 1981, 817 | 2480, 2480, 786, 2599 | 2517, 2667, 2360, 1603 |

## Round 2: direct writes and reads (1b63ea8 against eb05a84)
Medians of three alternating runs, as MB/s / CPU s/GB. The cached reads come from memory.

| piece, contacts | cached write | direct write | cached read | read after direct write |
| --- | --- | --- | --- | --- |
| 16 KiB, 1 | 535 / 2.17 | 574 / 1.99 | 896 / 1.22 | 669 / 1.60 |
| 16 KiB, 8 | 717 / 5.39 | 527 / 2.32 | 849 / 1.29 | 664 / 1.61 |
| 256 KiB, 1 | 896 / 1.18 | 1067 / 0.85 | 3948 / 0.27 | 746 / 0.84 |
| 256 KiB, 8 | 1775 / 1.94 | 1032 / 1.21 | 4912 / 0.21 | 831 / 0.73 |
| 4 MiB, 1 | 1095 / 0.95 | 902 / 0.86 | 5877 / 0.18 | 1921 / 0.23 |
| 4 MiB, 8 | 2036 / 1.39 | 1215 / 0.81 | 5856 / 0.18 | 2195 / 0.20 |

One direct read per 256 KiB piece was a loss. Extents under 1 MiB now use the kernel's read-ahead: 2083 to 2576 MB/s
at 0.40 to 0.50 CPU s/GB.

## Choice
Direct I/O for large transfers; the page cache with early writeback for the rest, and where the file system refuses
`O_DIRECT`. It is a close call. Direct writes use less CPU in every row and never fell below 740 MB/s for pieces of
256 KiB or more, where cached writes fell to 243. In the field a piece is read hours after it was written, so not
from memory. The costs: with warm memory, one contact wrote up to 27% slower and eight about 40% slower, and a
benchmark that reads at once loses its cache hits. Both designs are several times faster than a 1 Gbit/s link.

Not tried: preallocating packs, which should let ext4 run direct writes to one file concurrently; an ARM board.
[pipeline-speed.md](pipeline-speed.md) has the whole pipeline both ways, and the later change to huge pages and reads of
adjacent extents.
