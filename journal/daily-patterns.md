# Forecast in operational time

Superseded by [replay-forecast](replay-forecast.md).

## Problem
The forecast knew neither the time of day nor weather, and about half of the late bytes of some `govan` seeds are from the
first days, while it learns. A latency run costs 30 CPU seconds and has 3% of noise, so variants were first scored alone:
at random contacts of a run without payload, a node predicted whether each relay would meet the base within 3, 6, 10, 15, 22
and 32 h. Figures are the station's Brier scores (lower is better) on 2 or 3 seeds. Commit cf40b92 has the variants.

## Daily patterns and weather
Durations are measured by a clock that advances with the rate of contacts at each hour of the day, learned per vehicle kind.

| after day 3.5 | `govan` | `daylight` | `weather` |
| --- | --- | --- | --- |
| real time | 0.0715 | 0.0807 | 0.0860 |
| one clock for all states, from the hours of departures | 0.0789 | 0.0812 | 0.0924 |
| that clock only for stays at a station or the base | 0.0688 | 0.0787 | 0.0846 |
| and one for trips, from the hours of arrivals | 0.0723 | 0.0646 | 0.0873 |
| **clocks for stays and trips, from contacts per hour of exposure** | 0.0703 | 0.0626 | |
| stay clock, and a storm inferred from a kind's missing departures | 0.0695 | 0.0792 | 0.0851 |

Counting events without their exposure fails: arrivals follow departures, so trips of constant length appear to have a
pattern. Storms add nothing, probably because each relay's own silence already lengthens its forecast. The score cannot see
correlation between relays, and the latency of that variant was not measured. A prior weight estimated from the dispersion
of the hourly counts scored the same as a constant one.

A better score buys little latency ([method](handoffs-and-convoys.md)):

| effect of the clocks | tail | `byte_p50` | link bytes |
| --- | --- | --- | --- |
| `daylight`, seeds 1 to 3 | -2.4% ± 1.0 | -4.1% | -6.7% |
| `daylight`, seeds 5 to 7, final ranking | +0.5% | -2% | -8% |
| `weather`, seeds 5 to 7, final ranking | -1% | -1% | -2% |
| `govan`, seeds 1 to 3 | 0.0% ± 0.7 | -0.8% | -0.1% |

On `acklag` the tail was 3.6% longer in one comparison and 3.1% shorter in another.

## The first days
On `govan` the score for 10 h is 0.218 on the first day, 0.105 up to day 3.5, and 0.082 later. The first day is near
the 0.25 of a coin, because the station does not know which relays go to the base. No prior changed much:

| up to day 3.5 | `govan` | `funnel` |
| --- | --- | --- |
| unchanged | 0.1196 | 0.0824 |
| trips and stays at the base's end are a prior for the station's end | 0.1159 | 0.0782 |
| a relay that returns without meeting the base is classified at once | 0.1186 | 0.0805 |
| one rate per relay for its stays at both ends | 0.1187 | 0.0824 |
| hazards smoothed across bins, with a prior weight of 4 | 0.1177 | 0.0847 |
| a state of its own for a relay's first contact | 0.1205 | 0.0883 |
| prior median 7 h | 0.1210 | 0.0991 |

The first three together changed the tail by -1.5% ± 0.7 on `govan` and +1.1% ± 1.0 on `daylight`. None was kept.

## Other failures
- Latin hypercube samples of a relay's first event: tail -1.7% on `funnel`, but +2.1% on `govan` and +2.2% on `convoy`.
- A parked truck that is no longer heard of has probably left, which the model ignores. The resulting error of its
  probabilities was at most 0.06 up to 10 h of silence and 0.13 beyond, so no remedy was built.
