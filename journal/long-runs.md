# Reading pieces from a hard disk

## Problem

From the emulated hard disk a station sent data at 41 MB/s and parity at 16.5, and every contact had buffers of its own: 790 MiB with 60
([measurements](contact-time.md)). Parity is the usual case, because the second relay gets it. Data piece i is the i-th range of the
payload, so a stripe is 16 blocks that lie far apart, and each took a seek.

## Options for parity

| option | verdict |
| --- | --- |
| Send the pieces of a request stripe by stripe | Not built. It needs no cache, but changes the protocol, and a cut leaves 16 prefixes. |
| Read the payload sequentially and add each run into 16 accumulators | Not built. By arithmetic each byte costs 32 accesses to memory, about 125 MB/s on a Pi 4. |
| Read a window of 4 MiB from each piece | Chosen up to 18 stripes, where the whole payload is one sequential read. Beyond that a window ends inside a spool segment, and its checksums cost a second seek: 66 MB/s by arithmetic. |
| One buffered reader for each piece, which reads to the end of a segment | Chosen for longer passes: 76 MB/s by arithmetic, in the same 64 MiB. |
| Delete the parity cache | No. The first piece of a large payload needs all of it read, so the others must wait somewhere. |

The cache now has one file for each piece. The page cache joins its blocks into long writes, and a sent piece is deleted at once.
Only payloads above 72 MiB are computed ahead, since a smaller one costs one sequential read anyway.

## What each change gains

The mix, one run each on a busy VM, in the order in which I made them.

| | data, MB/s | parity | station's seeks per GB | relay's flushes per GB |
| --- | --- | --- | --- | --- |
| 0.4.0 | 41 | 16.5 | 1,200 and 4,435 | 341 |
| whole segments, one reader for each request, reads in turns; commits 10 times their duration apart | 54 | 52 | 539 and 478 | 133 |
| preallocated spool files; a turn lasts up to 32 MiB; commits 20 times apart, also at a tick | 65 | 52 | 376 | 63 |
| an offer window of 96 instead of 32 MiB (not kept) | | 56 against 51 | 357 | |
| a pass frees its memory stripe by stripe (not kept) | | 51 against 51 | | |

I expected the first step to reach 70. A trace of the device's requests showed why it did not: six acceptances had interleaved their spool
files in extents of 4 MB. I did not separate the three changes of the next step.

Data has since fallen to 60 MB/s and 435 seeks, on two seeds. A larger span budget does not restore it (439 seeks). Compression and the
link's flow control both changed in between, and I did not find which is the cause.

Parity that an idle station had computed ahead left at 56 MB/s, with both disks 75% busy (four files, one run). A link of 400 Mbit/s got 44 MB/s of
uncached parity.

The larger window gains only where the link outruns the disk. It would also take files from the background compression sooner, so I left it.

## Memory

All contacts share 32 MiB of spans, 84 MiB for passes and 16 MiB of finished parity. A request waits only for its own spans, and a pass
runs on a goroutine of its own, so a stalled link holds nothing that another needs.

| peak RSS with 60 contacts | MiB |
| --- | --- |
| 0.4.0 | 798 |
| shared budgets of 48, 84 and 24 MiB | 346 |
| the present budgets, and the collector's target set after each collection | 246 |
| b64bdf57 on an idle VM, which also has later changes to the scheduler | 198 |

The live heap in the second row was 163 MiB. The rest was garbage, because the target was set only every 5 s.

## Short contacts

A run on 62 machines collapsed with six overlapping contacts of 4 s and files of up to 3.7 GB. `measure.py windows` reproduces it.

| | MB/s |
| --- | --- |
| 0.4.0 | 11.8 |
| the design above | 15.6 |
| a cut contact stops reading at once | 9.9 |
| its pass goes on while others wait, and computes only their current pieces | 25.7 |
| passes of 18 stripes while others wait; a cut transfer's digest chain is kept | 22.2 |
| b64bdf57 on an idle VM, which also has later changes to the scheduler | 36 to 44 |

**The obvious fix made it worse.** The oldest contact has the next pass, and is the next to be cut. Each pass loaded its 64 MiB and was
cancelled. It had also been computing 112 rows for contacts that never got beyond their first piece. The fifth row is within the noise of
the fourth; I kept it because the trace showed contacts that lingered for 12 s and resumes that read 50 MB again.

The trace also showed the larger cause. The first relay was offered all 16 data indexes and took 1.7, and every later one was offered
parity, of which an uncached block costs 16 reads. No reader can repair that choice.

## Fast links

The receiving goroutine also hashed and copied each block. A second one now does that: 7.8 to 8.7 Gbit/s on an idle VM, together with the
changes above. Each piece still ends with a wait for that goroutine and a signature check. Hashing the blocks of a piece on several cores
is the next thing to try.

## What remains

- **Seeks for each file:** its inode, its manifest and that page's checksums, the last segment's checksums, and the returns from those. With
  files of 1.5 MB the station stays at 29 MB/s, as before. A bundle should read a batch in one run.
- **Parity of a large payload that is not cached** is written and read again once it outgrows the page cache. By arithmetic that allows
  25 MB/s. The VM's page cache hides this, and I did not measure it with little memory.
- **The relay's reader** still has windows of 2 MiB and no turns. It was never the limit with one contact.

## The seeks that were left

A trace of the device's requests and of the fsyncs, on the mix. Each row adds one change, in one run on a busy VM.

| change | data, MB/s | parity | station's seeks, flushes per GB |
| --- | --- | --- | --- |
| none | 58 | 54 | 476, 60 |
| the digest chains are saved every 30 s instead of every second | 62.5 | | 390, 15 |
| a manifest of the present key is sealed again instead of read | 66 | 60 | 199, 13 |
| the offer window is three times as large before parity | | 63 | 184, 23 |

A parity offer takes no file from the background compression, which was the objection to a larger window. Both disks are now 81% busy with parity, because a pass still ends before its second piece can leave.
Files of 1.5 MB leave at 40 instead of 29 MB/s.

A relay read each manifest at the offer and came back for the pieces, and neighbouring direct reads shared a page. Up to 2 MiB, it now prefetches both at the offer. Files of 1.5 MB leave it at 74 instead of 36 MB/s, with 0.2 instead of 1.8 seeks each.

**Hashing on several cores** at the relay changed one contact by less than the noise of 7.5 to 10.5 Gbit/s. An execution trace of 2 GB in 1.9 s shows the obstacle. The sender's one goroutine is in `write` for 1.12 s, which on loopback
includes the receiver's TCP, and waits 0.23 s for the socket. 12 Gbit/s allows 1.33 s. The station's one reader takes 1.0 s, and on tmpfs the relay's one writer 1.3. So three serial stages are each within 25% of the target, and their
jitter adds up. One `writev` for a block and its frame, and a second write in flight at the relay, are untried.

## The limits of one contact

**The VM's disk cannot carry 12 Gbit/s.** Direct I/O of 4 MiB reads 25 Gbit/s and writes 22, but does both together at 11.2 to 11.9, with one to four requests in flight each. The station and the relay of the benchmark share that disk, so it also runs on tmpfs.

| CPU s for a GB, from one profile on that disk | station | relay |
| --- | --- | --- |
| system calls: the socket, and direct I/O | 0.48 | 0.33 |
| AES-GCM | 0.39 | |
| BLAKE3 | 0.36 | 0.31 |
| CRC-32C: spool pages and nonces; sections | 0.27 | 0.09 |
| copies | | 0.22, of which one of two is now gone |

The relay's reading goroutine copied each block for the store's goroutine, and woke the event loop for each. Without both, an idle VM has 10.2 to 11.2 Gbit/s on tmpfs and 8.4 on its disk, where bare TCP has 11 to 17. A busy VM was too noisy
to measure the change by itself. The other passes belong to the formats. On tmpfs the relay's one writer takes 0.49 s for a GB and the sender's `write` 0.37, of the 0.67 that 12 Gbit/s allows, and each piece still drains the relay's pipeline for its signature.

| parity from hard disks, side by side on a VM with a load of 150 | MB/s | relay's seeks, flushes per GB |
| --- | --- | --- |
| before | 58.9 | 173, 75 |
| an offer window that grows to 192 MiB (not committed) | 56.8 | 173, 74 |
| and commits up to 5 s apart instead of 2 (kept, with 4 s) | 59.5 | 92, 45 |
| and ten requests that read ahead instead of four (not committed) | 59.8 | 100, 46 |

I had blamed the window, but the station's disk is the limit, at 77% busy. It idles for 50 to 100 ms after each large pass, whose memory the next needs, and for the last 1.5 s of 13.5, while the last file crosses and the relay commits.

On an idle VM the kept change has 69 MB/s (65 to 70). Parity with a small page cache is still unmeasured. Sending a request stripe by stripe is the only option above that needs no cache.
