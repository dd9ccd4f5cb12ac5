# Staging and assembly at the base

## Problem

Pieces arrive over days and in any order. The base must keep them durably and then produce a verified file,
without copying the data again and without an fsync sequence per small file.

All figures are from `go test -run '^$' -bench Delivery -benchtime 1x ./internal/base` on a quiet 32-core EPYC VM
with ext4: seconds, as the median (range) of three runs. Each workload is 1 GB, except 10,000 files of 10 kB.
On that VM `dd conv=fsync` writes 1 GB in 0.65 s (0.59 to 0.69) and one core hashes it in 0.67 s.

## Layout

Data blocks are decrypted straight to their offsets in the final file, and parity goes to one more file. A file
per piece would be simpler, but writes every byte twice and needs k fsyncs; I did not build it. A CRC-32C per
block in the journal turns bit rot into an erasure of that block alone.

## What each part gains

Each row changes one thing. 462dfeb has the alternatives.

| Change | Workload | With the change | Default |
| --- | --- | --- | --- |
| commit after every file | 10 kB | 39 and 56 (two runs on a busy VM) | 2.4 and 2.1 (same runs) |
| fsync the files of a commit one by one | 10 kB | 4.94 (4.56 to 5.83) | 1.71 (1.70 to 1.76) |
| `syncfs` before the fsyncs | 10 kB | 1.71 (1.53 to 2.08) | 1.71 |
| write blocks on the receiving goroutine | 40 MB | 1.21 (1.09 to 1.31) | 0.73 (0.69 to 0.73) |
| verify on the receiving goroutine | 40 MB | 1.37 (1.33 to 1.39) | 0.73 |
| no early writeback | 40 MB | 0.78 (0.71 to 0.92) | 0.73 |
| decode one stripe at a time | 1 GB of parity | 2.27 (2.15 to 2.64) | 2.54 (2.14 to 4.47) |

I expected `syncfs` to win. It does not, and it would wait for other programs' data. Decoding three stripes ahead
showed no gain with this processor's vector instructions and used more CPU (6.0 against 3.7 s). It stays for
processors on which decoding is slower than hashing, which I have not measured.

## Page cache or direct I/O, and a wrong conclusion

On a busy VM, CPU time varied threefold, which I took for threads spinning on inode locks. I limited creations in
the staging directory and writers of one file to two each. 40 MB files then took 1.69 s instead of 0.73, and I
removed the limit on writers. That was the wrong cause: between the two commits `WriteBulkAt` had changed to
direct I/O. 7bc01dd separates the two.

| Workload | Page cache (chosen) | Direct writes and reads | Page cache, two writers |
| --- | --- | --- | --- |
| 40 MB | 0.73 (0.57 to 0.80) | 1.49 (1.47 to 1.68) | 0.70 (0.65 to 0.74) |
| 1 GB | 1.26 (1.20 to 2.39) | 1.72 (1.70 to 1.82) | |
| 1 GB of parity | 1.88 (1.73 to 3.62) | 2.57 (2.42 to 2.64) | |

Unlike a relay, the base often reads a block back within seconds. The page cache's worst figures are from the
first round on a fresh VM, where direct I/O was faster for the 1 GB file. The limit on writers changes nothing.
The limit on creations stays: 10 kB files used 5.6 s of CPU (4.4 to 8.4) with it and 7.3 (6.2 to 8.1) without.

## Distance from the roofline

Files of 40 MB run at the speed of the disk, and at half of it from parity only, which is written twice. A single
large file takes the write plus the hash, because pieces arrive one after another and no stripe is complete before
the last piece. Sending stripe by stripe would overlap the two, but a cut would then leave k prefixes and no piece.
[contiguous-pieces.md](contiguous-pieces.md) has the later change that does overlap them.

## After a hash mismatch

Blocks are authenticated, so a mismatch means that the station sealed a wrong block. Voting within each stripe
needs two extra pieces for one error, and parity rows that were computed from the same wrong block agree with each
other. The base uses the file's hash as the only judge instead. It tries every rotation of the arrival order,
which finds one wrong piece with one extra, then random subsets for up to 1,000 passes or 4 GiB.
