# A user's test of bundles, compression and short contacts

A model that had not written this code followed the manual with real processes on a busy 32-core VM. It looked for losses, wrong answers and hangs, not for speed.

## Method

A station, two relays and a base each had a tmpfs. A proxy cut each contact after 100 kB to 8 MB or 1 to 4 s. For 50 to 70 s, 8,000 to 30,000 files of 0 to 200 kB arrived in
all three priorities, half by `send` and half by a watch with `remove_when`, and a fault followed every 1 to 4 s. Afterwards every file had to arrive with its SHA-256 and in its
last version, the watched sources had to be gone, the station and the relays had to be empty, and `verify` had to pass. Repeated deliveries and warnings were read by hand.

## What held

| Area | Faults |
| --- | --- |
| bundles | `kill -9` of each node; full disks and exhausted inodes, also with a kill and a start meanwhile; pauses of up to 12 s; emptied relays; flipped bytes in packs and in `staging/`; a station's quota of 8 MB; relays of 1.5 MB |
| operator | `expire`, `request expedite` and `request resend` of one member; `expire` and `resend` of a directory; a repeated `send` that raises the priority; new versions of 80 paths under changing priorities |
| databases | `versions.db`, both version tables and the base's `index.log` were deleted, halved, overwritten or lost their write-ahead log. The station's `index.log` and `history.log` were damaged or deleted. |
| release 0.4.0 | one relay of it; a base of it; each role changing between the releases every few seconds; the promise check with an upgrade under load, seeds 73101, 73102 and 73201 to 73204 |
| pushed upgrade | A station, a relay and a base of 0.4.0, each with a backlog, were killed six times on trial while files arrived. Each returned to 0.4.0, and 9,030, 9,030 and 19,540 versions arrived. |
| content | 33 files: camera JPEGs, 13 `cjpeg` variants (progressive, arithmetic, grey, RGB, restarts, odd sampling, quality 1 to 100), several scans, motion JPEG, NEF, DNG and seismic data. A fifth was truncated and a fifth corrupted. Kills, a full quota and downgrades of the base hit the background compression. |
| convoys | 16 and 60 relays at the station and then at the base, of which one was stopped, one killed and one limited to 20 kB/s. The others finished. The station peaked at 231 to 259 MiB with `GOMAXPROCS=4`. |

Three results looked wrong and were not. A convoy's files stay `accepted` on 14 holders, as with 0.4.0, because no holder is known to reach the base. After the loss of
the station's history, a repeated `send` gave 622 files new IDs, as the manual says. Two runs lacked some rewritten paths, whose last `send` had exited with 3 and was not repeated.

Not tested: power loss, a base group, hard disks under faults, and CMYK or very wide JPEGs. No run recorded which JPEG model a file got. A relay's count of files
was compared with the station's only by eye. It mostly agreed, and was higher in some runs that had expired members. A relay of 0.4.0 shows a bundle's pieces and bytes, but no file.

## A cut piece travelled twice

Three relays took turns with contacts that were cut, and each unloaded at the base. The file had 100 MB, so a piece had 6.25 MB.

| Contacts until the delivery | 0.4.0 | before | after |
| --- | --- | --- | --- |
| of 10 MB | 11 | 17 and 18 | 11 |
| of 4 MB | not run | 14 of 16 pieces after 60 | 28 |

Since [turns](turns.md#large-files), a cut returned every index that had not left completely, so that later relays get data instead of parity. That included the piece in flight.
The next relay got it, and the first one resumed it at its next visit: the relays held `[0 1 4 5]`, `[1 2 5 6]` and `[3 4 6 7]`. The existing test used each relay once, and
`measure.py windows` counts the bytes that arrive, duplicates included. The piece in flight now stays issued, in the daemon and in the simulator.

The price is up to one parity piece for each cut. `windows --duration-s 24` gave 31, 55 and 52 MB/s before, and 38, 43 and 43 after, in alternating runs at a load of over 100.
It needs an idle machine, and should count distinct bytes. The simulated latencies were not measured again.

Two other options were not built. If the first relay dropped its prefix, contacts that are shorter than a piece would make no progress. Giving the cut pieces to others
after the unissued data pieces needs an order within an offer, which has only a set of indexes.

A relay that never returns still wastes its prefix, because it hands only whole pieces to the base: twelve contacts of 10 MB with twelve relays delivered twelve pieces, as with 0.4.0.

## A crash of the base forgets what was unloaded

A relay left at `unloaded` with 60 recoded JPEGs, of which a base with one core had delivered 11. All arrived, also if the base got `SIGTERM` at once. After `kill -9` three seconds
later, 39 waited for the next visit. The base never syncs the pieces of a complete file, which saves writing them beside the decoded content. No ack had left, so nothing is lost.
A fix would sync the files that still wait when the contact ends, and needs a measurement on a hard disk. `TestUnloadedFileSurvivesACrashOfTheBase` expects the failure.

## The changed tests

The existing tests that the commits on bundles, contacts and compression changed since eb17eb99 are as strict as before, with one exception. `TestDeepQueueCrossesShortContacts` had begun to
count every member of a bundle of which one piece had arrived. It now counts only complete ones.
