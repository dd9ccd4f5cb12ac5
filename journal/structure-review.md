# Review of the structure and of the assumptions about libraries

**Problem.** The packages were written in parallel, so each could be right by its own tests and still repeat a
neighbour or misread a system call. The fault tests run on `vfs.Memory`, which shares its authors' assumptions.

**Method.** The path of a file was read in full, without having written any of it: `watch`, `station`, `spool`,
`contact`, `transport`, `relay`, `pack`, `base`, `node`, `gossip`, and the formats and logs below them. The sources of
reedsolomon, `crypto/tls`, `internal/poll` and `x/sys/unix` were opened at the calls in question. Statements about
the kernel, `crypto/hpke` and `crypto/x509` come from knowledge of their contracts and were not tested
([library-assumptions.md](library-assumptions.md) read them later). Nothing ran on
macOS or on ARM. `scheduler`, `simulator`, `emulator` and `cli` were only searched with tools.

## Wrong assumptions

Three could stop a file or a node, and are fixed. A fourth, about renames on exFAT, is in the last table.

| assumption | fact | effect | commit |
| --- | --- | --- | --- |
| Damage is reported as EIO (six checks). | ext4 and XFS report damaged metadata as EBADMSG or EUCLEAN. | A relay kept claiming custody of a piece that it could not read, so the file counted as protected. A station did not report its source as lost. | 3399a25 |
| `unix.TimeToTimespec` accepts any time. | It returns ERANGE after 2038 on a 32-bit system. | A 32-bit base never delivered a file from an instrument with a wrong clock. The time is now clamped. | 77daed6 |
| `recordlog.Open` leaves nothing to write again by the time of a rewrite. | A full copy-on-write file system refuses overwrites. | After a rewrite to a shorter log, every `Sync` failed until a restart. | 86a667b |

Each has a test that fails when its fix is reverted. The second needs `GOARCH=386 go test ./internal/...`, which passes.

## Assumptions that hold

| subject | why |
| --- | --- |
| Payload between TLS records | `tls.Conn` reads ahead only by passing a large buffer to one `Read`, and `recordReader` ends each at the record. Its look for a closing alert uses only bytes that it already has. This is not a documented contract; a change would fail every test with a block of 16 KiB. |
| Custom Reed-Solomon matrix | The library copies it, and ignores it only above 256 shards, which `erasure` refuses. `GalMulSlice` is never called on overlapping slices. |
| fsync on macOS | `os.File.Sync` uses `F_FULLFSYNC`. |
| Failed fsync | The log writes the bytes again; packs and staging abandon them. No descriptor is closed between a write and its fsync. |
| Direct I/O | An unaligned part, or EINVAL, goes through the page cache. A failed direct read is repeated as a cached one before anything counts as damaged. |
| Multipath TCP | Go enables it for listeners only, and the listener disables it. |
| 32-bit integers | Offsets are `int64`, counts are bounded when decoded, and atomics use the self-aligning types. |

## Structure

A search for repeated lines reported 97 pairs, nearly all import lists and struct shapes. `deadcode` reported only test support, because
it counts an exported method as live once its type reaches an interface. Everything below came from reading, or from
counting the uses of each identifier outside tests. I expected the tools to find most of it.

| finding | change |
| --- | --- |
| `Sink.CreatePiece` repeated `PrepareFile`; 4 discarding writers; 3 range checks | one of each in `piece` (6a5aae0) |
| 3 signals; semaphores in 3 packages | package `concurrency` (1d9338e) |
| 2 each of history entry from a manifest, time encoding and size formatting; 3 settled checks | one of each (346c889) |
| 4 builders of a status warning | `api.NewWarning` (3ff2d1a) |
| `FS.SyncFileSystem`, `Log.DiscardPending`, `Contact.CapacityBytes` had no caller in the product | removed, with the log's `needsTruncate` state and the test of `DiscardPending` (ca95943) |
| two jobs in `contact/inbound.go`, `status.go`, `commit.go`, `base/layout.go` and `cli/files.go` | split (9828180, 77a76e8) |
| the design's table lacked 12 packages; record kind 5 had no description | corrected; a test checks the layers (7b330e4) |

A second review read the product's changes from b889b15 to 490de09, apart from the simulator, the emulator and most of the
forecast and ranking. It found no repeated logic, dead code or file with two jobs, and four bugs
([promise-check.md](promise-check.md#found-by-reading)). `Scheduler.FindFile` has only tests as callers, and stays for them.

## Left as it is

| item | reason |
| --- | --- |
| Three scrubbers, three group commits | They share an idea, not steps. The station repairs, a relay withdraws, the base discards; a commit is a new file, an index record or a rename. One abstraction would be mostly callbacks. |
| Process launchers and proxies in the emulator, `clitest` and the promise check | The promise check must not share code with what it checks, and `clitest` needs a `testing.T`. |
| Uptime stops while a relay is suspended | Its time is then behind until it meets a station or the base, which affects only ranking. `CLOCK_BOOTTIME` would correct it, but `watch` shares the clock and would take a half-written file as settled after a resume. |
| A history replica with a bad sector prevents a start | Replacing it automatically could overwrite the only complete replica after a transient error. docs/formats/history.md gives the remedy. |
| Recovery takes a missing `.part` file as proof of its rename | That needs a rename between directories to be atomic across a power loss. Journaling file systems provide it; FAT and exFAT do not, and there a lost file would be acked. The base cannot tell that from an uplink that took the file, so delivering again would break exactly-once everywhere. The base now refuses to start with its output on either, or on a disk behind FUSE. |
| `scenario/importer` imports `simulator/bound` | One layer, and no cycle. |
