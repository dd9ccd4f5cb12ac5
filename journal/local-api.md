# The local API and `send`

## Problem
Commands need to reach the daemon. The node directory may be on exFAT, which has no Unix sockets. Paths
are bytes, and `encoding/json` replaces invalid UTF-8. "Accepted" on the terminal is a promise, so it
must never be printed because of anything but the daemon's own confirmation.

## Transport
Chosen by reasoning, without measurements:

- A Unix socket needs no token, but fails on exFAT and in directories whose path exceeds 107 bytes.
- Loopback TCP with a token file works everywhere, and has three failure modes of its own:
  - After a crash, another process can own the recorded port. The daemon therefore returned a second token,
    which came too late; [first-deployment.md](first-deployment.md) has its replacement.
  - Replacing the token file by rename needs a free block, so a node with a full disk could not start
    and receive the ack that frees it. The file has a fixed length and is overwritten in place.
  - A killed daemon ends a stream early, which would look like a short file list. Every response ends
    with an explicit frame.

For paths, base64 would make `--json` unreadable, and a second field would be ignored by scripts. Lone
surrogates (Python's `surrogateescape`) leave valid names untouched and are lossless. `jq` and Go's own
decoder still turn them into U+FFFD.

## Concurrency of `send`
The daemon reads the sources itself, so payload never crosses the API. Files of one request are accepted
concurrently, to share the station's group commit. `bench/status_latency.sh BINARY 5000` sends 5,000
files of 100 B. Two alternating runs on the disk of a 32-core VM whose load average was near 50:

| files in acceptance at once | seconds |
| --- | --- |
| 1 | 12.7, 16.8 |
| 16 | 2.6, 2.8 |
| **256** | 0.34, 0.58 |

The variants differ only in the constant `acceptConcurrency`.

## Configuration values
Reading the libraries' code and documentation found two silent misreadings before any test did.
`humanize.ParseBytes` drops commas, so `1,5TB` is 15 TB; commas are now refused. A TOML integer decodes
straight into an integer type, so a `time.Duration` of `30` would be 30 ns; the type is now a struct.

Of 25 ways in which editors and people save a sample file, 20 were accepted and 5 refused with their line.
Two of those messages were useless: a no-break space was reported as "U+00C2 'Â'", and a quoted number
named a Go struct field. Both are reworded. Lone CR line endings and a pasted Markdown fence stay errors.
