# A daemon's memory, and its first contact with a full backlog

All figures are from `bench/scale`, on a 32-core VM with a load average above 100, one run unless stated.

## Garbage beside a large index

A relay may use 256 MiB with 640,000 pieces. Its cost is per file, about 350 bytes: 100 in the scheduler, 130 in the store's
index and 80 in its own holdings. With 16 pieces of each file it peaked at 79 MiB. With 2 pieces of each of 320,000 files the
live heap is 110 MB, and Go lets garbage double that.

| peak RSS MiB | relay receiving | relay sending | station |
| --- | --- | --- | --- |
| default collector | 254 | **264** | 601 |
| garbage limited to the larger of 64 MiB and 40% of the live heap (chosen) | 206 | 207 | 461 |

I did not isolate the CPU cost; the host's load changed more than that between runs. Collection was 12 to 28% of the CPU
time in the first seconds after a start. Rejected without building: a fixed `GOGC`, which would also burden the data path
of a small heap, and `GOMEMLIMIT`, which collects continuously once a backlog outgrows it.

## A station's pending files

A pending file took 840 bytes of live heap: 310 for its manifest, 260 for its key, hash and paths, 110 in two maps and 100 in the
scheduler. The hash checkpoints of a large file would add 480 to the manifest.

A manifest is needed only for an offer, so it now follows its payload in the spool and is in neither memory nor the index. That costs
two small reads per offer, which on a hard disk are seeks; I have not measured that. A backlog of under 32,768 files keeps the manifests that it
accepted in this run. A lost copy's manifest is lost with it, and is sealed again when the file is restored. Files also share their origin string.

Start after SIGKILL on an idle 32-core VM with ext4, three alternating runs:

| | 300,000 files, s | 3,000,000 files, s | ratio of medians | RSS after the start, MiB | index, MiB |
| --- | --- | --- | --- | --- | --- |
| before (b889b15) | 0.85, 0.90, 0.93 | 9.5, 9.7, 12.3 | 10.8 | 352; 2,913 | 115; 1,147 |
| manifests on disk | 0.68, 0.73, 0.75 | 8.1, 8.9, 9.4 | 12.2 | 219; 2,065 | 52; 510 |

So most of the reported 15 times (1.3 and 20 s) was a busy host, and removing linear work made the ratio worse. Profiles of both sizes showed the rest: a
cache miss per file in each of the two maps, and a channel that the node allocated for every file. IDs now use the history's chunked table, paths are indexed on
another core, and the channel exists only while someone waits. Together, on 2 cores with a generated index, two runs:

| | 300,000 files, s | 3,000,000 files, s | RSS, MiB |
| --- | --- | --- | --- |
| manifests on disk | 1.18, 1.19 | 16.1, 18.3 | 225; 1,930 to 2,030 |
| and those three changes | 0.68, 0.71 | 6.4, 7.7 | 181; 1,560 to 1,620 |

## Memory after work

An idle Go process keeps its garbage until the collection that is forced every 2 minutes. The daemon now drops its retained
buffers and calls `FreeOSMemory` after 5 s with almost no allocation. After the 400 GB day, RSS fell from peaks of 205, 95 and
171 MiB to 46, 56 and 36 MiB, against 18 MiB at the start.

The probable remainder is two `sync.Pool`s of frame and section buffers. They held 12 to 14 MB in a heap profile, and a pool
survives one collection.

RSS also rises again while a daemon stays idle. A base went from 86 to 24 MiB at the release, with a live heap of 3 MB, and
then to 28, 42 and 46 MiB in the next 25 s without another collection. The probable cause is `khugepaged`: the data path's
`MADV_HUGEPAGE` stays on a heap range after its buffer is freed, so the kernel refills any 2 MiB page in which one small page is
in use.

Both remedies are now applied. RSS in MiB of station, relay and base after 1 GB of mixed files, on 2 cores, one run each; all
started at 18 or 19:

| release | 15 s after the last ack | 45 s after |
| --- | --- | --- |
| one collection | 39, 40, 25 | 39, 51, 30 |
| two collections | 27, 23, 22 | 27, 41, 22 |
| two collections, and the advice withdrawn | 23, 26, 26 | 23, 26, 26 |

## The first block after a crash

With 300,000 queued files the first block left after 1.59 and 1.73 s. I suspected the new scheduler, but its plan did not
reach 0.1 s in the profile. Hints are saved once a minute, so a station that is killed after a burst seals the catalogue
of those files again, 1.1 s of compression, encryption and signing, and the contact waited for all of it. It now waits 100 ms, and the rest follows
during the contact: 0.26, 0.27 and 0.40 s. With 3,000,000 files the delay is 2.05 s before and 1.94 s after, so something else dominates
there; I did not profile it. The start took 14 s in the first of those runs and 20 s in the second, under more load.

A relay with 3,200,000 files was not measured: I stopped that run when the shared VM ran short of memory.
