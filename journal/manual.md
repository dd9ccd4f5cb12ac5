# A shorter manual

**Problem.** At ebd83c81 the README and `docs/*.md` had 38,700 words. Each fix had added its special case to a page, and a limit on words had
then packed several into one sentence. One cell of the known issues named eight bugs, without a workaround for any.

| Option | Result |
| --- | --- |
| Compress the sentences further | Rejected. That had caused the problem. |
| Keep every rule, in plain sentences | Tried on the known issues, which grew from 1,938 to 2,159 words. |
| **Keep what changes a user's decision or explains an output** | Chosen. Tuning constants stay beside their comments in the code, and stored formats in `docs/formats`. |

**Result.** Without the measurements and the promises, the pages went from 31,579 to 25,125 words, and the design from 2,508 to 2,065. The aim was a quarter
fewer, and this is a fifth. What remains is mostly reference tables and procedures. The format pages kept their 23,000 words, because a field cannot be left out.

A script looked up every name in backticks in the source, and found none that was outdated. Running the examples and reading the encoders found these errors:

- The examples of `simulate`, `emulate` and `compare` lacked the command that generates their scenario.
- No page said that a first hook gets none of the files that were delivered before it.
- The format pages omitted a third method of the improvement queue and two uses of the journal's bundle record, and still described a rule for a base of 0.2.0.
  Two of them described the handshake, one without version 3.

**A wrong guess.** I deleted the paragraph on copied marks as a rule for peers of 0.3.0, and restored it before the commit: the ledger still publishes those copies.

## Rules that left the manual

These still hold. They are too rare, or too close to the implementation, to help a user choose anything.

| Area | Rule |
| --- | --- |
| watch | Files on FAT are compared after each start and once a day. Files on tmpfs are compared every `settle_time`, at up to 8 MiB/s. A slow share is read two files at a time. Waiting times survive restarts. |
| watch | Files beyond the first 32,768 wait in the order of their paths, and no day from the oldest of them on is `complete`. A file that loses over half its size counts as deleted, and neither makes a day `incomplete` if another watched file has its content. |
| watch | A file undoes a later `send` of its path once its content, time or inode changes, or it returns after a scan has missed it. After a loss of the store, only other content does. |
| growing files | Increments can be as rare as one in 50 minutes while acks stay away. A file has no name in `growing/` if that path would be too long. |
| SQLite | The station also refuses a database if new parts are overwritten during each of four copies. It sends no increments of one with a write-ahead log. |
| bundles | After a new key, no bundle closes until 5 s after the first contact starts. A station that has lost its store lists each bundle as `source-lost` until it is settled. |
| disk space | A member takes about 700 bytes beside its payload. The forecast counts until bulk files are refused if the last week had any. On a disk with birth times it includes the new watched files that stay there. |
| days | A write before 01:00 belongs to both days. A report that is dated in the future, or from before a restore, closes no day. |
| requests | If a replaced base returns, its own requests are open again. Up to 64 patterns for expired files can be open. An expiry of a resend ends its request, and the resend stays as the second copy. |
| second copies | A station without the base's statement keeps every copy. One that has lost its store sends its unarchived watched files again. |
| hook | After 8 failures in a row, retries pause for up to a minute, and they get at most half of the time while other files wait. After a restore the hook waits for the station's export. A run that opens its file for writing and then leaves a stub is repeated, because that looks like a write through `mmap`. |
| hook | The rclone hook probes the remote with an empty file in `partial/`, and keeps the result in `rclone-hook.CHECKSUM.cache` in the node directory. |
| links | Once an address has answered over a link, `peers` and discovery try it at most hourly. A push that does not fit the budget delays the later ones. |
| pushes | A push is sealed to the newest key of each name, so a machine whose spare is enrolled refuses it. A new or restored node refuses a past upgrade that is older than its own release. A push that arrives after a newer one sets only the keys that the newer one left out. |
| pushes | One downtime or clock step counts for at most 7 of the 14 days that a node waits. Later pushes also follow after three interrupted hook runs, but not after a timeout. A hook that keeps stopping the node is postponed. An upgraded station refuses to expire a lost file for a command of 0.3.0 or earlier. |
| relays | The wait for a station ends 90 s after the relay last took anything, if it has left a new file untaken. Without a ready signal for a week, a stay counts from the end of the vehicle's shortest stop. |
| recovery | A relay does not answer a piece query while it warns `index_rebuilding` or `pieces_unreadable`, and a new or returning relay restarts the count. A delta can take two more rounds. A revoked key leaves `certificates/NAME.revoked-GENERATION` in the fleet directory. |
| upload | Parts have 5 MiB or a little more. A connection fails after 30 s without progress, and that time doubles if the server was only slow. Urgent files get a quarter more than `concurrency`. |
| scheduler | A station allows for an outage that stops consecutive relays, so spare copies spread over time. It divides files among live paths by 256 MiB or one piece. Only the oldest aged file, or one of 30 days, may take the second half of a disk. A gateway offers ten minutes' worth at a time, and offers vehicles nothing while its uplink is up with a queue below an hour. |
| scorecard | A backlog counts as growing if its minimum rises, from the second quarter of the offers to the last, by over 10% of the bytes offered in that time. `--tune` merges the workload to about 2,000 files. `bench/routing/fluid_optimum.py` estimates the optimum if a late byte may not meet an early one's deadline. |
| emulator | `--content` concatenates up to 1 GiB of samples in a cycle. `--speed` divides `rtt_ms`, and adds no round trip under 1 ms. A link goes silent at its end without closing. Packet-level links have no rate adaptation or bursts of loss. |
| restores | `recover` takes every stopped store on FAT for restored. A base whose work directory is the original is not restored, so a base that moves to another work directory turns the `lineage` in the old one into a copy. It refuses a work directory that another base is using. |
| restores | A relay that does not know a restored station's lost files must first serve it, and then bring the base's answer to a piece query from after the restore. That station takes no file from before the restore for the newest version of its path. |
| restores | A file is undecided if a later row has no ack, if a restored station may have lost a later row, or if its station has yet to order two of its runs. Its hook waits too. |
| compression | Acceptances may spend 5% of the time on it, after a burst of 0.5 s, at a nominal 20 s per GB and core, or 150 for recoding. They always compress if a link or the disk is slower than the method, or if 32,768 files travel alone. A parked relay, or a station without a contact, allows half of the time. No improvement starts during an acceptance, or while contacts use half of the disk's time. |
| parity | An idle station fills a quarter of its cache ahead of contacts, for payloads above 72 MiB. A smaller one costs one sequential read. |
| base | Blocks that arrive at 4 MiB/s or more stay in the page cache for up to 30 s. For a compressed payload of 32 MiB or more, the base requests the last data piece first. 64 files of up to 16 KiB, or 32 KiB with quick fsyncs, share a `syncfs`, unless that takes over a second. |
