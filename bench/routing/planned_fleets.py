#!/usr/bin/env python3
"""Generate the families of field_fleets.py with a dispatcher's plan, from which the vehicles then deviate.

    planned_fleets.py NAME OUTPUT_DIR --seed N
    planned_fleets.py --list

The tracks are first drawn without weather or losses, and their contacts become plan.csv. Trips are then delayed,
stretched and cancelled, and vehicles are lost. The plan therefore foresees none of that.
"""

from __future__ import annotations

import bisect
import itertools
from collections.abc import Sequence

from field_fleets import FAMILIES, HOUR, MINUTE, Node, Range, Segment, World, derive_contacts, run_command

CANCELLED_SHARE = 0.07
MEAN_DELAY, MEAN_LONG_DELAY, LONG_DELAY_SHARE = 12 * MINUTE, 1.5 * HOUR, 0.1
LEG_DEVIATION, STOP_DEVIATION = 0.08, 0.2  # Of the logarithm of the ratio of the actual to the planned time.


class PlannedWorld(World):
    def find_departure(self, kind: str, time: float) -> float:
        """The dispatcher plans for good weather."""
        return time

    def add_losses(self, weekly_share: float = 0.03, replacement_days: Range = (3, 8)) -> None:
        """Every family here calls this last, so the tracks are complete."""
        self.plan = derive_contacts(self)
        for vehicle in self.nodes:
            if vehicle.speed_km_h:
                self.disturb_track(vehicle)
        super().add_losses(weekly_share, replacement_days)

    def disturb_track(self, vehicle: Node) -> None:
        planned, starts = vehicle.segments, vehicle.trip_starts
        vehicle.segments, vehicle.trip_starts, vehicle.intentions = [], [], []
        for _, segments in itertools.groupby(planned, lambda segment: bisect.bisect(starts, segment.start)):
            trip = list(segments)
            mean_delay = MEAN_LONG_DELAY if self.rng.random() < LONG_DELAY_SHARE else MEAN_DELAY
            departure = trip[0].start + self.rng.expovariate(1 / mean_delay)
            departure = super().find_departure(vehicle.kind, max([departure, *(s.end for s in vehicle.segments[-1:])]))
            # A trip that the weather delays for over half of its length is cancelled too.
            is_late = departure - trip[0].start > max(3 * HOUR, (trip[-1].end - trip[0].start) / 2)
            if self.rng.random() >= CANCELLED_SHARE and not is_late:
                vehicle.trip_starts.append(departure)
                vehicle.segments += self.stretch_trip(trip, departure - trip[0].start)

    def stretch_trip(self, trip: Sequence[Segment], delay: float) -> list[Segment]:
        """Return the trip with random durations. A vehicle makes up its delay in a rest of over 4 hours."""
        actual: list[Segment] = []
        for previous, s in zip([trip[0], *trip], trip):
            if s.start - previous.end > 4 * HOUR:
                delay = max(delay - (s.start - previous.end) / 2, self.rng.expovariate(1 / MEAN_DELAY))
            factor = self.rng.lognormvariate(0, LEG_DEVIATION if s.vx or s.vy else STOP_DEVIATION)
            start = s.start + delay
            actual.append(s._replace(start=start, end=start + (s.end - s.start) * factor, vx=s.vx / factor, vy=s.vy / factor))
            delay = actual[-1].end - s.end
        return actual


PLANNED_FAMILIES = {
    f"planned-{name}": family._replace(world_type=PlannedWorld) for name, family in FAMILIES.items() if name != "mass-dropout"
}

if __name__ == "__main__":
    run_command(PLANNED_FAMILIES, __doc__)
