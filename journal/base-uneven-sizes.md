# Small files of uneven sizes on a hard disk

## Problem

Files of exactly 20 kB had reached 1,108 a second on the emulated hard disk. Log-normal sizes with the same mean and a sigma of 1.5 (median 6 kB, largest 1.8 MB) reached **149**, with a seek for every second file.

I first blamed the barrier, which takes the tiny files and runs beside the batches of the others. Without it, the seeks rose. A trace of the requests showed the cause: the reads alternated between
two regions of the disk, and files of 2, 4 or 8 blocks were in the second. ext4 aligns such an allocation and fills the gaps later, so only files of one size lie in the order of their `fallocate`.

## Options

One run each on a busy 32-core VM. The emulated disk does not reorder requests, so a real one with a queue would have lost less.

| | 6,011 uneven files of 20 kB: seconds, seeks | 8,025 of 2 kB, sigma 1 |
| --- | --- | --- |
| before | 23.7, 1,290 | 20.1, 1,230 |
| no barrier | 26.3, 1,760; a second run 33.8, 2,370 | |
| **no barrier, and each batch sorted by `FIEMAP`** | **10.3, 240** | **9.3, 230** |
| for comparison, 6,000 files of exactly 20 kB before | 9.2, 220 | |

Padding each file to a size that ext4 does not align would waste space for good. A barrier with sorted reads was not tried, because it also writes the staged bundles.
Both changes apply only while the disk is not known to be quick, so a disk now gets either barriers or sorted batches.

With 20,279 uneven files, the time fell from 136 s to 26.8 s and the seeks from 10,900 to 510. Files of exactly 20 kB took 21.8 s on the same busy VM.
