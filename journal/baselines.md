# Keeping the baselines honest

**Problem.** A ratio against a baseline is only as good as the baseline. Each gets courier's acks, resume, admission,
pulling base and urgent-first order, and the replicating ones get fresh parity too. Even so, the first versions were too
weak in several ways, each found by comparing with other figures or by reading the chosen parameters. Figures are
`byte_p99` in hours on seed 101 unless stated.

## Resends starved new files

`custody` sent oldest first, as a bundle agent does. Once acks take longer than the timeout, the station resends delivered
files forever, so the search chose a very long timeout and paid for it on every real loss. With new files before resends,
a short timeout only fills idle link time.

| `custody`, tuned | oldest first only | with `order=least-sent` |
| --- | --- | --- |
| govan | 58.8 (timeout 24 h) | 53.1 (12 h) |
| dropout | 66.3 (24 h) | 53.1 (6 h) |
| acklag | 225.2 (192 h) | 143.8 (6 h) |

This cost a target: `utility` has 30.5 h on that dropout seed, 0.46 of the first figure and 0.57 of the second. The
stronger baseline was kept. It is more than NNCP or bundle custody does.

## The search stopped in a local minimum

A full grid has up to 560 points for one baseline, so the search is coordinate descent on a workload merged to 8,000 files.
On `blackout` it gave far worse results than the prototype (381 and 374 h on seed 1). Draining a backlog needs oldest-first
order and late resends together; either change alone is worse. A second starting point costs one run unless it wins.

| blackout, files under 200 MB merged | one start | two starts |
| --- | --- | --- |
| `custody` | 495.6 | 403.4 |
| `fixed-code` | 509.8 | 401.1 |

## Optima at the edge of the grid

`spray` chose 16 copies, the largest value, on four of five govan seeds, and `prophet` the longest half-life on three.
With wider grids, `spray` went from 76.5 to 68.0 h on seed 102 and from 64.0 to 59.3 h on seed 104, but from 41.5 to 42.0 h on
seed 105, and `prophet` from 46.7 to 48.2 h on seed 101. So the winner on the merged workload is not always the winner at
full size: a tuned figure can be several percent above that baseline's true best.

## Parameters do not carry over between seeds

The first report tuned most baselines on seed 101 and kept those parameters. Ending a candidate's run once it cannot win
(`simulator.md`) made tuning on each seed affordable: all of the sweep is now 17 CPU hours. It gives the baselines
hindsight that `utility` does not have. The admission rules also changed between the columns, which matters on `small-disk`.

| median of seeds 101 to 105 | tuned on seed 101 | tuned on each |
| --- | --- | --- |
| `custody`, govan | 53.1 | 51.0 |
| `custody`, funnel | 121.8 | 116.6 |
| `custody`, acklag | 235.2 | 161.1 |
| best baseline, small-disk | 549.6 | 233.7 |
| best baseline, weather | 73.7 | 66.7 |
| best baseline, convoy, worst seed | 124.4 | 78.7 |

Tuning every baseline on every seed was estimated at 6 CPU hours, too low: `spray` on `chain` alone took 31 minutes for one
seed, because no candidate there delivers 99% and so none ends early. Only those near the lead on seed 101 are tuned again.
That rule failed on `convoy`, where `spray` and `epidemic` were 1.6 and 1.8 times the leader on seed 101 and yet led on three
other seeds, so all are tuned there. `shared` shows the same pattern at 1.3 times, and was not repeated.

## Merging files changes the ranking

The plan was to rank all baselines with files under 1 GB merged, and to run the best two at full size. That would have
missed `first` on govan seed 105, where it is last when merged (85.0) and best at full size (37.1).

| merged / full size | runs | lowest | median | highest |
| --- | --- | --- | --- | --- |
| `custody` | 29 | 0.98 | 1.00 | 1.11 |
| `spray` | 29 | 0.96 | 1.01 | 1.16 |
| `epidemic` | 23 | 0.94 | 1.03 | 1.15 |
| `prophet` | 17 | 0.97 | 1.00 | 1.08 |
| `maxprop` | 18 | 0.98 | 1.02 | 1.20 |
| `fixed-code` | 30 | 0.75 | 1.00 | 1.05 |
| `first` | 23 | 1.01 | 1.22 | 2.29 |

So `first` is not merged, except on `small-disk`, where a full-size run was stopped after 10 minutes. `epidemic` and
`maxprop` run at full size if they are within 1.2 times the leader, and the others within 1.05 times. Those factors were set
before most of this table existed, and its last column shows that 1.05 can miss a winner.

The 0.75 is `fixed-code` on convoy seed 105: 57.7 merged, which excluded every rival, and 77.2 at full size, where `spray`
has 61.3. The selection is therefore repeated with the full-size results, which added 12 runs.

## Noise

Between two commits that change no baseline's rule (padding of pieces, one byte of each profile, the reaction to urgent
files, admission), 52 runs with equal parameters moved by 0.6% in the median, and three by 10% to 16%. A ratio within a few
percent of its target, such as 0.52 against `custody` on dropout, could fall on either side with other seeds.

## Targets that no policy can meet

`report.py` puts `protocol-bound` in the place of `utility` and tests the target again. On all five seeds that rules out half
of `spray`'s `byte_p99` on funnel (36 h against a bound of 43 h), half the excess on the ION plan, and 1.2 times the earliest
arrival of urgent files on both plans.

## Wrong guesses

- Least-sent epidemic was expected to be the strongest on real file sizes, and on govan seed 1 it has 37.7 h. Over seeds
  101 to 105 its median is 56.6 h, behind `fixed-code` (46.6) and `prophet` (48.2), which use a fifth and two fifths of its
  link bytes. On acklag the best is the daemon's own `first` (99.2). So the best baseline is chosen per seed.
- MaxProp, the classic to beat, stays within 3% of epidemic on govan's medians. With one destination all files on a node
  have the same path cost, so only hop counts order them.
- Full disks were expected to make flooding cheap to simulate. Declined offers were repeated every minute, so `epidemic`
  needed 441 CPU s on `small-disk` with 30,000 files, where `utility` needed 55.
- Quotas were expected to tighten the bound on `small-disk`. They changed one seed, from 38.2 to 41.1 h, because a flow frees
  a disk as soon as it passes the data on. The real limit is that a relay keeps data until the ack returns. That constrains
  overlapping intervals of arrivals, which we found no way to express as one flow.
