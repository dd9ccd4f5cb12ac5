# Replaced, revoked and cloned keys

## A name has several keys

A replaced station must keep its name, because that is its output directory, and the files that its old key signed are
still on relays.

| option | why not |
| --- | --- |
| derive the node key from the fleet key and the name | a stolen machine and its replacement would share a key |
| the newest certificate replaces the older | the old station's files in flight would fail verification |
| **certificates have generations** | chosen: only the newest may connect, and any that is not revoked may have signed |

## The cut-off is not one ID

The design said "valid up to a stated ID". An ID is (station, epoch, sequence), and epochs are random, so IDs of two daemon
runs have no order. A cut-off *time* is no better, because the thief signs the acceptance time. The revocation lists the
last valid ID of each epoch, and the command derives that list from one ID and the node's file listing.

Two revocations of one key combine by union. Intersection would be stricter, but a cut-off that is too early would then
strand real data for good, and the base usually has not heard of the newest files when the theft is reported. For the same
reason a revocation deletes no piece; only an explicit expiry does.

## Purging

The first plan dropped the hints of the revoked *name*. Working through `--replace` showed two faults in it. It would drop the
replacement's custody when the revocation arrives late. And it would keep facts: a stolen station could mark every relay as
lost with the highest sequence number, which nothing could override. The purge now checks which key signed, and covers
facts. It runs whenever the keyring changed during a merge, which also closes the race with a second contact that verified
a record just before the revocation arrived.

## Two checks that X.509 and X25519 do not give

- Go's X.509 parser accepts extra bytes after the signature, inside the outer sequence
  (`TestCertificateWithUnsignedSuffixIsRefused`). Certificates are permanent gossip keyed by their hash, so a relay could
  have made unlimited valid variants. Only the canonical encoding is accepted.
- Any 32 bytes are an X25519 public key. After one flipped bit in `identity.pem`, a station would accept files that nobody
  can open. The fleet key signs the base's key, and loading checks it.

## Clones

A node that meets a newer record of its own republishes above it. That is right after a restore, and endless between two
clones. With one clone at the station, one at the base and those two connected (`TestConnectedClonesStopRepublishing`,
loaded 2-core VM):

| | control bytes received by the station |
| --- | --- |
| always republish | 25,000 to 45,000 a second, without end |
| **at most 4 times after each contact start** | 10 a second (heartbeats) |

The first version of that test passed on the faulty code: it allowed 50 kB in total, and the loaded machine was too slow to
send that much in time. It now waits for a second that has only heartbeats.

At one node, two clones would replace each other's connection forever. A different instance ID alone proves nothing, because
a restart changes it, and a restarted relay must get in at once. The sequence A, B, A does prove two processes; after it,
that key's live contact is no longer replaced. Refusing clones altogether was rejected, because both may carry pieces that
the base needs.

## A cloned base

Two copies of a base each deliver the files that reach them, because each has its own history. An old backup does the same
with the deliveries that it has forgotten. A file usually has three holders, so the repeat is likely, not rare. No option
was measured; they differ in their evidence.

| evidence | verdict |
| --- | --- |
| none: a lease or a quorum before each delivery | The base has no peer that it can rely on reaching. |
| the machine's ID, stored in the node directory | Copied disk images share it, and it changes when a disk is moved on purpose. |
| `cloned_identity`: four conflicts of incarnations | It takes four round trips, and a stolen relay can replay old incarnations to a restored base. |
| a record of another run that names this run | It proves two processes, but needs a round trip and misses the old backup. |
| **an ack of a file that this base did not deliver** | Chosen. It needs one contact, cannot be forged, and precedes the pieces in that contact. |

The base then enters the state that it already had for a lost history, before it merges the ack. The copy that has delivered
nothing of its own stops, and the other continues. Every further unknown ack stops it again, also after `courier confirm`:
ignoring those would hide a clone that is still running. The price is that a base restored without its newest delivery log
now needs an operator, and the runbook has that step. Until the first such ack arrives, a copy cannot know of the other.

## When a retired relay can be wiped

"Every file is protected by other relays" would say so days earlier, but it rests on hints, which may be stale or false.
The relay says so only when acks or expiries have emptied it.
