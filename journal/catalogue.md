# The catalogue and requests

The base must list files before their data arrives. Every relay carries that list, so each byte is paid about 60 times,
and no relay may read it.

`go test ./internal/catalogue -run '^$' -bench RangeSize -benchtime 1x` gives the bytes per file that a node receives, for 10,240
generated camera files with 46-byte paths. A record covers a range of IDs, and is sent again when its range gains a file.

| IDs per record | contact every 10 files | every 100 files | after a blackout |
| --- | --- | --- | --- |
| 1 | 223 | 223 | 223 |
| 16 | 59 | 31 | 29 |
| **64** | 83 | **24** | 17 |
| 256, as for holdings | 201 | 32 | 14 |

Reusing the holdings' 256 is best only after a blackout. At 10,000 files a day, 100 files per contact is 100 contacts a day, so 64 was
chosen. The SHA-256 is left out: its 32 incompressible bytes would more than double the cost, and the manifest brings it with the first piece.
A node's own hints normally precede its payload. The catalogue is interleaved instead, because 300,000 queued files make it 5 MB.

A request to send a file again must act once, although it is gossiped for days and the station may restart. Instead of
storing request IDs, the station acts only while the named file is the newest version of its path, which the resend itself ends.
The source must have its old SHA-256, so the base cannot obtain content that the station never offered.
