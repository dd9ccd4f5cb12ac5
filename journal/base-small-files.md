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

## One barrier for a batch

| Option | Finding |
| --- | --- |
| Make the bundle's payload the durable copy, and redo its members after a crash | Not built. Between the power cut and the next start, the output tree would have empty files, and an uplink may take them. |
| `O_TMPFILE` and `linkat`, which need no rename | Not built. Recovery takes the absence of the staged name as proof of a delivery, and a link leaves no such proof. |
| Wait for each file's data with `sync_file_range`, then one fsync | It relies on ext4's journal, which the cluster's disks lack. In the probe, starting each writeback cost as much as `syncfs`. |
| `syncfs` unless `/proc/meminfo` shows many dirty pages | Not built. A base that is behind has gigabytes of staged bundles, which cost one write. It would refuse the barrier and stay behind. |
| **`syncfs` for tiny files, with a timeout** | Chosen. |

What the kernel does, from `fs/sync.c`, `fs/ext4/fsync.c` and the patches that changed them:

- `syncfs` reports failed writes only since Linux 5.8, for the whole file system. It leaves each file's own error, so `sync_file_range` with `WAIT_BEFORE` collects that for 0.8 us. Any shared error fails the whole batch.
- It writes the block device's buffers after the file system's flush. Without a journal those have the inodes, so one fsync follows.
- FUSE servers do not get the call, and overlayfs has lost its errors. I did not establish what NFS and ZFS guarantee. So there is a list: ext4, XFS, btrfs and tmpfs. Only ext4 has been through a power cut.
- It writes all unrelated dirty data, of which this VM had 2 GB. After a second the files therefore get their fsyncs, and barriers pause for four times that call's duration.
- It also writes the staged payloads, which [lost on a hard disk](bursts.md#a-hard-disk) with files of 20 kB. Hence the limit of 16 KiB, or 32 KiB on a disk whose fsyncs are quick.

In `vfs.Memory` a barrier syncs only its own files, one at a time and no earlier than at `Finish`. `fixed/base_power_cut_among_tiny_files` shuts a real ext4 down. It passes without the `syncfs`, because the eviction
starts the writeback too, and finds thousands of wrong files without both.

## What each change gave

| Change | Files a second | CPU, us a file |
| --- | --- | --- |
| none | 14,600 | 367 |
| the barrier | 19,600 | 207 |
| 8 subdirectories for members, 2 renamers instead of 4, concurrent lookups | 24,500 | 138 |

Later runs on that VM varied more than the changes. On the disk of an idle VM (ext4 without a journal, 8 cores), three alternating trials gave 11,079 to 11,156 files a second at 360 to 380 us before, and 20,465 to 20,980 at
170 to 175 us with de713391. One trial of 3de78222 took 101,000 such files beside 2.1 GB of large ones in 5.3 s, which is 19,200 files a second and 400 MB/s.

The store alone misled me. Profiles of whole daemons on separate machines showed four more limits:

- **The emulator hid two optimizations.** Its nodes run on `vfs.Inject`, which passed on neither prefetches nor shared parent descriptors, and would have hidden the barrier too.
- **The deliverer paused for 43% of the time,** while all 512 bundle workers waited for it. The pause is meant for a hard disk, so its limit now follows the shortest batch or fsync. There are up to 4,096 workers.
- **It waited for the node's mutex for a seventh of its time** in the count load, with four calls for each file and three for each station. A batch now asks once, unless there has been a takeover.
- **It was then busy all the time,** and renamed for 39% of it. Parts of 2,048 files now pass the intents, the renames and the history as a pipeline. A base group does not, because it forgets all intents at once.

| A million files from 500 stations in a minute, beside up to 400 MB/s; one run each | Seconds |
| --- | --- |
| 8a06dfbd | unfinished: 81% after 210 |
| all but the pipeline (54990644) | 153 |
| with it (27e32709) | 142 |

I first ended every pause at 1,024 files. On the emulated hard disk, 20,000 files of 20 kB then took 615 seeks and 23.1 s of the disk's time, against 437 and 20.8 s. With the old 8,192 and no pipeline there, they take
302 seeks and 17.4 s against 429 and 20.0 s. Batches of 128 MiB (18.4 s) and a single subdirectory (18.6 s) were no better. Those are the emulation's counters on a VM with a load average above 190, whose wall times say nothing.

Whole daemons on an idle VM, one trial each: 240 relays unloaded 240,000 files of 20 kB at 8 cores in 24.1 s with an fsync for each (3de78222), and in 15.9 s with barriers (9f66698e). The base's CPU time fell from 127 to 89 s.
On the emulated hard disk, 40,000 such files took 36.1 s from a relay to their ack, which is 1,108 a second, with the disk busy for 93% of it.

## What stands in the way

- **Manifests.** The last run delivered 7,500 files a second with 3.8 cores for the daemon and about two for the tunnel and the emulator. The profile suggests 90,000 manifests of 11 files, each at 1 ms: opening, verification,
  the hints and catalogue records that follow it, a staged file, and 25 turns at the store's mutex. The first 64 pending files of a station travel alone, so a quicker base gets more of them. A station should bundle by its
  rate, and close bundles less often while its acks lag. That needs the simulator's check of latency.
- **Renames** took 60 us each there, which allows 16,000 a second, against 11 to 15 here. The emulator's collector reads and empties the same directories. I did not separate its share.
- **Creations** took about 40 us there. Without a journal, ext4 skips each recently freed inode of a group, and the collector frees them constantly. That is my reading, not a measurement.
- **On tmpfs** the base needs about 75 us of CPU a file, of which 35 are a dozen system calls. Twice the speed of `rsync` on 4 cores leaves it about 40.
- **The version table has one connection,** so a plan waits for each update: 2 to 6% of the deliverer's time.

## The history

`files NAME` read the whole log. Each segment of 8,192 entries now has a Bloom filter of its names, stored so that one lookup reads 512 bytes of each. With 14 million entries a name takes 0.06 to 0.19 s, and the same
name as a glob, which still reads everything, 2.3 s from memory. The filters cost 2 bytes and 0.4 us an entry. No page took over 0.6 s with that history (`deskload -delivered 14000000 -pending 3000000`, one run on a busy VM).

Two costs of the first start after an upgrade remain. The table takes 9 to 13 s for a million entries on a busy VM, two thirds of it in SQLite. Commit 42d71fd7 read the next entries meanwhile, which gave
10.6 s twice against 12.2 and 13.1, with 217 MB of RSS instead of 141. It was reverted. The first start with 14 million entries also peaked at 1,115 MiB, and its second at 345.
The cause is the event feed, which collects all earlier deliveries for one observation. It no longer keeps their IDs, which lowered the peak with 4 million entries from 351 to 231 MiB (one run each). Their offsets remain.
