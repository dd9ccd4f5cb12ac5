# Leave room for the oldest file, and split only what the relays can hold

This replaces the relay's half of [admission.md](admission.md).

## Problem
One file of 34 MB jammed a 32 MB disk for good: the relay took 7/8 of its quota in pieces that no ack would ever free.
Two stations with 7 MB files and two relays of 5 MB delivered nothing in 14 rounds of real processes.

While looking for a proof, a deadlock without any oversize file appeared. Two feeders take X and Y. A carrier takes half of Y,
and Y's feeder is lost. The carrier has no room for X, and the other feeder none for Y. Each step obeyed "the whole
file must fit", so no rule that looks only at one disk can prevent it.

## Options
`TestNoFleetStopsProgressing` draws relays of 5 to 24 MiB and files of 1 to 16 MiB, cuts contacts, restarts stations and
loses relays, and then runs perfect contacts until 40 days bring nothing. These are the stuck fleets among 100 of each
shape, on seeds 1000 to 1099, which were not used during development. The released rule had a base without a limit,
and the others one of 17 to 40 MiB.

| rule | 1 station | 3 stations | 2 stages | 3 stages | 2 stations, 2 stages | all |
| --- | --- | --- | --- | --- | --- | --- |
| released | 19 | 25 | 42 | 45 | 38 | 169 |
| routes and splits, without claims | 0 | 0 | 4 | 5 | 7 | 16 |
| with claims (chosen) | 0 | 0 | 0 | 1 | 0 | 1 |

The last two rows excuse a fleet whose split is suspended because the relays that remain cannot hold its file. The
released rule has no such state to excuse. The case of two stations now delivers all four files in 5 rounds.

| not built | why |
| --- | --- |
| The base grants every large file its turn. | It is sound for any number of stations, but costs a round trip before a file leaves, which is weeks with a USB disk. |
| A fixed reserve on each relay. | The reserve must be as large as the file, and each lost relay can strand one partial file in it. |
| Partial sets stay provisional, and can be dropped. | It is eviction by another name, and the scheduler spreads partial sets on purpose. |
| The station expires a stuck file and accepts it again. | Both IDs could be delivered. |

## What the search found
Each of these was a wrong guess in the first design.

| stuck state | fix |
| --- | --- |
| A feeder filled up before a claim arrived, and the carriers then refused its file for the sake of that claim. The rule itself made this deadlock. | Priority inheritance. A timeout would have stalled an ordinary fleet for weeks. |
| Inheritance on every relay let a copy take the space of a file that was half way through. | Only relays that the blocked holder may need inherit. |
| A carrier served only the station of the first feeder that it met, so the other station never learned its quota. | A relay serves the stations of all relays that it carries for. |
| A split ranked by the time of its request waited for older files that waited for it. | It starts only after them, and then precedes everything. |
| Protective copies of files that could not travel took half of a feeder. | They must leave 7/8 free. |
| After a loss, old assignments used up the remaining disks, and pieces without a route counted towards k. | Broken routes are dropped, and such pieces do not count. |

The released `utility` policy also fails the search, with relays that are empty and are offered nothing. So the argument
has to assume that a policy eventually offers every file.

## Cost and what remains
A split starts later than before: two files through three small relays take five rounds instead of four, and relays that
each come only once no longer carry one. The one stuck fleet (three stages, seed 1017) had lost and replaced both
feeders. A replacement holds a whole file that cannot pass the split, and has no room for its own assignment.
[stranded-pieces.md](stranded-pieces.md) traces that fleet, and returns to the relays that come only once.
