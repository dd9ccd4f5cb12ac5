# A silent vehicle has left for the base, unless the base says otherwise

## Problem
With late acks, a station spent its contacts on files that were already delivered. The suspected cause was that vehicles on their
first circuit have no hop count. I checked the forecast against the outcomes instead: at each contact of the station, for each vehicle
that had called there, the predicted probability that it reaches the base within 50 hours, against whether it did.

| predicted | 0 | 0.25 | 0.5 | 0.75 | 1 | Brier score |
| --- | --- | --- | --- | --- | --- | --- |
| observed on field fleets, after day 8 | 0.01 | 0.14 | 0.36 | 0.74 | 0.98 | 0.03 |
| on `govan` | 0.06 | 0.43 | 0.52 | 0.78 | 0.93 | 0.10 |
| on `acklag` | 0.03 | 0.63 | 0.83 | 0.93 | 0.98 | 0.05 |
| **on the ten late-ack fleets** | **0.99** | 0.99 | 1.00 | 0.99 | 0.99 | 0.14 |
| the same before day 8 | 0.99 | 1.00 | 1.00 | 0.99 | 0.99 | 0.27 |

The forecast was sound elsewhere, and carried no information here. The cause is survivorship. A station has recent histories only of
the vehicles that stayed near it. Every replay therefore returns to the station, the station's own log contradicts that, and the
only explanation left is a breakdown. It does not end after the first circuit: at 15 to 25 contacts a day, the 128 contacts of a
returning vehicle may no longer include its departure.

## Options
Latencies are from the [replay](arrival-curves.md), for the ten fleets and for 23 of our own `late-acks` family.

| option | ten fleets | own family |
| --- | --- | --- |
| neither | 1.73 | 1.65 |
| a correction in the planner: each blind day makes a holder more likely to have delivered | 1.37 | 1.43 |
| **the forecast explains silence by a departure while the base is silent too** | 1.34 | 1.39 |
| both | 1.34 | 1.38 |

The first row is the second with its correction set to zero, and not fitted again. The calibrated forecast makes the correction
needless, so it is gone. The Brier scores above fell to 0.014 and 0.044, and on our own family from 0.32 and 0.47 to 0.12 and 0.16.

The odds of a departure grow with the fourth power of the age of the base's report. Even odds at 40 hours raised the mean latency of
ordinary fleets from 0.55 to 0.57 of the bound, probably because a storm silences the base too. They are now even at 55 hours.

I did not try keeping the visits of stations and the base longer than other contacts. It would leave the old part of each history without
encounters, which a chain of hand-offs depends on.
