# Small files at the base

## Problem

A burst of a million 2 kB files [took 230 s instead of 60](full-size-runs.md), with half of the base's machine waiting.

`BenchmarkStations` gives the store 202,000 such files in the bundles of 500 stations. The figures are single runs with `GOMAXPROCS=8` on a 32-core VM with a load average of 25 to 75,
on ext4 with a journal on a loop device in memory, unless they say otherwise.

## Where the time went

At 8a06dfbd it took 13.9 s, which is 14,600 files a second, and 367 us of CPU a file. Two goroutines were busy nearly all the time. An execution trace gives their time for each file:

| goroutine | step | us |
| --- | --- | --- |
| the disk's batch | `fallocate`, start of the writeback | 7, 12 |
| | waiting for 1,024 threads in `fsync` | 26 |
| | eviction, prefetch | 4, 8 |
| deliverer | plan, including the wait for the version table | 11 |
| | renames | 29 |
| | fsyncs of directories and logs | 4 |
| | intents, history, states | 11 |
| | pause | 6 |

A program that only makes the system calls, one phase at a time for 4,096 files, gives the limit. Each cell has the wall time and the CPU time for a file in us, without the kernel's own threads.

| phase | an fsync each | one `syncfs` | that, and 4 staging directories |
| --- | --- | --- | --- |
| create, on 4 threads | 19, 26 | 17, 26 | 15, 16 |
| write, set the time | 5, 10 | 5, 10 | 4, 11 |
| make durable | 34, 52 | 14, 0.4 | 14, 0.4 |
| evict, read back, close | 12, 15 | 12, 16 | 10, 16 |
| rename, on 1 thread | 11, 11 | 11, 12 | 10, 10 |
| sync the 500 destinations | 2, 2 | 3, 1 | 3, 1 |
| sum | 83, 115 | 62, 66 | 57, 53 |

The phases can overlap, so the slowest bounds the rate at about 70,000 files a second. Four threads rename no faster than one and take 25 us of CPU, because a rename between directories holds one lock of
the whole file system. It also holds the staging directory, which every creation needs. That is why the base's renames took 29 us, and 70 us of CPU.
