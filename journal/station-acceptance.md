# Acceptance and piece production at the station

[long-runs.md](long-runs.md) supersedes the section on parity pieces.

Acceptance must read, hash and durably write every byte. One file is bound by SHA-256 on one core, many by the disk,
and tiny ones by whatever is done per file.

```sh
TMPDIR=/path/on/disk go test ./internal/station -run '^$' -bench Station -benchtime 1x
```

Figures are from three alternating runs of commit 97fda7c on a 32-core VM with ext4, sources in the page cache. **The VM was
shared, with a load average of 53 to 90**, so rates are noisy and CPU times are the better guide.

## Acceptance

| MB/s (CPU s/GB) | 1 x 4 GB | 50 x 40 MB | 2,000 x 1 MB | 40,000 x 10 kB |
| --- | --- | --- | --- | --- |
| bound: read and hash | 1142, 1416, 1486 | 6601 to 8758 | 3223 to 5343 | 474 to 538 |
| bound: one sequential writer | 905, 1596, 1792 | 1159, 1895, 1208 | 667, 2001, 1553 | 673 to 1827 |
| read, hash and write in turn; a spool file and two fsyncs per file | 509, 550, 524 (1.1 to 1.3) | 1257, 1616, 1586 (1.1 to 1.3) | 1272, 1233, 769 (2.2 to 2.4) | 28, 23, 24 (148 to 242) |
| **pipelined; group commit** | 757, 955, 1337 (1.2 to 1.5) | 1411, 1679, 1343 (1.2 to 1.4) | 678, 1061, 1071 (1.6 to 1.9) | 95, 109, 105 (25 to 28) |

The third row is the same code with `maxBatchFileCount = 1`, `maxConcurrentBatches = 256`, and the two goroutines of
`spool.Writer` run inline. Files over 4 MiB are never batched, so the first two columns show the pipeline alone.

- The pipeline gains 1.8x on one large file, and nothing once several files overlap.
- Group commit gains 4.4x, and 6x in CPU time, at 10 kB. It was expected to win at 1 MB too; there it saves a fifth of the CPU time and no wall time.
- 10 kB files stay 5x under their bound, at 10,500 files/s. Each manifest takes an X25519 key pair, a key agreement and a
  signature; their share was not profiled. One HPKE context per batch might help, but manifests would no longer stand alone.

## Parity belongs to the spool file, not to the file

The starting design stored one Reed-Solomon piece per file. By arithmetic that adds 100% at k = 1 and 33% at 1 MB, and leaves
the manifest and key unprotected. It was not built. XOR over 4 KiB pages of the whole spool file adds 6.4% at every size and covers the directory. The price is that
this parity cannot be sent as a piece. Because a spool file describes itself, the index needs no fsync during acceptance.

## Parity pieces

A piece is sent from start to end, and needs every stripe. Computing k parity pieces one at a time reads the file k times.

| k pieces of 40 MB files, one reader, encrypted and signed | MB/s | CPU s/GB |
| --- | --- | --- |
| data pieces | 963, 1314, 1391 | 1.4 to 1.6 |
| parity, one row per pass | 121, 133, 137 | 5.8 to 6.7 |
| **parity, 16 rows per pass**, held in a cache file | 308, 446, 424 | 2.3 to 2.7 |

A pass moves each byte over the disk three times, hence a third of the data rate. An idle station therefore fills the cache ahead, and those
pieces then take no read of the spool (`TestParityCache`); that rate was not timed. Files of one stripe need no cache: 1 MB files gave 319 to 468 MB/s.

**A wrong guess:** the cache was first limited to an eighth of the quota and to free space, and a pass took 16 rows or one. With 23 GB of
disk, the 4 GB file fell back to one row per pass (117 to 155 MB/s, 6.1 to 6.7 CPU s/GB), and a full station always would have. A pass
now takes as many rows as fit and may borrow the urgent share (c9ab2ea; 3.5 CPU s/GB in one run).

**Open:** writing a contact's pass through the page cache could save two of the three transfers. One pair of runs, at a load
average over 100, was inconclusive: 140 against 199 MB/s for 4 GB, 221 against 114 MB/s for 40 MB. Direct I/O stays.

## Memory

`courier emulate smoke` showed that bounded buffers do not give a bounded process: the peak was 177 MB on 1 core and 245 MB on 2.

| station on 32 cores, three runs each | peak RSS, MB | CPU s |
| --- | --- | --- |
| `sync.Pool` per power of two; 64 MiB of small files; 16 MiB per writer (6b1ae8d) | 455 to 487 | 7.6 to 7.9 |
| shared weak free lists in steps of a quarter; 32 MiB of small files; 40 MiB for all writers (97fda7c) | 118 to 136 | 10.9 to 11.4 |
| **the same, with the last 24 MiB kept across a collection** (057c025) | 137 to 157 | 9.1 to 9.5 |

The changes of the second row were measured only together.
