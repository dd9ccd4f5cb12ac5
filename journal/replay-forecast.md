# Forecast the fleet by replaying its history

Superseded by [silent-vehicles](silent-vehicles.md), for silent vehicles.

## Problem
The old forecast gave each vehicle three windows, and assumed one arrival and one departure per stay. On random fleets
with up to eight windows per stop it saw a fraction of the capacity. [Booking whole paths](path-booking.md) also needs
a contact graph of the whole fleet, not the arrival times of single holders.

## Design
A vehicle's future is what followed a similar visit in some published history. The model is fitted again for every plan
from the ledger alone, so it survives restarts and needs no new record. Depots are recognized from their peers, and their
contacts come from the vehicles' replays. That makes it irrelevant that a busy depot's 128 visits span two days.

I considered shifting the whole past graph by some days, which keeps encounters consistent. I did not build it: with a
5-day ack lag the last five days of that graph are incomplete, and it forgets where each holder is now. Encounters are
instead paired between independent replays of vehicles with the same hop count.

## What went wrong
Figures are `byte_p99` in hours with 14 offered days and files merged to 1 GB. "Fleet n" is `random_fleet.py n`. They are
single runs, which vary by about 10% with any change. Each row also had the smaller changes of its step.

| flaw | how it showed | fix | effect |
| --- | --- | --- | --- |
| Nothing is known about a circuit for its first 5 days, so a station believed that no copy was moving | Days 3 to 6 were the whole tail | A vehicle that does not return is assumed to reach the base, and its trip repeats for the unseen vehicles. Together with the [limit on blind ageing](path-booking.md) | fleet 30: 201 to 64; fleet 29: 149 to 54 |
| After six rejected replays, the last one ignored contradictions, which resurrected lost vehicles | A truck left old files at the base to a snowmobile that had been silent for 6 days | Stall at the contradiction | `three`: 181 to 150 |
| "Origin" was the last *different* fixed peer, so a vehicle that stopped going to the base kept it for ever | Former carriers got first copies for 3 days | The origin is the previous stay | `route-change`: 69 to 41 |
| An overdue vehicle stalled right after its last report, so on a circuit it had never delivered | 20 to 40% of samples had no arrival, against about 2% in truth | It usually stalls where the reports first contradict it. Together with more donors and active hours | fleet 92: 86 to 56 |

I found the last one only by printing seven sampled arrivals beside the true one for each trip. That table was worth more
than any parameter search.

## Options
| option | result |
| --- | --- |
| Active hours, which pass slowly at night | 1.77 times the bound on 11 hard fleets, against 1.84 without. Within noise on presets. Kept |
| Snapping a replay to the same time of day after a long gap | -0.6% ± 1.4%. Removed |
| Penalizing analogs at the end of a history | 1.84 against 1.77. Removed |
| Raising the stall odds of vehicles last seen with several overdue ones | Identical results on all 16 dropouts of 30 relays. Removed; a correlated prior in the gain works instead |
| Prior odds of 0.4 that a stall never ends | -1.5% ± 0.9% in one design and +1.6% ± 1.1% in the next. Kept, as the cautious side |

An evolution strategy over 71 constants, with each multiplied or divided by up to 1.7, found almost no effect above twice its
standard error of 1.4% in 117 pairs of runs. The similarity distances are therefore round first guesses.

## What is left
With the true contacts in place of samples, the same planner reached 1.34 times the bound on 30 fleets, against 1.50 at
that time. Timetables on long circuits are the visible remainder: a vehicle has only one to three trips in its history.
