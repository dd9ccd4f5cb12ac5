# Salvage, fair space and resumption at the station

The figures come from real processes. Only the chosen options were built.

## A truncated spool file

A spool file's size gives its layout, so losing the last page moved every checksum of its last segment. Of 200 files of 50 kB, 49 were lost
with an intact index, and 113, unlisted, without it. No payload byte was damaged.

Restoring the true size would mend only the loss of that one page. Data pages never move, and each file has its own hash, so the station
now reads a damaged file without the page checksums and stores it again if the hash matches. That needs the file's key, which is only in the
directory and the index. A batch therefore starts with a second directory. A single file has none, because its hash is not known when its first
byte is written, and damage that reaches past its parity into its directory nearly always reaches its payload too.

| damage | files lost now |
| --- | --- |
| last 4 KiB cut, with or without the index | 0 of 200 |
| last 256 KiB zeroed, no index | the 5 whose bytes were hit, each listed as `source-lost` |

## A large file at a full station

Each trip freed 3 MB, and newer files of 1 MB took it before a file of 8 MB could fit. A strict queue would cure that, and would stop the
station behind a file that can never fit. So only the oldest refused watched file of each priority has a claim. It has none if it needs the space
of files that are lost or a week old, and it loses the claim 2 minutes after its last offer. A refused `send` has none, because it may never return.

Bulk files stop at 75% of the quota. This is a judgement, not a measurement: half would halve the blackout that a camera site survives.

## Resuming a parity piece after a restart

The signature covers the whole piece, so without the digest of its prefix the station read k times that prefix before the first byte.

| option | defect |
| --- | --- |
| send the rest first, and hash the prefix meanwhile | The link idles before the signature instead. |
| offer fresh indexes until the prefix is hashed | A piece that is longer than the day's only contact never completes at a station that restarts nightly. |
| **store the last 256 digests of recent pieces** | Chosen. At most one small write a second, only while pieces of 8 or more blocks move or one is cut. |

With a 400 MB file, the station now reads 82 MB, including read-ahead, before the first 20 kB cross; it reads 31 MB without a restart. A prefix that a relay
got from another relay is still hashed again if the station has forgotten that piece.
