# Keeping the baselines honest

**Problem.** A ratio against a baseline is only as good as the baseline. Each gets courier's acks, resume, admission,
pulling base and urgent-first order, and the replicating ones get fresh parity too. Even so, the first versions were too
weak in three ways, each found by comparing with the prototype's figures or by reading the chosen parameters. Figures are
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

## Wrong guesses

- Least-sent epidemic was expected to be the strongest on real file sizes, and on govan seed 1 it has 37.7 h. Over seeds
  101 to 105 its median is 56.6 h, behind `fixed-code` (46.6) and `prophet` (48.2), which use a fifth and two fifths of its
  link bytes. On acklag the best is the daemon's own `first` (99.2). So the best baseline is chosen per seed.
- MaxProp, the classic to beat, stays within 3% of epidemic on govan's medians. With one destination all files on a node
  have the same path cost, so only hop counts order them.
- Full disks were expected to make flooding cheap to simulate. Declined offers are repeated every minute, so `epidemic`
  needs 441 CPU s on `small-disk` with 30,000 files, where `utility` needs 55. Only `custody` was tuned there.
