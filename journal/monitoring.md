# Monitoring a fleet of which only the base is reachable

Timings are from `bench/status_latency.sh` on a 32-core VM that was running other jobs (load average 15
to 50), with 300,000 files pending at a station.

## Carrying health to the base
A relay's profile already has its disk use and contacts. Putting its file counts in the health record
too would change that record at every contact, so a relay reports only what rarely changes: version,
clock skew in whole minutes, damaged pieces and warning codes. A station adds its backlog: 118 bytes
with the signature, without warnings. Messages can contain paths, and relays can read the record, so
only codes travel. The record is published when a contact starts, so an idle node writes nothing.

The cost is pessimism: unless a contact lasts a minute, the base sees the station's exposure from before
the pickup.

The first end-to-end test of this found a bug elsewhere. A node published its first profile before it had
measured its disk, so the base showed "0 B of 0 B" until that node's second contact.

## Counting unprotected files
`status` should answer within 100 ms, and the same count precedes every contact of a station.

| design | `courier status` |
| --- | --- |
| empty station, for reference | 12 ms |
| evaluate every file per request | 99 to 147 ms |
| **above 2,048 files, evaluate in the background every 10 s if anything changed** | 13 to 21 ms |

No file had a holder in this run, which is the cheapest case for the evaluation. Small backlogs stay
exact, because a user who has just sent a file expects to see it.

## Charts
Sampled time series would need their own store, would write while idle, and would be wrong under the
emulator's jumping clock. The charts are instead computed from what the node keeps anyway: acceptance
and delivery times, and the relays' gossiped contacts. That takes 1.1 s for 300,000 files, so the result
is reused for 30 times its cost (20 ms per page). Expired files are absent from the backlog chart.

## Overdue relays
The rule is silence beyond twice the relay's own longest gap, between 2 and 14 days. It was checked on an
emulation of `dropout` (every 20th file, `--scale 0.002 --offered-days 13`). The base showed 7 to 15
overdue relays, about as many before the ten relays vanished as after. The first guess was that slow
gossip caused false labels. Comparing 65 snapshots of the page with the contact plan showed otherwise:

| | really silent for 48 h | not silent |
| --- | --- | --- |
| labelled overdue | 637 | 28 |
| not labelled | 161 | |

Relays in that scenario are often out of contact for days. The label is true but too common to notify
anyone, so the example alert also requires 7 days of silence.

## Prometheus library
`client_golang` adds 2.4 MB to the stripped binary (16.5 to 18.9 MB) and about 2 ms to each command
(100 starts: 1.02 to 1.08 s without it, 1.21 to 1.34 s with it). It stays, because it handles escaping
and format negotiation and provides the process metrics.

## Time left in a contact
The scheduler plans one transfer at a time, so it does not know a total. A relay instead computes the
bytes that would give both sides k pieces of each other's files, and divides by the last 10 s of
throughput. For 30 MB through a proxy limited to at most 100 kB/s it showed 6 min, against 5 min at
exactly that rate. It overestimates when the policy sends less, and underestimates at a station when
the relay also carries another station's files. Its accuracy has not been measured on a full scenario.
