# Budgets for metered links

**Problem.** Tried as an operator would, a satellite contact carried 123 MB of `bulk` files in 25 s, and an idle one cost 21 MB a day. Figures
are from `bench/links/measure.py` on a busy 32-core VM, and count IP bytes at a TUN device.

## What "a day" means

| option | verdict |
| --- | --- |
| Calendar day | A clock step refills it, and stations have no real-time clock. |
| Token bucket | Twice the budget passes in the first 24 hours. |
| **Sliding window of uptime, in slots of 15 minutes** | Chosen. No period of 24 hours exceeds the budget, whichever one the provider bills. |

Uptime alone starves a station that runs five minutes a day: its window would last 288 days. A stop, a step of the clock and a start cannot be
told from a day without power, except by another machine. Each node therefore states its summed uptime in the handshake, and the other
credits what it has missed. A random ID keeps a replaced peer's larger sum from refilling anything. A station that is mostly off, and whose
failed dials have used up even the reserve, needs 24 hours of uptime before it can ask again.

An account is saved ahead by 2% of the budget, so a crash overcounts instead of refilling, and a contact costs at most 50 fsyncs.

## Two counts

Adding the peer's excess to one's own slots would never end: each node would report the other's bytes back a day later. My first version
kept the excess only for the contact. A test then deleted the station's count and dialed until refused, and the link carried 408,780 of 400,000 bytes
before TCP headers, because the station began each dial with an empty account. The excess is now a durable **debt**, which is never reported.

The count is the stream's bytes, plus the kernel's retransmitted bytes, plus 52 or 72 bytes for each packet that the kernel has counted.
Over a day of contacts it was 0.3 to 0.4% above the link's. With crashes of both nodes, both dialing, and explicit contacts until refused:

| budget | link | carried | of the budget |
| --- | --- | --- | --- |
| 200 kB | 19.2 kbit/s, 0.6 s, outages of 6 s | 185,389 and 185,482 | 92.7% |
| 500 kB | 256 kbit/s, 0.1 s | 469,628 and 477,700 | 93.9 to 95.5% |
| 5 MB | 8 Mbit/s, 0.02 s | 4,690,018 and 4,701,235 | 93.8 to 94.0% |

## Shares

Thresholds on the total alone do not work: once files use 80% every day, "hints while under 25%" sends no catalogue again. Hints therefore have a
counter of their own. The first half of the reserve is not paced, so that an ack right after a large file is prompt. Files that are not urgent
leave half a reserve more, because a backlog would otherwise spend each day's budget before the day's event.

| a day of 24 contacts, 60 relays and 10,000 files | bytes |
| --- | --- |
| `none`, with the summary of protocol version 2 | 296,105 |
| `none`, with digests | 305,311, and 33,770 for the first contact |
| `none`, with digests that leave out third relays | 211,315, and 7,703 for the first contact |
| `urgent` with a budget of 1 MB, so with the catalogue until its share ends after 17 hours | 418,724 |

About 5.5 kB of each 9 kB contact is the handshake. X25519 alone would save 2.3 kB of it, but a satellite beam is the easiest place to record traffic,
so the hybrid key exchange stays. Session resumption would save the certificates, and is not built.

## The scheduler

A limited contact is no visit and no live path. Otherwise forecasts would count on a station that "meets the base" every hour, and the station would keep files
from relays while the link is open. It has a planner of its own, because the default one sends shares and slices, and a part of a file wastes the budget.

## Not built

- The budget is counted by the contact's socket. DNS and failed dials are estimated, and handshakes that a peer abandons are not counted.
- A dialing peer of release 0.4.0 cannot be told to wait, and costs a handshake each second once the station hangs up.
- A lasting link whose files have used up their share still outranks a stricter link that has budget left.
