# Payload inside or beside TLS

**Problem.** The station encrypts and signs every block, and TLS then encrypted it again on each hop, in records of
16 KiB with a system call each.

`bench/pipeline/run.sh mixed 1000 courier` on a 32-core VM, median (range) of three interleaved runs. The first row is
the same code with `minRawBlockBytes = 1 << 30`; the commit [`baseline`](baseline.md) also has that design.

| design | both hops, s | whole pipeline, s | CPU s/GB |
| --- | --- | --- | --- |
| inside TLS | 3.70 (3.50 to 3.93) | 4.29 (3.83 to 4.44) | 13.6 (13.0 to 13.9) |
| beside TLS (12a6491, chosen) | 2.59 (2.15 to 2.66) | 3.10 (2.52 to 3.19) | 9.5 (9.5 to 9.6) |

## How to share the connection

| option | verdict |
| --- | --- |
| A second TCP connection for payload | Not built. It needs its own authentication, timeouts and ordering against control frames. |
| Leave TLS after the handshake, and seal control frames with exported keys | Not built. It is a new record layer, with nonces and key updates to get right. |
| Raw bytes between TLS records | Chosen. Every control frame stays in `crypto/tls`. |

`crypto/tls` reads ahead, so it would consume the raw bytes. It therefore reads through `recordReader`, which stops at
the end of each record. My first idea was a new record type that the transport would merge into the stream unnoticed.
That would have let anyone on the link insert control frames. The receiver now reads raw bytes only after an
authenticated frame has announced their length, and only as a block.

## What it costs

- An eavesdropper can recognize one block on two links. The file key is in the manifest, which stays inside TLS.
- Corruption that passes the TCP checksum used to end the contact. A relay now finds it at the piece's signature and
  drops that piece, and its warning names the peer although the link may be at fault.

Blocks under 16 KiB stay inside TLS, where several share one write. I did not tune that threshold.
