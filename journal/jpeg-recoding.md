# Recoding camera files

This supersedes what [compression.md](compression.md) says about JPEG files. [deferred-compression.md](deferred-compression.md) supersedes its meter.

## Problem

A JPEG crossed the link at 0.994 file bytes per link byte, and a camera station sends little else. JPEG codes each block
without looking at its neighbours, so a model that does saves a quarter. The file must still arrive bit for bit. The target
was 1.27 on the link, with under 200 CPU s/GB in each direction.

## Options

These figures are from the prototype, on 23 JPEGs from 12 cameras. I did not repeat them.

| | ratio | CPU s/GB: encode, decode |
| --- | --- | --- |
| zstd and Huffman, as before | 1.005 | |
| a light model | 1.26 | 80, 95 |
| **adaptive 16-symbol contexts** | **1.33** | 160, 180 |
| logistic mixing | 1.37 | 1,000, 970 |
| the previous frame as context | under 1% more | |
| Lepton's Go port; Brunsli; `cjxl` 0.7 | 1.32; 1.30; 1.24 | 390, 440; 150, 200; 180, 370 |

The light model misses the ratio and mixing misses the time. The libraries work on whole images, while our chunks of 1 MiB
must decode by themselves, for bounded memory and for the random access that deltas need.

## Results

Eight files from drone, phone, Raspberry Pi and trail cameras, 11.2 MB in all, shrink 1.306 times (1.255 to 1.397), which is
1.293 through the binary. In three runs on an idle 32-core EPYC VM, decoding took 102 to 104 CPU s/GB, and encoding with its check 189
to 201, which leaves about 90 for encoding alone. On a busy VM the two took 149 and 129. The pipeline of 2 GB of random files took 6.24 s
(6.20 to 6.33) with the search for scans, and 6.58 s (6.14 to 6.59) without it.

To see which variants work, I converted one phone picture (1.397) with `jpegtran`, and encoded a drone picture at half its size with `cjpeg`:

| variant | ratio |
| --- | --- |
| optimized Huffman tables; greyscale | 1.349; 1.388 |
| a restart marker after each row; 8 MCUs; 1 MCU | 1.396; 1.407; 1.485 |
| quality 95 with 4:4:4; 4:4:0; 4:1:1 | 1.269; 1.257; 1.253 |
| quality 30; 75; 100 | 1.252; 1.216; 1.321 |
| the eight files in a tar archive | 1.305 |
| a picture of 39 kB; Go's test pictures of 3 to 21 kB | 1.161; 1.01 to 1.12 |
| progressive; arithmetic; one scan for each component | 1.000, by the other methods |

Small pictures gain little, because each chunk learns its statistics from nothing. Built-in initial statistics would help them.

The bodies of the eight files and of a NEF have the same hashes on amd64 and on 32-bit ARM under QEMU. The pinned test compares
the encoder's output as well, so running it on a processor checks that processor.

## Changes from the prototype

- **A run ends at its last valid MCU.** The prototype copied the rest of a scan as raw bits, so whatever followed damage or a
  truncation was not compressed. Now it is a literal, and the recoder tries up to three times to continue.
- **Literals get an ordinary body.** Otherwise a thumbnail in an uncompressed raw file would take that chunk from the array method.
- **Headers may span chunks,** as those of a second picture or in an archive do. Motion JPEG frames get the default tables.
- **The decoder has no error path in its inner loop.** Every symbol is valid and the inputs are followed by zeros. Bounds on the
  runs, the row length, the MCUs and the output limit its work. The file's SHA-256 decides whether the result is right.
- **Only one chunk in 16 is searched** until a file has shown a scan, because the search runs in the pipeline's serial stage.

My first test with extreme coefficients, near ±9,000, did not shrink at all: the model's scale stops at a few hundred. Such a
chunk falls back to the other methods, and 8-bit cameras do not produce it, so I left that.

## Raw files

The data at hand were the first 3 MiB of a Nikon D4 NEF, with 120 rows of its 12-bit raw image, and an uncompressed Canon DNG.
**No real CR2 or compressed DNG was available.** I turned the Canon samples into the differences of lossless JPEG, and compared
with an optimal Huffman table, which is the best that a camera could have used.

| data | ratio |
| --- | --- |
| NEF raw image: an optimal Huffman table instead of Nikon's | 1.04 |
| NEF raw image: 12 taps over two rows | **1.19** |
| the whole excerpt, mostly JPEG previews: before; now | 1.05; 1.36 |
| Canon samples as one scan with 2; 4 components, as in CR2 | 1.10; 1.11 |
| the same in tiles of 256 by 256, as in DNG | 1.09 |

Only NEF passed the threshold of 15%. But its strip is a lossless JPEG scan without a header, so the simplest implementation
writes that header, and CR2 and DNG then take the same path. Nikon's lossy modes use other tables and are not supported.
The 14-bit table is untested on a real file.

The prototype estimated 1.16 for a CR2, and 1.21 and 1.31 for two NEFs. It had absolute sample values, and skipped those that
digital gain leaves unused. An independent chunk has only differences, so the model predicts their decaying sum instead. Absolute
values would need a serial Huffman pass over the file.

## When a station recodes

**Does the base decode it?** A new record kind would be dropped by released relays, and a new field would change a released record.
But the base's health report has carried its release number since 0.1.0, and each run of the base withdraws the reports of earlier ones.
The station recodes only while that number is at least 0.3.0. A new station thus sends its first files without recoding.

**A rollback** takes a trip to become known, so pieces under way will meet the old base. A new flag in the sealed manifest makes
that base refuse them before it stores a byte. Without the flag, it would take the unknown method for damage. When the news arrives, the
station stores each pending recoded file again and expires the original. I first meant to use a replacement, which keeps the ID, but
0.2.0 cannot open those either. So the copy is a resend, which that release orders correctly among the versions of a path.
In a trial with a real 0.2.0 relay and base, the refused file did not block another one, and it arrived one round trip later.
Expiring the original at once took its pieces off the relays before the copy had left, so the expiry waits for the copy to spread, as a delta's does.
A base that is upgraded again can receive both. It cannot recognize the copy by the absence of a request, since a query names no IDs and a
restore loses requests, and 0.2.0 would refuse a new flag. So the copy keeps the original's acceptance time, and the second to arrive is a duplicate.

**Can the station afford it?** "Not while a relay is connected" would disable recoding for good beside a parked relay, and also
during a long transfer, when fewer bytes help most. The length of the queue is unknown, since `send` and the watchers offer files one by one.
So the station meters the delay itself: it grows while any file is being recoded and shrinks while none is. The limit is 2 minutes.
During a contact it is 5 seconds plus a fifth of the time since the last arrival, and urgent files are not recoded. At the limit,
recoding gets half of the time and the fast methods the other half. These constants are judgement, and were not tuned in the simulator.

**Repair** of a lost spool file must produce the same payload, whatever the load is then. A file switches at most once, from
recoding to the other methods, so one number in the manifest, the count of chunks up to the last recoded one, reproduces every decision.
