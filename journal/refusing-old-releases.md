# Refusing peers older than 0.4.0

Every release up to 0.4.0 negotiates `courier/2`, so the handshake cannot tell a peer that must work from one that must be refused.

| Option | Finding |
| --- | --- |
| Refuse in the handshake, by the last known health report | A node that has been upgraded since could never say so. |
| Probe with a record kind that only 0.4.0 knows | Older releases drop it silently, and 0.4.0 does not confirm records. |
| **Refuse when the health report of the peer's current run is known** | Each release publishes it before its hello, and sends it before its capacity or first offer. The records before it are merged, so the base's page lists the node's release. |

The technician stands at the old node, whose log would only say `EOF`. No old frame carries text, and the handshake's refusal codes would mislead ("revoked"). All three releases quote an invalid label of a
health report in their log, so the refusal is such a report. I expected that to show at once, but they log one invalid record for each contact, and in the first contact a record of a newer kind precedes it. It shows from the
second contact on, in which the refusal follows the hello. Holding all records back until the peer's report has arrived would cost each contact with 0.4.0 half a round trip, and was not built.

An old station behind a relay of 0.4.0 is not a peer, and its pieces are stored data, so the base still delivers them. Six fault cases had an old node as a direct peer. They now put a relay of 0.4.0 in
between, and check the same results. Two expected failures needed a base or a station that stays on 0.3.0, and were deleted. The recorded contacts were recorded again with 0.4.0, from the same stores of 0.1.0.
