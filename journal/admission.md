# Admit a piece only if its whole file fits

## Problem
Relays never evict. A fleet whose disks hold k - 1 pieces of everything gets no ack, and stops.

## Options
| option | outcome |
| --- | --- |
| Reserve the last share of a quota for files that the relay can complete (the starting design) | Not built. It deadlocks when every incomplete file needs more than the reserve. |
| Accept only offers that complete a file | Not built. Chains of small windows could not pass a file on in parts. |
| Accept any piece if all that its file still needs fits now | Chosen. |

The chosen rule needs no bookkeeping. The incomplete file that was extended last fits. Its ack
restores at least the space that the one before it had, and so on. It costs at most one file of space.
It assumes that the station completes what a relay has started, so `utility` exempts that from prices.

A reserve remains for two cases outside the argument: files larger than a quota, and files that a nearly
full base may refuse to start while it waits for the rest of others.

## A bug in the reserve
`TestFullFleetKeepsDelivering` fills six relays and the base with incomplete files and loses five relays.
One seed in ten left 31 of 40 files undelivered. The relay had started files before it heard that the base
was nearly full, and the reserve then refused to complete them. The reserve now refuses a started file only
if that file alone does not fit at the base.

## The first policy
`first` needs no timeout to repair: each known copy counts as one day less of age, so a lost or lying
holder delays a file by a bounded time, and an idle link sends everything anyway. That makes it safe in
tests that last seconds, and slow: 77 h on `govan` against 52 h for least-sent epidemic (geometric
means of `byte_p99` over seeds 1 to 5, small files merged).
