# Judging a scheduler on fleets that it has not seen

**Problem.** `utility` won on the generator that it was tuned on, and only tied the best baseline on fleets of another
structure. The sweep that compared it with the baselines was a set of scripts for fixed presets and took 17 CPU hours, so nobody
would run it while changing the scheduler.

## The families

`random` follows the Python program with which the problem was found. It has its own random numbers, so only the distributions
agree. Quartiles over seeds 1 to 40:

| | contacts | relays | median Mbit/s | GB a day that the base's links can carry |
| --- | --- | --- | --- | --- |
| Python | 7,024; 11,124; 21,693 | 68; 69; 70 | 91; 144; 247 | 737; 1,023; 1,413 |
| `random` | 4,810; 9,449; 17,600 | 35; 69; 69 | 93; 147; 276 | 770; 1,035; 1,226 |

A fleet is drawn again until plausible rates give it the drawn utilization. The complications of `random-wide` are drawn before
that loop, because the loop would otherwise discard mostly the hard ones.

## An attainable reference

A ratio to the bound does not say how much is left, because the bound drops data without an ack. `cgr` books one copy on the
true plan, and runs as a policy under the real admission rules. It also books each relay's disk until the ack can return. On Python
seed 56, where the released `utility` took 200 h, it takes 38.1 h against a bound of 32.2 h, with files merged to 4 GB.

On Python seeds 2, 3, 5, 6, 9, 11, 14, 15 and 16, at full size (geometric means):

| `cgr` against | ratio |
| --- | --- |
| `protocol-bound` | 1.16 (1.03 to 1.48) |
| the best of the six classic baselines | 0.62 |
| the best of all eight | 0.72 |

Tuned, `timetable` or `rapid` beat all six classic baselines on each of the nine. An earlier experiment had found the timetable
weak on such fleets, at its defaults. These nine are the seeds up to 16 whose searches finished within a time limit, so they
are not a random sample.

## The cost of hindsight

The goal was 100 fleets in 20 minutes on a 32-core VM, or 384 CPU seconds a fleet. Only the best baseline of a fleet has to be
known precisely, so all searches share a deadline, and a run is abandoned once 1% of the bytes have missed it. An abandoned run
has no latency by which a descent could move; it is ranked by how long it met the deadline. The searches advance in rounds, so
that all runs of a round are parallel and the result does not depend on their order.

| version | Python seeds | CPU s | finished |
| --- | --- | --- | --- |
| deadline 1.5 times the best; all references and `utility` | 1 to 24 | 9,150 | only the 2 excluded fleets |
| 1.25 times; a second pass only for leaders; no ranking for relays that get nothing; bound and `cgr` | 1 to 16 | 390 | 16 |
| the same, then `classic` | 1 to 16 | 4,150 | 12 |
| the same, then `learned` and the rest of `classic` | 1 to 16 | 4,400 | 11 |

So the goal is missed: all references take over 560 CPU seconds a fleet. The wrong guess was that a run costs 3 to 5 s, as on
seed 2. Seed 7 has 24,000 contacts and takes 13 s for one merged run of `fixed-code`, of which 37% was ranking. In later profiles
no part dominated: gossip 18 to 29%, claimed space 18%, hop counts up to 20%, publishing 12%. All of that is the daemon's own code.

Searching on the first week only would be about three times cheaper. It was not built, because a weaker baseline flatters the
policy. Instead every run is cached under a digest of its scenario, and a policy's under a digest of the executable too, so the
cost is paid once.

## What the random fleets contain

A `random` fleet has 12 to about 60 relays on shuttles, stages, one-way circuits and local loops. Depots, timetables,
daylight hours, small disks on the carriers, storms, a change of routes and a dropout each occur in some fleets. It is
offered 400 GB in 1,000 files a day for 21 days. Its link rates are scaled so that this is 30 to 70% of its estimated
capacity.

A `random-wide` fleet also has each of these with a probability of 0.3:

- small disks on the feeders and the depots;
- a circuit whose return takes 5 to 8 days without any contact;
- encounters of 20 to 120 s between vehicles that pass each other;
- radio gaps in a third of the contacts;
- vehicles that stay connected for up to 2 h while parked;
- no `kind` labels;
- three bursts, each with nearly a day's bytes in one hour;
- one or two further stations, which share the workload.
