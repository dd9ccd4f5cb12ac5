# Pushes are files that the fleet key signs

Superseded by [push-trials](push-trials.md), for the upgrade hook; [push-after-restore](push-after-restore.md), for the order.

[push-trials.md](push-trials.md) supersedes the upgrade hook, and [push-after-restore.md](push-after-restore.md) the order by
sequence numbers alone.

## Problem
Nothing reached a node that nobody could visit. A push goes to many recipients, against the direction of the scheduler,
and must not delay data or be open to a stolen relay.

## Carrying
| option | outcome |
| --- | --- |
| Put the content into gossip records. | Not built. Records are held in memory and precede payload, and a binary has tens of megabytes. |
| Treat the base as one more station in the scheduler. | Not built. Every forecast and ack assumes one destination. |
| New frames and a new store. | Not built. It would repeat resumption, checksums and crash recovery. |
| Ordinary manifests, pieces and offers, a second relay store, and flooding. | Chosen. |

Flooding is affordable because each relay takes a push once. It needs no parity, since every copy is whole. The peer
asks for a push in its report, which also shows that it is upgraded, so the protocol needs no new version.

Sending only on idle links would never reach an overloaded station, which is the one that needs new settings. Pushes
therefore get 64 KiB and 0.5% of a busy contact. In simulated time on a full-duplex link, 8 MB of data took 8.07 s both
with a push of 200 B and with one of 4 MB, of which 66 kB crossed meanwhile. On a shared radio those bytes would cost 0.8%.

## Acks
An ack fact from each recipient would not spread, because nodes do not learn the certificates of unrelated relays. The
base's ordinary ack would have counted pushes as delivered files. So recipients ack in a hint, and the base signs one
settlement. That also removes the push's record, which has about 85 bytes for each recipient.

## Order
One applied sequence number was the first design. It drops push 1 if a relay brings push 2 first. A node now waits for
the earlier pushes that it knows of, and remembers a sequence number for each path, so a late push delivers its other
files and rolls nothing back. The number is counted in the fleet directory as well, since a restored base would reuse one.

That wait had no end. The promise check wiped the base while a relay knew of a push but lacked its pieces, and no later push
was applied again. A push that is too large for every relay has the same effect.

| option | outcome |
| --- | --- |
| Apply every complete push at once. | Not built. Small settings would overtake the large file that they name, and be refused. |
| The base settles a push whose pieces it has lost. | Not built. That deletes the copies with which a relay could still deliver it. |
| Wait unless the base reports the push as missing, and for 14 days at most. | Chosen. The base already publishes that report, so no record changes. |

## Settings
Writing `courier.toml` first and keeping a backup needs a working disk to go back. Instead the file changes only after
the trial. The wait for a contact is counted both in uptime, for relays without a clock, and by the clock, for stations
that are mostly off. The restart happens inside the process, so it needs no supervisor. It must not tell systemd that
the service is stopping, or systemd would wait for the exit and then kill it.

A root unit that installs packages from the inbox would give the user `courier` root. The upgrade hook instead installs
a binary that runs as that user.

## Damage at the base
One flipped byte in the base's piece store lost a confirmed push for good in 28 of 2,400 simulated histories. A relay replaces a damaged
piece from the base, but the base cannot seal or sign one.

| option | outcome |
| --- | --- |
| Warn `push_lost`, and let the operator push again. | The first design. A restored node or a held stage can need the push months later. |
| Let the command add a parity piece. | Not built. The base cannot decode it, and recipients of release 0.2.0 read only the data pieces. |
| A second piece store at the base, each filled from the other. | Chosen. It reuses the checksums, the scrub and the index rebuild, and doubles the space of pushes at the base. |

The base reports a piece as missing only if both stores lack it. Otherwise recipients would let later pushes overtake it during the repair.
With pushes and bit rot in each of 1,500 histories, one still lost a push: seed 7100897 flipped both copies of a piece within 6 s.
