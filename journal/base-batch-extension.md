# Keeping the renames busy in a burst

## Problem

A million files of 2 kB within a minute [took 70 s](full-size-runs.md#limit-with-a-group), with half of the base's cores idle. The profiles of the run with the ramp (19a75f7f, 40 s at the peak) show why:

| Finding | Single base | Leader of three |
| --- | --- | --- |
| bundles that wait for their members, on average; groups of members that wait for the disk | 956; 87 | |
| time in which a part was being renamed | 21.5 s | 19.4 s |
| deliverer: planning, with its waits | 6.3 s | 2.9 s |
| deliverer: waiting for the store's mutex | 5.6 s | 1.4 s |
| `ListPrefixes`, which holds that mutex | 6.5 s | 8.2 s |

So the files waited for the deliverer, and the one step that the kernel serializes ran for half of the time. A batch had a pipeline, but each began with a plan and the first intents, and ended with the last fsyncs.

## Changes

- **`ListPrefixes` visits only the files that take blocks.** Each capacity message of each contact had visited up to 40,000 members.
- **A bundle wakes when a member is removed or deferred,** and not at each of its four states.
- **A running batch is extended.** Whenever 2,048 more files are verified, those whose paths are unrelated to the history and to the batch are planned beside it. Such a plan cannot depend on how far
  the batch has got. All other files wait for the next batch, and so do the hook's pins and the flush of the ledger, so a batch stops growing at 49,152 files or at an urgent one.

## Result

300,000 files of 2 kB within 10 s, from 100 stations of log-normal rates through 8 gateways. The base and its harness had 8 cores of an idle 32-core VM and its ext4, which has no journal. The trials alternated.

```sh
bench/scale/make_load.py limit load --stations 100 --gateways 8 --peak-rate 0 --burst-files 300000 --burst-seconds 10 --seconds 2 --drain-seconds 26 --seed 41
BASE_DIRECTORY=DISK bench/scale/run_shares.sh ./courier load /dev/shm/run 8,8,8,8 1
```

| | c863d389 | c8c6d8c6 |
| --- | --- | --- |
| seconds from the first offer to the last delivery | 20.8, 17.1, 16.5 | 14.6, 15.3, 16.3 |
| files a second, median | 17,500 | 19,600 |
| offer to delivery, typical in s | 8.3, 4.8, 4.5 | 3.5, 3.7, 4.0 |
| base: computing, its harness, disk | 52%, 11%, 30% | 55%, 11%, 25% |

The host delayed the first old trial by 58 CPU seconds, and the others by up to 7. I did not measure the three changes alone. The profiles had suggested up to 1.85 times, and this load gave 1.1. The same comparison with 500 stations ran into my timeout on an overloaded host.

On separate machines (38a222f7, one run each), the million files took 65.5 s instead of 70 at a single base, with a typical delay of 4.4 s instead of 9. **A group of three took 86.7 s instead of 80.** Those were other
machines. [Alternating trials on one VM](base-group-throughput.md#no-regression-from-the-batch-extension) show no regression with one station.

## What stands in the way

- **Renames.** In 40 s of that run the single base renamed for 25 s, with 27 s of CPU on two threads. The kernel takes one at a time.
- **A group's commits.** The leader applied renames for only 19 s of 40. Its committer waited 20 s for one of its four slots, and the history's fsync waited 17 s in the same queue as the renames. More slots,
  or a queue of its own for the history, are untried.
- **Each station's first 64 pending files travel alone,** at about 1 ms of CPU each. That is 32,000 manifests at the start of a burst from 500 stations, and I infer that it is most of its typical delay of 9 s. A
  quicker base gets more of them, because its acks empty the stations. Bundling by rate would end that, but changes what every small `send` does.
- **ext4 without a journal skips recently freed inodes one by one.** With a consumer that deletes each file, `perf` showed 24% of the base's CPU time in `recently_deleted`, on a busy VM. Creating with `O_TMPFILE`
  would move that out of the directory's lock, but not save it, and was not built.
- **The garbage collector takes 9 to 13% of the CPU time,** because garbage is held to 20 to 40% of the heap.
- **A group's leader** needed 8.7 CPU seconds for 42,000 files of 1 kB where a single base needed 5.4, without any follower. It reads each file again, renames it in a second stage, and collects three times as long.
- **The shared disk is not what holds three members back on one machine.** With each on its own ext4 in memory they reached 44 and 54% of a single base for 1 kB, 61 and 68% for 100 kB, and 56 and 99% for 15 MB.
  A group of one reached 47, 75 and 82% for 1 kB. Those runs were on a busy VM and last 1 to 7 s, so they show little more than that.
