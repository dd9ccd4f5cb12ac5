# Contacts on slow links

**Problem.** Every size and time in a contact was a constant that suits Wi-Fi. Fault cases on packet links showed what each one broke:

| constant | effect |
| --- | --- |
| 256 KiB blocks, and as much unsent in the kernel | At 64 kbit/s an urgent 1 kB file took 124 s, and each reconnection lost up to 34 s of a block. |
| a heartbeat every second | An idle link cost 21 MB a day, whatever `contact_timeout` said. |
| a dial every second, with 10 s for a handshake | Over 300 handshakes filled 9.6 kbit/s, and 2.4 kbit/s never connected. |
| a new connection after 2.5 s of silence | It replaced connections that TCP was about to recover. |

Figures are from `bench/links/measure.py` on a busy 32-core VM, one run each unless a range is given. "Ratio" is the time of a bare BBR stream for a file,
divided by courier's time from its first dial to the delivery. Files take 60 to 120 s of the link, so the start of a contact counts heavily.

## What limits the bytes in flight

| option | verdict |
| --- | --- |
| `TCP_NOTSENT_LOWAT` from the kernel's rate | Not built. It sees nothing of a modem's queue or of the TCP proxies that satellite services use. |
| A second connection or stream for urgent files | Not built. Its packets wait in the same queue, and confirmations would need a second order. |
| **A window between the two applications, measured by pings** | Chosen |

The window is what arrived in the last round trip, scaled to a target of two base round trips plus 0.5 s. On a fast link that exceeds every
buffer, so nothing changes: loopback moved 5.8 to 7.0 Gbit/s before and 5.8 to 7.1 after (4 alternating runs on an idle VM), and 100 Mbit/s with 1% and 5% loss gave
86.2 to 88.6 and 81.7 to 83.6 Mbit/s in release 0.4.0, and 87.9 to 88.1 and 81.3 to 82.8 afterwards (3 runs of 20 s).

The hard part is the base round trip, because a full window hides it. A model of 36 pairs of links found each of these rules wrong without the next:

1. The minimum of all samples collapses the window when the path gets longer. So a sample with one fragment in flight replaces it, and so does a delay that
   halving the window has not changed.
2. Letting the base only double left it stuck where the target equals the real round trip, at 71% of the link. It now takes the sample.
3. A round trip just below the target still gave 23%. The window is therefore drained every 40 target delays, which costs about 1%.

A contact test found one more: bytes that had arrived during a pause still counted as in flight, and the next sample quadrupled the window.

## Urgent files

| change | urgent 1 kB behind a large file, 64 kbit/s, 0.6 s |
| --- | --- |
| release 0.4.0 | 124 s |
| window and fragments, with an abort when the urgent offer is answered | 2.7 to 4.8 s |
| abort when the offer is sent, so that the link is empty for its payload | 2.1 to 2.7 s (24 files) |

An abort in the middle of a block would waste up to 256 KiB each time, so the receiver keeps the fragments in memory, also across contacts. That
is simpler than a second order of payloads, and lets contacts that are shorter than a block make progress. It is lost when the receiver restarts, because the
stores know only whole blocks.

## The window and BBR

I assumed that a window above TCP cannot disturb it. But BBR leaves its startup only after three rounds with data waiting in the socket, and on a long link the
window leaves none there. `ss` showed a pacing gain of 2.89 for whole contacts, and a short queue dropped 26% of the bytes.

| link, queue | window alone | socket held at 90% of the rate for 4 target delays | and CUBIC above 1.2 s |
| --- | --- | --- | --- |
| 64 kbit/s, 0.6 s, 0.5 s | 0.64 | 0.77 | the same code |
| 256 kbit/s, 0.6 s, 0.3 s | 0.85 | 0.90 | the same code |
| 2 Mbit/s, 0.6 s, 0.2 s | 0.93 | 0.90 | the same code |
| 2 Mbit/s, 2 s, 0.5 s | 0.53 | 0.77 to 0.83 | 1.00 |
| 64 kbit/s, 5 s, 2 s | 0.52 to 0.67 | 0.57 | 1.00 |
| 2 Mbit/s, 5 s, 2 s | 0.66, and unfinished once the window grew faster | unfinished | 1.21 |
| 22 kbit/s, 1.8 s, 2 s | | 0.82 | 0.75 |
| 2.4 kbit/s, 1.8 s, 2 s | 0.82 | 0.79 | 0.74 |

My first hold began whenever samples were slow. At 5 s that was during the ramp, BBR kept the low rate, and 2 Mbit/s carried under a fifth of its file in 8 minutes. It
now waits until the window has stopped growing. BBR also stops for a round trip every 10 s, which is half the time at 5 s, hence CUBIC. That makes the bare BBR stream an
easy baseline in those rows. CUBIC costs about 5 points on the thinnest links, and was not measured with random loss.

## Timeouts and redials

With one-sided timeouts, a station's setting would not slow the base's heartbeats. The longer timeout therefore applies to both, and the heartbeat is a tenth of it.
A link of 0.6 s gets 64 s by itself, and a redial after 16 s, which outlasts TCP's recovery from an outage of 6 s. A link of 50 ms keeps 2.5 s, and there a new connection beats
TCP's backoff (ratio 1.14 to 1.37). A node that has raised `contact_timeout` on a fast link now notices a dead one later, unless it is sending.

Attempts still overlap, because one that began during an outage can hang. None starts while a handshake has received a byte recently, and only one at a time repeats its SYN.
The mutual dial at 9.6 kbit/s went from over 300 connections and no file to 4 connections and 21 s.

## What stands in the way

- **A queue that holds more than an outage.** The test link keeps delivering its queue while it is "down". With 20 s of queue at 9.6 kbit/s, a bare stream hardly notices an
  outage of 6 s, and courier, which keeps about 2 s there, reaches 0.45 to 0.74. A longer queue is exactly what the urgent file must not wait behind.
- **The start.** A contact needs about seven round trips and 8 kB before its first payload: TCP, TLS, the handshake message, the hello, the comparison, the capacity and the offer.
  That is most of the gap at 9.6 kbit/s without outages (0.83). Sending the hello with the handshake message would save one round trip.
- **Headers.** A fragment of 1,300 bytes costs 87 more, and its pong and the acknowledgement of that up to 131.

## Short outages

The case `short_outages_discard_blocks` took 239 to 247 of its 300 s. Its link is down for 6 s in every 26, and needs 176 s for the file. `ss` once a second showed two causes.

| change | seconds |
| --- | --- |
| none | 239 |
| the flight window ignores the pings that span one silence, instead of falling to one packet | 226 |
| and TCP's backoff stays below 1.5 target delays, instead of resuming 3 to 8 s after the link | 191 to 198, five runs |

My first version subtracted the silence from those pings. Some then had a round trip near zero, and the window grew to 20 s of the link. The second ignored every silence, and never learned a round trip that had become longer.
`TCP_RTO_MAX_MS` needs Linux 6.15. A link with a budget does not use it, because it would pay for each attempt, and neither does a fast one, whose rate may fall so far that the attempts fill it.
