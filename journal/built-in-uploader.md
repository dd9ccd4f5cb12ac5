# The built-in uploader

## Problem

The rclone hook costs about 23 round trips for a file on S3 and 64 on SFTP, and a process for each of them. At 600 ms it archived 6,300 and 2,300 files a day. The target is twice the files
a second of `rclone copy --transfers 16`, and 90% of the link for large files, with the hook's guarantees.

## Libraries

`minio-go`, `pkg/sftp` and `x/crypto/ssh` add 4.0 MB to the stripped amd64 binary (38.2 to 42.3 MB) and 3.6 MB on ARMv7. The AWS SDK was not measured: a module that its `config` package needs was not
available from the module proxy. Its default chain also asks the metadata service. `minio-go`'s `CopyObject` ignores an error in the body of a 200, so the uploader requires an ETag.

## What real servers do

Probed with curl before the design. Amazon's documentation promises both conditions on `PutObject` and `CompleteMultipartUpload`, none on `CreateMultipartUpload`, and a 409 that needs a new upload. Amazon itself was not tested.

| Request | MinIO 2025-01-20 | SeaweedFS 4.18 |
| --- | --- | --- |
| `If-None-Match: *` or a wrong `If-Match`, on a PUT and on a completion | 412 | 412 |
| `If-Match` on an absent key; a wrong one on a DELETE | **200; 204** | 412; 412 |
| wrong `x-amz-checksum-sha256`, or wrong signed payload hash | 400 | **200** |
| wrong `Content-MD5`, of an object and of a part | 400 | 400 |
| `x-amz-copy-source-if-match` with the right ETag of a multipart object | 200 | **412** |
| a key that was a directory until just now | 200 | **412** until the empty directories are deleted |
| a backslash in a key | kept | **stored as a slash** |

**My first design sent the station's SHA-256 as the checksum, and SeaweedFS would have accepted any damage.** Now one pass computes the SHA-256 of the file and the MD5 of each part from the same bytes. The server checks
the MD5, and the last part is withheld unless the SHA-256 matches. A probe tells whether a server honours conditions at all; without them a HEAD precedes each PUT.

## A deposed leader

| Option | Verdict |
| --- | --- |
| A term in each object's metadata | Terms start again when a group is restored, which would block the remote for ever. SFTP has no metadata. |
| `If-Match` alone | The ETag is the content's MD5. With versions A, B, A, a paused upload of B replaces the third. |
| **Look, confirm the leadership, then write through something that the next leader destroys** | Chosen: a multipart upload on S3, even for a small replacement, and a directory for each process on SFTP. `TestRealServers` has that history. |

A new file needs no confirmation, because it replaces nothing. So it takes one round trip on S3, and a replacement takes eight. A base that returns after its replacement has run is not deposed, since it is its own group. S3 shows it the newer
version in the metadata. On SFTP it finds a session with a later time of restore, and then refuses to replace files. Comparing modification times was rejected: some servers store the time of the upload.

## Outages

The hook's queue would have failed each of a million pending files once, and waiting inside a run would have pinned 256 paths against newer versions for two days. Classifying errors needs a list for each server. Instead,
every failure is followed by one shared probe. If that fails too, it is an outage: the files keep their positions, and nothing starts until a probe succeeds.

`remove_local` saves `archived`, removes the file, and only then saves `notified`. A crash anywhere repeats the removal, so it needs neither the hook's upload copy nor a new set.

## The window

One file of 600 MB at 100 Mbit/s and 600 ms, from a cold start, on a VM with a load of 110 to 300, with BBR:

| Rule for the bytes in flight | S3, seconds |
| --- | --- |
| Grow after every part under 8 s, halve after one over 20 s | 89, 78. It overshot to 210 MB on 40 connections, of which some starved for 48 s and made a tail of 16 s. |
| The measured rate times twice the shortest time of a part | 73, with about 50 MB in flight |

A dead band then stopped noisy samples from lowering the limit, and was not measured by itself. The link needs 51 s for that file.

[Measurements](../docs/measurements.md#upload) has the comparison with rclone, from before the trials below. All of it ran on a saturated VM, whose load also delays the link's packets, because no idle one was free.

| Further trial, one or two runs each | Result |
| --- | --- |
| Two parts for each SFTP connection, 3 files of 200 MB at 600 ms, simultaneous runs | 124 s before and 115 s after; 68 and 73 Mbit/s in the middle. Kept. |
| A horizon for each size of part, so that small files use fewer connections (11b28be6) | Files of 158 kB: 49 against 39 a second at 600 ms, but 48 against 52 at 50 ms. Files of 20 kB at 50 ms: 359 against 470. Removed. |

**What stands in the way of 90% at 600 ms.** TCP can carry 95 Mbit/s on that link. A cold S3 upload spends 7 round trips before its first byte, 9 in slow start and about 5 at its end. SFTP spends about 30 before its first byte, and a further 7
for each new connection. In between, S3 reaches 88 Mbit/s. SFTP reaches about 70: OpenSSH's window of 2 MiB needs many connections, and with BBR some of them starve. Next I would open spare connections ahead, and repeat a starving last part on another.

**Files of 158 kB at 50 ms only tie with rclone,** where the link allows 75 a second. The middle runs at 91 Mbit/s, but 256 connections overflow the link's queue and the last ones wait 7 s for retransmissions. In the one traced run, the first
answer also took 6 s, for a reason that I did not find. A backlog of a few minutes hides both.

## A million files

`link 1000 20 million.py` has four stations, SeaweedFS, `remove_local`, the Python consumer, 45 s without the uplink, three kills of the base, one of a station and two of the consumer. One run, at a load of 75 to 320:
**all 1,000,004 files were in the bucket once with the right MD5, and the consumer had each of the 2,000,008 events once.**

| Seconds until | 50% | 90% | all |
| --- | --- | --- | --- |
| delivered (the script holds the backlog at 300,000 files) | 304 | 593 | 646 |
| archived | 528 | 751 | 801 |

The link needs about 25 s for those bytes and requests, and 256 slots at 20 ms need 78 s. The server took 1,788 CPU seconds and the base 1,329, with a peak of 384 MiB. There is no long tail: the last 10% were the fastest, because the machine was less busy.
In 55 samples of the running uploads, 45% waited for the server, 29% for the notifier's lock, 20% for the save before a removal, and 4% each for the history and for a batch of deliveries.

| Change | Effect |
| --- | --- |
| Pins no longer wait for the lock of a batch of deliveries, and a run that waits for a save takes no slot (measured together) | Files archived while the first 200,000 were delivered: about 5,400 in 41 s before, 24,000 in 62 s after. That lock had 77% of all mutex delay. |
| History lookups and an empty change of the ledger moved out of the notifier's lock, after the run above | Alternating, 30,000 files of 500 bytes at a load of 70 to 200: 1,155, 1,811 and 992 a second before, and 2,021, 1,654 and 1,112 after. That is within the noise, and the CPU time is equal. |

**What stands in the way:** the server's CPU time on a saturated machine. The base spends about 0.65 ms on an upload: 0.14 in the S3 library, 0.1 in six SQLite transactions, and the rest in system calls and the growth of new goroutines' stacks.
A million files a day then take under 1% of a core, so I stopped.

## The rclone hook behind `union`, `combine` and `crypt`

rclone reports no directory for those, but its debug log names each upstream that it opens. The hook now asks each for its features, and calls `sync -f` on the local ones. After a power cut, 0 of 3 uploads survived before, and 3 of 3 after.
A global `sync` would be simpler, and would hang on any dead NFS mount. A FUSE server behind such a remote is still not reached.

## Not done

- Growing files are uploaded one at a time, as for the hook.
- A large file that vanishes during an outage leaves its unfinished upload, and its record in `upload-parts/`.
- Passwords, agents and host certificates were tried against a server [only by hand](archive-trial.md).
