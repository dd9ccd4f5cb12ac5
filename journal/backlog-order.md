# Drain a backlog by age only with spare capacity

Superseded by [path-booking](path-booking.md).

## Problem
After the 14 days of `blackout`, the excess of `utility` over the bound is more than half that of
`custody`. On `three`, the plain policy `first` is faster. After an outage the time scale is long, so the
cost rate hardly tells the oldest files from those half a day newer. A window then carries first copies of
newer files, not backups of the oldest, and one slow or lost carrier sets `byte_p99`.

## Options
Geometric means of `byte_p99` in hours. Files are merged to 500 MB, except in `three`.

Commit 7344e85 multiplies a rank by age^8, from half the overdue age up to 3.5 time scales.

| scenario | seeds | bound | baseline | default | steeper |
| --- | --- | --- | --- | --- | --- |
| blackout | 6 to 10 | 346.8 | 391.8 (`custody`) | 379.9 | 374.4 |
| three | 1 to 20 | 62.0 | 65.3 (`first`) | 69.0 | 66.3 |
| govan | 1 to 3 | | | 27.2 | 27.5 |
| weather | 1 to 3 | | | 46.0 | 58.0 |
| govan at 1.8 times the load | 1 to 3 | | | 56.8 | 92.8 |

It was removed. Backups of old files use the capacity that would drain the queue, so more files become
old. That costs little once, after a blackout, and much where backlogs recur or never end.

| other option | result |
| --- | --- |
| the same from the full overdue age | blackout 367.8 against 373.2 (seeds 1 to 5), three unchanged; not run under load |
| an age term only when the peer is the base | three 66.5 against 67.3; blackout 371.4 against 371.6 |
| no link price | three 67.5 against 67.2; dieselnet 1,103.6 against 1,103.4, with a bound of 1,099.6 |
| cohorts a quarter as large | three 67.7 against 67.3 |

## Choice
The steep order fails only where a queue exists, and a station can see that in its own visits: nearly all
its link bytes are then in contacts that end during a transfer. So the exponent falls to 0 as that share
rises from 50 to 80%. Hours on `three`, seeds 1 to 20:

| with spare capacity | `byte_p99` | `byte_p50` |
| --- | --- | --- |
| policy `first` | 65.3 | 21.5 |
| no change | 68.7 | 20.9 |
| a short time scale | 68.9 | 20.9 |
| the same, and three times the limit of the cost rate, which would change every fleet | 64.5 | 21.3 |
| rank times age^8 | 64.5 | 22.6 |
| age^4 | 64.8 | 22.3 |
| **age^4, beyond 4 median delays** | **64.8** | **21.4** |

The first version took `small-disk` from 152 to 183 h, and its median from 30 to 71 h: its links are idle
because its disks are full. The order now applies only if the whole backlog fits in half of the peer's quota.
`blackout` has no spare capacity while it drains, so its miss remains.

## Wrong guesses
- **Flooding is optimal with three relays.** Many of their windows are full, and least-sent `epidemic`
  takes 70.2 h. 1% of the bytes is 4 GB, so one cut decides a seed.
- **On `ion-cgr-test`, files accepted during a contact wait behind useless copies.** Some do, but sending them
  earlier only took `byte_p50` from 4,250 to 4,139 s, against 3,894 s for `epidemic` (seeds 1 to 20).
