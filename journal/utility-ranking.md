# Rank transfers by rollouts of the base's windows

Superseded by [path-booking](path-booking.md).

## Problem
The prototype ranked a file by the arrival times of its holders alone. But in `govan` the windows in
which relays arrive at the base add up to about 400 GB a day, which is the load. A relay that is loaded
twice at the station delivers half of it on arrival, and the rest hours later. Which half depends on
what other relays have delivered first. An arrival-time model cannot see that, nor that backups of five
different relays cost almost no window, because at most one is needed.

Figures are the geometric mean of `byte_p99` in hours over seeds 1 to 5, with small files merged (to
200 MB, 500 MB or 1 GB) to fit the CPU budget. Each row changes one thing against the configuration of
its own sweep, so compare within a row only. Settings that should not matter moved `govan` by about
0.4 h, `funnel` by 1.5 h and `acklag` by 3 h; treat smaller differences as noise.

## Designs
| design | govan | acklag | funnel |
| --- | --- | --- | --- |
| max-flow bound | 17.4 | 40.9 | 34.9 |
| `first`: oldest first, a copy counts as a day | 76.9 | 105.4 | 77.4 |
| rollouts with capacity, first version | 27.0 | 58.6 | 62.2 |
| final, with about two thirds of the link bytes on govan | 28.0 | about 60 | 57.0 |

A mean-field version (expected bytes ahead in each relay's queue) was considered and not built: it
loses the correlation that when one holder fails, all the files that it shared queue on the next.

Nearly all of the gain came with the first version. The later work made one set of constants serve
all scenarios, and cut link bytes and CPU time.

## What each idea gained
| idea | scenario | without | with | kept |
| --- | --- | --- | --- | --- |
| dual prices of full windows | govan | 28.8 | 27.4 | yes |
| cost rate of age^4, not age^2 | govan | 28.1 | 27.3 | age^3 |
| exponential, not Gaussian, chance of a later copy | govan | 28.1 | 27.4 | yes |
| windows 1.4 times their learned size | govan | 27.3 | 26.9 | 1.2 |
| time scale follows the backlog's age | weather, 3 seeds | 53.5 (median 26.1) | 50.0 (17.3) | yes |
| time scale from half the median trip | funnel | 60.1 | 54.3 | 0.6 |
| time scale follows the age of base news | acklag | 66.7 | 60.6 | yes |
| discount others' hand-offs when the peer meets the base | funnel | 59.7 | 57.1 | yes |
| 6 plans per contact, not 2 | govan | 27.3 | 27.2 | no |
| 4 times the samples | govan | 28.1 | 27.9 | no |
| quarter and half copies of fresh parity | govan; acklag | 27.3; 72.0 | 27.2; 76.6 | no |
| a bonus for any useful byte, for data yet to come | govan | 27.8 | 29.1 | no |
| concave value, for the option to wait for a better relay | govan | 27.5 | 27.2 | no |
| base pulls oldest first, not by gain | govan | 27.3 | 27.3 | no |
| cost rate falls for very old files | acklag | 60.6 | 56.9 | no |

The last one wins by giving up the oldest 1% of bytes, which `byte_p99` does not see and a user does.
The other losing variants are in commit aa20c26, selected by `T_NAME` environment variables.

## Wrong guesses
- **Pessimism is safe.** Windows at 0.7 of their size gave 31.2 h against 28.1, and a 20% failure
  probability 29.6: backups of old files then displace first copies.
- **Spreading parity thinly pays.** A file needs all its shares, so it arrives with the slowest. Fresh
  parity still matters, because any two cut copies combine.
- **The forecast is the limit.** Given every relay's true future windows at the base, the planner went
  from 27.8 to only 25.8 h. The bound also knows the future station and depot contacts. Planning against
  sampled future loads is the largest idea not built; its two cheap substitutes, the bonus and the concave
  value, gained nothing. Leaving out the files of the first 3 days gave 25.6 h, so learning costs 2 h too.
- **A fixed time scale is enough.** At 10 h, `funnel` took 69.9 h against 62.5: the policy assumed that a
  later copy would come soon, and let a backlog grow.
- **A limit on the cost rate is harmless.** It let normal files starve bulk files, which a test found.
  The weight of a bulk file now grows beyond the limit.

## Speed
Full-size `govan` first took 189 CPU seconds, and 91 after these changes and fewer samples: an idle contact
keeps its plan for 30 minutes; small cohorts that the peer cannot use are left out; holders of whole
copies are read from per-record bit masks; the earliest holder is found without a branch. They were
measured only together. `tenfold` took 516 CPU seconds and 3.5 GB.
