# Pushes after a restore

This supersedes the order by sequence numbers alone in [push.md](push.md).

## Problem
A base that was restored with its fleet directory reused sequence number 1. The station skipped that push as older than push 2, and
acked it. A restored station applied push 1 from a parked relay again, and push 2 no longer existed anywhere. A node also reported
only its latest failure, so the next push hid it.

## Which push is newer
| option | outcome |
| --- | --- |
| A restored base refuses to push until it has heard from the recipients. | Not built. It blocks the operator for a round trip, and a disk image does not know that it is restored. |
| The later arrival wins. | Not built. A relay that still carries a forgotten push would undo the new one. |
| The time is the sequence number. | Not built. People read and type these numbers. |
| A separate timestamp: the clock, raised above every known timestamp. | Chosen. |

The clock matters only between pushes that do not know of each other. The timestamp is the sealed modification time, which already
held the creation time, so no record changes. The header's time was the first candidate, but one push under a clock in 2099 would then
have disabled the 14-day timeouts of all later pushes. If a restore and a wrong clock coincide, a push of which nothing is applied fails
with a reason, and the node's results raise the next timestamp.

## Getting settled pushes back
| option | outcome |
| --- | --- |
| Warn, and let the operator push again. | Kept only for content that the base no longer has. |
| The base signs a new push. | Not built. The fleet key must not reach a daemon. |
| `courier push` signs spare IDs for the same content. | Not built. Released relays would carry them, but the spares run out. |
| The base keeps the pieces, and lists the push in a hint. | Chosen. The manifest still has the fleet key's signature. |

The base learns of the loss from the record that also gives each push its own result. Released relays drop that record and carry the
old report, so results can be older than the acks. The base would then replay a push that the node has. It therefore ignores results
that lack a sequence number of the report.

A replay also makes it safe to stop waiting for a relay that is marked lost: if it returns, it catches up.

The first version saved the base's history a second after a push. In 2 of 800 simulated histories the base crashed or had a full disk in
that second, settled the push, and could not replay it. It now settles only a push that the saved history has.
