# Data pieces as ranges of the file

**Problem.** One 2 GB file was only 1.6 times as fast as rsync. Piece i was block i of every 4 MiB of the file, so the
base could not start its SHA-256 before the last piece. It wrote the file to the page cache, read it back and hashed it
on one core: 4.2 s for the second hop against 2.3 s for the first. The station read data pieces 256 KiB at a time.

## Options

| option | verdict |
| --- | --- |
| Hash each stripe as the last piece completes it | Not built. It hides 1/16 of the transfer, 0.14 s. |
| Send the last pieces, or all, stripe by stripe | Not built. A cut leaves several prefixes instead of whole pieces, so more distinct indexes must come from other relays. |
| Data piece i is the i-th range of the file | Data arrives in file order. But decoding yields k distant blocks at a time, so parity needs a second pass for the hash. My estimate for parity only was 66% of the data rate; not built alone. |
| The same, with checkpoints of the SHA-256 state | Chosen (bd9da2b). |

SHA-256 is a chain with a state of 32 bytes. The station passes every piece boundary anyway, and puts the state there
into the sealed part of the manifest. The base hashes each piece from its checkpoint and compares the result with the
next checkpoint, and the last with the file's hash. That computes every link of the ordinary SHA-256, so the checkpoints
need no trust: wrong ones can only reject a file. Decoding stays one pass, and its hashing now runs on several cores.

## What each part gains

One file of 1 GB on an idle 32-core VM; median (range) of three interleaved runs. Each row undoes one more part.

| | second hop, s | its CPU s | whole pipeline, s |
| --- | --- | --- | --- |
| hash on arrival, direct writes | 1.28 | 2.79 | 3.17 (3.05 to 3.18) |
| writes through the page cache | 1.49 | 3.04 | 3.46 (3.20 to 3.59) |
| read the file back, and hash its pieces in parallel | 1.60 | 3.23 | 3.53 (3.21 to 3.59) |
| hash on one core at a time | 2.08 | 3.49 | 3.87 (3.75 to 3.90) |

The third row is what a file gets whose pieces come from several relays, which is the usual case in the field.

## What a hash of received bytes proves

Reading a fresh file back only read the page cache, so it never tested the disk. It did catch blocks that had waited for
days, and whatever else had touched the staged file. The hash on arrival therefore counts only if all of this holds;
otherwise the base reads the file back as before.

- One offer brought every byte, in order, to a file that had no block. A hash that lasted across offers would miss
  damage to last week's piece, and none survives a restart.
- Every write succeeded, and no block was discarded by a failed fsync or the scrub.
- No other offer wrote to the file. Its blocks are authentic too, but the station may have sealed wrong ones.
- The staged file was not removed meanwhile. It is closed between commits, and the next write would have created it again
  with a hole in place of the hashed bytes.

What is no longer noticed is another program that writes into the staged file during that one transfer.

**A wrong simplification.** No test failed when I removed the line that ended the hash at a discarded block, and I reasoned
that such a file needs another offer's write before it is assembled. But an fsync can fail between the decision to assemble
and the use of the hash, and the file was then delivered and acked. A review by another model found it minutes later; d15c843
has the fix and the test.

## What it costs

- The manifest of a file above 4 MiB grows by 480 bytes, at most 0.2% of the piece with which a relay stores it.
- A piece of several blocks is padded to 4 KiB, so that checkpoints fall on SHA-256 blocks and direct I/O on pages. That is
  2 KiB a piece on average: 0.8% of a 4 MB file and 0.08% of a 40 MB file.
- Encoding a stripe takes k reads of 256 KiB instead of one of 4 MiB. On a hard disk the seeks thus move from data pieces to
  parity passes; I have not measured one.

The first version sent parity at only 63% (`mixed`) and 68% (`large`) of the data rate. One goroutine encoded the stripes
of its run in turn, which serialized files of a few stripes, and the pass over a large file waited for its many reads.
First hop of 1 GB of parity, medians of three:

| | `mixed`, s | `large`, s |
| --- | --- | --- |
| data pieces, for comparison | 1.20 | 1.07 |
| first version (half of one 2 GB run, on another VM) | 1.82 | 1.57 |
| single blocks for the first parity piece, 4 stripes at once | 1.48 | 1.79 |
| the same with the 16 reads of a stripe in parallel | 1.42 | 1.58 |
| 8 stripes at once | 1.54 | 1.46 |
| 6 stripes at once (chosen; each takes 8 MiB) | 1.54 | 1.52 |

At the base, preallocation with direct writes of decoded blocks changed nothing (2.18 s against 2.13 s for the second hop
of `large`), and direct I/O for staged parity too was slower (`mixed`: 1.89 s against 1.63 s).
