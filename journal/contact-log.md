# The contact log, bottlenecks and what-ifs

**Problem.** Nobody could tell why yesterday was slow. The base already receives every node's last 128 visits, but forgot
them as they were replaced; a busy depot's span two days. And a what-if was noise: with one random stream for the whole
fleet, adding a drone moved every other trip, and `byte_p99` changed by -15 or +10 h depending on the seed.

## What to log

| option | for | against |
| --- | --- | --- |
| a new record kind with each contact's busy time | an exact rate for every contact | released relays drop it, and every node would keep a log until it is acked |
| collect the visits in the existing profiles (chosen) | no new byte on any link; works with released relays | a contact with idle time gives only a lower bound of its rate |

The first was not built. With the second, treating bytes / duration as the rate would show every leg at 100% use, and the
export would have exactly the capacity that was used. So an idle contact gets the median rate of cut contacts of the same
pair, and is marked as an estimate. Where a node was never cut, the report says "at least".

The estimate was checked by emulating a 12-node fleet for 3 days and comparing the base's log with the scenario. All 64 contacts
of the first two days were there. 32 of 34 cut contacts had carried 0.95 to 1.10 of their true capacity. For the 56 others, the
rule for a pair without a cut contact matters:

| rate of an idle contact | estimated / true capacity | median error factor |
| --- | --- | --- |
| its own bytes / duration | 0.24 | 375 |
| the median of the slower node's cut contacts (the first version) | 0.66 | 1.53 |
| the median of the faster node's | 0.81 | 1.36 |
| the highest rate of the slower node (chosen) | 0.88 | 1.35 |

The first version overlooked that slow contacts are the ones that get cut, so the base's median was that of the drones. With it,
the exported scenario had a simulated `byte_p99` of 23.2 h against the true 16.1 h. This is one run, on which the rule was also chosen.

Both ends report a contact, by clocks that can differ by more than it lasts, so matching reports by time would count it
twice. For each pair and day, all reports are taken from the end that has reported more bytes.

The log is one record log for each day. Retention removes whole files by count, so it does not depend on the clock.

## Naming the bottleneck

A minimum cut of the bound's flow was the first idea. It limits throughput, not latency, and the bound frees a disk without
an ack, so it would never name the disks of `small-disk`. Link use does not work either, because redundancy fills idle links.
`compare` therefore measures what the operator asks: it doubles each resource and simulates again, nine runs on a merged
workload.

## One stream for each vehicle

A stream is identified by the seed, the kind and route of the vehicle's group, and its number there. That alone was not
enough, because an arriving relay drew its peers from the list of parked relays, and one more entry changed the whole
sample. Each pair of visits now has its own key and the lowest keys are chosen, so a new relay displaces at most one peer.
Names no longer contain a fleet-wide index, which had changed the node IDs.
