# A bare disk as a relay

| option | cost |
| --- | --- |
| a directory of packet files, as in NNCP | not built: a second store format and a second protocol, each needing admission, resume, gossip and crash tests |
| the host daemon opens the disk's store | not built: a hung or unplugged disk would block the daemon, and its service user rarely may write to an automounted disk |
| **`disk sync` runs the ordinary relay on the disk's directory for one loopback contact** | chosen: about 120 lines; the payload crosses loopback TLS once |

The disk is enrolled, forecast, marked and revoked like any relay, so nothing else in the system knows about disks.

Reuse had one trap. A node directory is normally trusted, and this one has been in other hands. Its `courier.toml` could
name a contact hook, which would run on the base, and on ext4 its `store/` could be a symbolic link into the base's own
data. Only the quota is read, and links are refused. The first version missed a third case: it drove the relay
through the local API, and so read the daemon's address from the disk's `api.json` before the relay had replaced that
file. It now calls the relay directly and serves no API.

A first version limited the quota to the free space itself. The pack layer already did that, so the code was removed.

Tried on a 64 MB exFAT image (exfat-fuse) with 20 files of 5 MB: the first sync was killed with SIGKILL after 0.5 s and
kept 10 MB, the repeat filled the disk to 60 MB, and a second trip carried the other 40 MB. All 20 files were identical at
the base, and the pack files were gone afterwards. Unplugging during a write was not tested.
