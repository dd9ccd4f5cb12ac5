# Compressing after acceptance

This supersedes the meter in [jpeg-recoding.md](jpeg-recoding.md).

## Problem

A file was compressed before it was accepted. On one core a waiting relay got 31% of its link, and the mix took 101 s over two hops at
400 Mbit/s against 38 for `rsync -z` ([measurements](contact-time.md)). After two minutes a burst stopped recoding, and never made up for it.

## When to compress

| option | verdict |
| --- | --- |
| Decide for each chunk by the link's backlog | A trial reached 82% of the link, and kept a ratio under 1.2 for good. |
| Always store, and always improve later | Not built. A trickle would write each file twice, and a parked relay would take every file uncompressed. |
| Compress within a small budget, store the rest, and improve it until it is offered | Chosen (d75c889e). |

The last needs no knowledge of a fast link: that takes the files before they are improved. A slow leg does need it, because the offer window takes
32 MiB at once. The budget counts nominal time, so that a loaded machine decides like an idle one.

**A wrong guess.** I took storing to be always the faster way to accept. On a hard disk it is not: 54 MB/s against 55 with compression,
and the improvement then uses the disk twice more. The station now measures its disk, and compresses at once if the coders outrun it (bea949f7).

The base's decoding rate became an input with [the light model](light-jpeg-model.md).

## The ID of the better payload

Keeping the ID would be simplest. But a backup from before the improvement cannot know that the better payload was offered, and would offer
other bytes under the same ID. A disk image cannot even tell that it is a backup. I found no record that makes this safe without a
second ID for some case, so every improvement is a replacement, which released bases already deliver under the version's ID.

The random simulation has small files and never defers. I ran 1,650 seeds on builds that deferred every file and delayed each improvement.

- **It lost protection.** I had expired the old payload if an earlier run had accepted it. After a restore, relays could hold that payload,
  and dropped it before the new one had left. Now it is never expired, is improved only if the station knows it to be unoffered, and cannot
  be offered during the commit (ecbd9c0d).
- **A loaded relay reported an empty backlog,** since it counted no parts. A benchmark showed it, by "acking" everything in 0.8 s.
  Improvements have their own range of IDs now, which relays count and list.

The last 450 of those seeds, with 1,229 improvements, passed. To repeat it, set `minDeferredBytes` to 500 and refuse the fast methods in
`compressWithinBudget`. It should become a feature of the simulation.

## Results

An idle VM, medians of three, against 0.4.0. Each row is the effect of one change, except that the first three share the deferral.

| | 0.4.0 | now |
| --- | --- | --- |
| the mix over two hops at 400 Mbit/s | 101 s | 35.9 (34.8 to 36.6) |
| the same, unlimited | 86 s | 5.2 |
| link use in a burst on one core | 39% | 98% |
| one coder for each core: cores used for JPEGs at the base, of 8 | 3.9 | 7.8 |
| spare Go processors, with the deferral: a backlog's rate during an acceptance on one core | 30% | 65% |
| one chunk on the caller's goroutine: 1 kB of noise, on a busy VM | 36 µs | 17 |
| no trials of binary methods for a short text: 1 kB | 175 µs | 18 |

An idle station reaches 1.441, as 0.4.0 did when it had the time. Background coders run at niceness 10. I did not try 19, because a
collection waits for every thread.

**The first row misses 35 s.** The link and the improvements both start at the oldest file, and an offer discards an unfinished improvement.
In one trace on a busy VM, the link took 131 of the 550 MB that the fast methods would have tried, and only one JPEG file was attempted. The
scheduler should send first what cannot be improved.

**The contact now does that.** Up to 16 planned first copies let others pass for 5 s while the fast methods work towards them, and the link never waits for one. A trace before the change had the link take
about 75 MB of seismic data as it was, and 2 s of cancelled improvements. The mix now shrinks 1.28 times instead of 1.21, and takes 34.0 s on an idle VM against the earlier 36.5. Those two are from different VMs, seeds and
commits, so the change was not measured by itself. The 8 to 12 s on unlimited links were no regression: an idle VM has 5.1 s, and the busy one lacked the cores.

## The JPEG codec did not get faster

It codes 24 million symbols for 11.1 MB, at 38 ns each. The profile is flat: the range coder has 28%, Huffman codes 23% and the model the rest.
Times are the best of several runs on a busy VM, in CPU s per GB, without the round trip.

| variant | ratio | encode, decode |
| --- | --- | --- |
| as released | 1.300 | 84, 99 |
| without two of the seven features of the interior | 1.298 | 81, 97 |
| without the features from the same block | 1.297 | 82, 97 |
| without learning | 1.282 | 81, 97 |
| without the prediction of edges | 1.268 | 80, 96 |

So no part of the model is worth removing. In a second series the release took 87 and 104. Writing blocks from registers took 88 and 103,
and a range coder for each direction with queued symbols took 83 and 98 (dcef4228, undone). `GOAMD64=v3` and profile-guided
optimization changed nothing beyond that. By counting instructions, a static two-pass coder might be twice as fast at a ratio near 1.27. I did
not build it, because it loses the ratio and needs a new method with its own rollback. What is left is vector code for a whole block, on both amd64 and arm64.

The check of the round trip is half of a station's time. It stays, because the old payload is freed afterwards.

## What remains

- A member of a bundle cannot be improved, so a deferred file travels alone, up to 32,768 of them. The backlog needs a way to replace an unbundled member.
- `revoke --keep-known-files` at a relay cannot name the versions inside an improvement or a bundle. Run it at the base.
