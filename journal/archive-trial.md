# A trial of data sets, the uploader, the feed and the desk view

A tester who had written none of them, a model, used these features from the manual, on real processes over loopback. The 32-core VM had a load of 100 to 200, so the few times here are no benchmarks.

## Fixed

Each row but the last has a test that fails without its fix. Most are in `test/data_set_fault_test.go`.

| What a user saw | Cause | Fix |
| --- | --- | --- |
| A marker and `set_completed` beside a foreign file, with "2 of 2 members delivered" | A member in `versions/` after a path conflict counted as delivered. | It is missing until its path has a later version, and `files` names it. |
| After `request resend DIRECTORY`, the marker was back without its members | It names the original IDs, which stay delivered. Only a base with a hook or an imported row looked at the disk. | An open request makes a member missing. A second request names the first resend, so the base follows `ResendOf`. |
| The remote had the marker and no file at a member's path | The member was superseded during an outage. Its upload to `versions/late/` released the marker before the newer version's. | The marker's upload also waits for the latest version of each such path. |
| The marker was uploaded although S3 had refused a member's key of over 1,024 bytes | The member counts as archived in `versions/late/`. | The base saves the IDs of such files. The marker waits until it or that member has a later version. |
| `request resend` of a generated marker: "no such file", for ever | It has no source. | An empty marker needs none. |
| Of two complete sets at the same paths, one had no event | Its marker was overtaken. | It has one if the log has every member before it. |
| A watch announced a set without a link that it listed as `failed` | Only files and directories were examined. | The marker waits. |
| `delivery_hook_failed` named an archived file for as long as a marker waited | The last error stayed until nothing was pending. | Held markers do not count. |
| "unknown key" for `growing_upload_interval` below `[upload]` | The hint skipped each key with `omitempty`. | It says where the key belongs. |
| "host key is unknown" although `known_hosts` had it | A byte order mark, which the library takes as part of the host. | The message names it. |
| "unable to authenticate" with a `password_file` in UTF-16, as PowerShell writes it | Only the byte order mark of UTF-8 was removed. | Password and key files are decoded. |
| "1224 of 1,224", and `recover` spoke of a hook at a base with `[upload]` | | Reworded. |

Conflicts have no index by ID in the history. A marker is checked after every batch, so the base reads each member's entry once, and only if the history has any conflict.
With one, a set of 30,000 files was delivered in 9 s and on an SFTP server after 18 s, and `files --sets` took 0.12 s after a restart.
I first wanted an overtaken marker to wait for its members too. A member that is lost with its station's store is never reported, so such a marker would stay on relays for ever.

## Open

| Find | What stands in the way |
| --- | --- |
| The first marker stays while a second set replaces its members | The base would have to move it in the same intent as the member, on every group member, and delete it on the remote. A hook has no call for a deletion. One corrected file would also remove the marker of a finished run for good, because a watch does not send an unchanged marker again. |
| `@cert-authority *` does not cover a port other than 22, as it does for `ssh` | The library matches the port apart from the pattern. It refuses the host, and `[HOST]:PORT` works. |

Both have a test with `knownbug.Expect`. These surprised me, and are as documented or harmless:

- A base of 0.4.0 that gets a marker warns `store_error`, with "upgrade this node" in its own message. The station shows only the code, and calls the marker `in_transit`.
- The base shows "9 of 12" only once it has the marker, which a cut contact tends to leave behind. The station always shows it.
- After a restore, an imported marker gets `set_completed` with `imported`, although the members are not on the new disk.
- The backlog chart's shading ignores overdue stations. The tile and the grid give their age.
- A full SFTP server is reported as `SSH_FX_FAILURE`, which is all that it says. `verify` lists the files that `remove_local` has deleted as missing.

## What held

| Area | Tried |
| --- | --- |
| Upload to MinIO and OpenSSH | One set of 1,224 files with 21 odd names and three of 25 MB, `remove_local`, an outage, and ten kills of the base, the server and the consumer. The marker was archived last, and nothing was left in `partial/`. SFTP had every byte. Read back from S3 by rclone, all matched but two names: it merges the two forms of `é`, and keeps the doubled `‛`. |
| More of the upload | A file that became a directory and a file again. A full SFTP disk, which held the marker and drained after it grew. A restore with unarchived files, then `recover`. 26 settings and credential files as people type them: each worked or gave a message, and the log had no secret. A password against `rclone serve sftp`, an agent, and a host certificate with the right and a wrong authority. |
| Feed | The consumer had 2,451 events once each. A cursor from before a restore exits with 4, and a damaged one with 2. The feed stayed readable on a full disk and after a kill there. |
| Group of three with MinIO | Three sets of 151 files, cut contacts and six kills of the leader. No tree had an early marker, a consumer on a member that was killed too had 915 events once each, and the remote had every file. |
| Sets | Odd names, an empty directory, raised priorities, an open writer, a renamed directory, an expired member or marker, a relay of 0.4.0, and the upgrade of a base of 0.4.0. |
| Desk view in Chromium | 500 generated stations with 2 million pending files: the grid agreed with `files --by-day` for the station that I compared. `/`, `/stations` and `/fleet` took 0.1 to 0.5 s, and `/files` 2.4 s just after the start and then 0.5 to 0.8 s. Six real stations over four days of simulated time, with an expiry, a refusal, a conflict and silence: no day and no tile was untrue. |
| Driver's key | No other page and no log had it, a form without it got 403, and it survived a kill. |
| `rewind` | Five rewrites with kills of the base, the same with a full disk, and then a truncation. All six acked contents were rebuilt or kept each time. A wrong `--from` and an existing `--output` are refused. |
| Old peers | A relay and a station of 0.3.0 were refused, with a warning at the new node and the reason in the old relay's log, and that station's file arrived through a relay of 0.4.0. |

## Review of changed tests

The cases that 2d06ecd5 ported check the same results with a relay of 0.4.0 as the old node's peer. The two that it deleted were expected failures. One of them, a station of 0.3.0 whose revert a restored
base drops, could still happen behind such a relay. `cache_test.go` covers what `file_summary_test.go` did, and `browser_test.go` and `routing_test.go` only gained checks.
`secret_test.go` had traded the longest path for half a path and half a set, so it now has both secrets.
