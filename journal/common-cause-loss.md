# Forecast the loss of several relays from one cause

Superseded by [replay-forecast](replay-forecast.md).

## Problem
`TestDeadOrAwayRelays` passed on one seed, and failed when padding changed piece sizes by 0.07%: the files
that ten vanished relays held took 63.7 h, against 31.7 h with the death oracle. Over 12 seeds the ratio
was 1.33, so the test had passed by chance. It had also been eased from 16 to 30 relays, on the argument
that a ratio of 1.17 measured overload. That argument was wrong: it measured this flaw.

With idle links, a station gives a file to the next five or six relays. Under independent failures that
is safe, so it stops. But relays that meet a station one after another share a route, a storm and a
crevasse. The station then learns of the loss one relay at a time, as each becomes overdue.

## Options
Geometric means in hours of `byte_p99` of the held files, over seeds 1 to 12 of the test's two fleets.
The two groups of rows used slightly different ranking constants.

| design | 30 relays | 16 relays |
| --- | --- | --- |
| independent failures | 70.1 | 126.6 |
| the same with the death oracle | 52.8 | 107.3 |
| in 1 of 12 samples, every relay last heard of before a random time is lost | 40.2 | 115.2 |
| in 1 of 6 samples | 39.4 | 106.2 |
| | | |
| independent failures | 69.4 | 121.3 |
| runs of consecutive relays; news refutes a run, but silence is no evidence | 54.4 | 123.5 |
| the same, weighted by silence; 0.02 outages per median delay | 43.1 | 88.6 |
| **0.05** | **39.8** | **94.1** |
| 0.15 | 38.2 | 92.8 |
| 0.15, with the square root of the likelihood ratio | 39.5 | 98.5 |
| 0.05 with the death oracle | 38.6 | 89.4 |

The prior alone spreads spare copies over time, which is enough while links are idle. With six survivors
there is no spare capacity, and only evidence helps: five silent relays make the sixth suspect before it
is due. The chosen design beats the earlier oracle, which knew only the five relays that were destroyed.

On `dropout`, seeds 1 to 8, held files took 31.6 h without outages, 29.2 h at a rate of 0.01 and 27.4 h at
0.05. New files took 26.8 and 26.9 h.

On 20 seeds, rates from 0.05 to 0.4, a growth of 0.97 and four times the samples were all within 7% of each other.
One seed's ratio to the oracle has a standard deviation of 10 to 20%, because a single contact decides it.

## Costs
- Repair displaces new files on the fleet of 16: they take 87.0 h instead of 79.7.
- `govan` at 1.9 times its load takes 77.1 h instead of 75.5 (3 seeds, within their noise).
- Link bytes rise by 2% on the fleet of 30, and by 0.5% on `dropout`.

## Wrong guess
I expected `byte_p99` of all files on `dropout` to fall as well. It went from 29.9 to 29.6 h: on most seeds,
the slowest 1% of bytes are not from the dropout.

Only stations sample outages. They have the order of visits, and the source to repair from.
