# Reading slow sources

**Problem.** A read of a source times out after 30 s, because no system call can cancel one on a hung share. Two things that were
only slow hit that timeout:

- `send` of 64 files of 300 kB from a share of 2 Mbit/s accepted none. All reads started at once, the share answered them in order, and
  the first whole read would have returned after 33 s. `cp -r` took 77 s.
- A directory whose listing took over 30 s was never scanned, although entries arrived all the time.

## Options for the reads

| option | verdict |
| --- | --- |
| Fewer concurrent files in `send` | Not built. Small files need hundreds in flight to share one fsync, and a watch has the same fault. |
| Restart the timeout whenever any read of the device returns | Not built alone. In the case above no read returns for 33 s, and reads from the page cache would keep a hung share alive for ever. |
| A gate per device for whole files | Not built alone. A small file would wait behind large ones on a healthy disk. |
| **A window of reads per device, and turns once the device is slow** | Chosen |

The window starts at two reads of 32 KiB, doubles while reads take under an eighth of the timeout, and halves when one takes a quarter. A read's
timeout starts when it has its slot, and starts again when another *slow* read returns. A slot or a turn is awaited for as long as the
device answers. A timeout during which nothing returned fails all waiters at once.

The window alone leaves the second fault of a slow share: its files fill the store's 6 streams and 32 MiB of buffers, and a local file
waits behind them. After a read has stalled for 2 s, the device therefore counts as slow, and only two of its files, plus two urgent ones, are
accepted at a time. That replaces the retries after 2 s and 8 s, and the shortening of every device's timeout while any operation hung.

| | before | after |
| --- | --- | --- |
| the 64 files | 0 accepted, after 35 s | 64 in 77 s, and each byte read once |
| 20 files among 6,000, with 0.6 s for each `getdents64` | 0 in 180 s | 20 in 77 s |
| simulated shares of 32 kbit/s to 2 Mbit/s, with files of 60 kB to 3 MB | not run | within 10% of the share's time; a stream is free within 10 s |

## Wrong guesses

- The first window admitted one read. One file that hung then looked like a hung device, and 201 files failed instead of one.
- A short file first counted as 64 KiB, which allowed 128 at once. 40,000 files of 1 kB then took 4.8 to 6.0 s instead of 3.0 to 6.4 s on
  a busy machine, at equal CPU time. That may be noise, but a short file needs only one answer, so its queue always shows progress. It
  now counts as 16 KiB.

## What remains

`ingest/send_from_hung_share_blocks_station` still fails its last check. Local files are accepted while the share hangs, and the daemon
stops and frees its locks, but its process is not reaped until the FUSE server answers. My reading is that every `close` of a FUSE file, including those at
exit, sends a flush that no signal interrupts; I did not trace it. If so, only a second process that owns the descriptors would avoid it. That would have to
proxy leases and locks too, and would itself keep a systemd unit from stopping, so it is not built.
