# An operator's check of barriers, early expansion and bursts

## Method

Real daemons ran in a network namespace, each on its own loop-mounted ext4, with relays behind proxies that limit and cut contacts. A script recorded the hash
and the ID of everything that `send` accepted, and hashed the output tree throughout and after each fault of the base. In some runs it then took the files away, which shows repeats. A power cut is
`EXT4_IOC_SHUTDOWN` without a flush. Without a journal, the image is copied before the unmount and passes `e2fsck -fy`.

| Disks | Runs | Accepted by `send` | Watched | Power cuts | SIGKILL | Full disks | Cut contacts | Runs with a violation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| with a journal | 14 | 169,599 | 11,451 | 103 | 53 | 56 | 40 | 0 |
| without | 13 | 287,486 | 7,947 | 238 | 32 | 26 | 13 | 5 |

The loads were bursts of up to 40,000 small files, three versions of each path, and a watch whose files were rewritten, renamed and deleted. Files of 60 to 110 MiB from the corpus
arrived over cut contacts, from parity without their station, and on a disk of 190 MiB. Release 0.4.0 was the station and a relay, with an upgrade under load, and only the relays in other runs.
Three runs cut the power of the relay and then of the base right after `contact-done`, with the station dead, and every file arrived.

A separate script sent 21,000 files without faults: reverts with one modification time, four concurrent `send`s, files that become directories, extreme times, names that are not UTF-8,
and a repeat after an expiry. The output equalled the sources, and the final states were those of 0.4.0.

## Torn renames without a journal

Recovery takes an absent staged name as proof of a delivery. ext4 without a journal writes the two directories of a rename separately, and after a cut the file can have
neither name. It was then acked although only `lost+found` had it. With both names, the base delivered it again to `versions/` as a conflict, and so every later version.

| Base | Files | Power cuts | Lost | Old version at the path |
| --- | --- | --- | --- | --- |
| 0.4.0 | 10,000 | 11 | 28 | |
| 5d1ac0ce | 20,000; 40,000 | 11; 30 | 2; 164 | |
| 5d1ac0ce, three versions | 24,000 | 9 | 19 | 13 |
| repaired | 12,000; 12,000; 40,000 | 11; 10; 30 | 0; 0; 211, see below | |
| repaired, three versions | 24,000; 36,000 | 9; 20 | 0 | 0 |

| Option | Verdict |
| --- | --- |
| Sync the destination before the source | Not built. `syncfs`, the next intents and the kernel's writeback also write the source directory. |
| Deliver again whenever both names are absent | Not built. Each SIGKILL beside an uplink would repeat files. |
| Record the identity of the mount, and do so only if that has changed | Not built. It covers an unplugged disk and needs no clock, but it adds a file to a frozen format. |
| Refuse ext4 without a journal, as FAT is refused | Not built. It would stop running bases, and the root disks of our VMs are of that kind. |
| **Repair the names if the disk has no journal and `journal.log` is older than the boot** | Chosen. The runs set that time back, because they do not reboot. |

## What remains

- **Such a file system also loses names that it has synced.** The 211 files had been in the output tree after an earlier cut, and were all in two directories. For one of those, `e2fsck` reported an index that pointed
  past the directory's end, so the cut fell into the split of a block. I infer the same for the other. The base cannot prevent that, and no test can time it. Only a journal helps,
  and `run` does not yet warn of a missing one.
- A disk that loses power without a reboot was not repaired. [A later change](ext4-without-a-journal.md) covers that and the torn directories.
- Not tried: XFS, Btrfs, a base group, hooks, and a device that reorders writes in its cache.
