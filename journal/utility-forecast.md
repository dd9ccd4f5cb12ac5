# Forecast relays as competing hazards

Superseded by [replay-forecast](replay-forecast.md).

## Problem
The ranking needs samples of when each relay reaches the base, and with what capacity. The prototype was
handed true delays. A real node has only gossiped visits, in which the long trips are still open, and
whose news of the base is hours or days older than its news of the station.

## Design
A relay's state is its route class, its last event, whether that event was a repeat (a departure), and
its stops since. Three events compete, each with a piecewise constant hazard on logarithmic bins. This
gives censoring, priors and conditioning on silence one mechanism, with a separate news time per event.
Replaying similar past trips was considered and not built: at first it sees only the fast ones.

The route class uses only earlier visits, so the start of every history is a sample of a new relay.

## Measurements
Geometric mean of `byte_p99` in hours; method and noise as in [the ranking entry](utility-ranking.md).

| idea | scenario | without | with | kept |
| --- | --- | --- | --- | --- |
| hand-offs of all relays fail together in a quarter of the samples | funnel; govan | 80.0; 27.3 | 62.5; 27.2 | yes |
| a relay's own rates beside its kind's | govan; hyccups, 1 run | 28.2; 492.5 | 28.1; 488.1 | yes |
| a relay that stops meeting the base loses its class (measured with three constant changes) | route-change, 3 seeds | 64.7 | 44.8 | yes |
| prior median 7 h, not 12 h | govan | 27.3 | 27.4 | no |
| prior median 24 h | govan | 27.2 | 27.7 | no |
| prior weight 0.4, not 1 | govan | 27.2 | 27.7 | 1.5 |
| common random numbers for relays that left together | convoy, 3 seeds | 74.4 | 74.5 | no (aa20c26) |
| reject samples that contradict later silence | 16-relay dropout, held files, 4 seeds | 130 to 146 | 125 to 163 | no (f3c182c) |

Daily patterns, weather and the first days have [their own entry](daily-patterns.md).

## Failures
- **Everyone left the file to the others.** With independent hand-offs, ten holders made delivery look
  certain, so none paid the link price: `funnel` took 122 h at a price of 0.5 and left files
  undelivered. Hand-offs share the same trucks, so their success is now correlated.
- **Silence became a verdict.** The first posterior of failure put a punctual truck that was three days
  late at over 99%, which a unit test caught. It also counted silence at the station when the base had not
  been heard of. It now uses base news only and stops at 50%. Its own gain is within noise.
- **Link bytes are not capacity.** A contact that ran idle gives only a lower bound, so visits record
  whether they were cut, and capacities are Kaplan-Meier estimates.
