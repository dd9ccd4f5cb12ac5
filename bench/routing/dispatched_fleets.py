#!/usr/bin/env python3
"""Generate scenarios whose vehicles have no timetable: each job is drawn when the previous one ends.

    dispatched_fleets.py NAME OUTPUT_DIR --seed N
    dispatched_fleets.py --list

A vehicle works in one zone for a random time, and then moves to the next zone of its circuit. Some jobs lead to the
zone's hub, which is the station, the base or a meeting point. The numbers of calls at the station and at the base are
therefore independent, and a carrier often loads more than it can unload. No node has any contact history at time 0.
Movement, contacts, load and files follow the model of field_fleets.py.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

from field_fleets import BASE, DAY, HOUR, STATION, Family, Node, Site, Visit, World, run_command


class Zone(NamedTuple):
    hub: Site
    work_sites: Sequence[Site]
    hub_share: float  # The share of the jobs that lead to the hub.
    median_stay_hours: float


Circuit = Sequence[Zone]


class Dispatcher:
    """Draws the working hours and the job lengths of one fleet, and moves its vehicles accordingly."""

    def __init__(self, world: World) -> None:
        self.world, self.rng = world, world.rng
        self.shift_hours = self.rng.choice([(6.0, 18.0), (5.0, 21.0), (7.0, 19.0), (0.0, 24.0)])
        self.median_job_hours = self.rng.uniform(0.7, 1.8)
        self.stay_deviation = self.rng.uniform(0.25, 0.65)
        world.add_fixed_node("station", "station", STATION)
        world.add_storms((5, 14), (6, 20), (5, 2, 1))

    def draw_zone(self, hub: Site, hub_share: float, median_stay_hours: float) -> Zone:
        return Zone(hub, self.world.draw_sites(hub, self.rng.randint(3, 7), (4, 14)), hub_share, median_stay_hours)

    def draw_hub_zone(self, hub: Site, max_stay_hours: float) -> Zone:
        return self.draw_zone(hub, self.rng.uniform(0.3, 0.6), self.rng.uniform(max_stay_hours / 3, max_stay_hours))

    def travel_to(self, vehicle: Node, site: Site) -> None:
        first_hour, last_hour = self.shift_hours
        if not first_hour <= vehicle.time % DAY / HOUR <= last_hour:
            day = math.ceil((vehicle.time - first_hour * HOUR) / DAY)
            vehicle.time = day * DAY + (first_hour + self.rng.uniform(0, 2)) * HOUR
        vehicle.time = self.world.find_departure(vehicle.kind, vehicle.time)
        vehicle.announce_visits(vehicle.time, [Visit(site, (0, 0))])  # A driver knows only the present job.
        vehicle.add_leg(site, vehicle.speed_km_h * self.rng.uniform(0.85, 1.1))

    def run_job(self, vehicle: Node, zone: Zone) -> None:
        """The radio is on during a call at the hub, and during a part of the work."""
        if self.rng.random() < zone.hub_share:
            self.travel_to(vehicle, zone.hub)
            vehicle.add_stop(self.world.draw_seconds((0, 14)))
        self.travel_to(vehicle, self.rng.choice(zone.work_sites))
        seconds = self.rng.lognormvariate(0, 0.7) * self.median_job_hours * HOUR
        vehicle.add_stop(seconds / 4)
        vehicle.time += seconds * 3 / 4

    def add_vehicles(self, count: int, circuits: Sequence[Circuit], reassignment_share: float = 0) -> None:
        """After each stay, a vehicle draws its circuit again with the probability reassignment_share."""
        rng = self.rng
        for kind in rng.choices(["drone", "snowmobile", "truck"], (1, 2, 3), k=count):
            circuit = rng.choice(circuits)
            stage = rng.choices(range(len(circuit)), [zone.median_stay_hours for zone in circuit])[0]
            vehicle = self.world.add_vehicle(kind, circuit[stage].work_sites[0])
            vehicle.time -= rng.uniform(0, 2) * DAY
            while vehicle.time < self.world.days * DAY:
                zone = circuit[stage % len(circuit)]
                vehicle.trip_starts.append(vehicle.time)
                end = vehicle.time + rng.lognormvariate(0, self.stay_deviation) * zone.median_stay_hours * HOUR
                while vehicle.time < end:
                    self.run_job(vehicle, zone)
                stage += 1
                if rng.random() < reassignment_share:
                    circuit = rng.choice(circuits)


def build_late_acks(world: World) -> None:
    """A one-way circuit: the way from the base back to the station leads through camps, and takes 4 to 7 days."""
    dispatcher, rng = Dispatcher(world), world.rng
    camp_sites = [(-40.0, 75.0), (0.0, 150.0), (90.0, 150.0), (130.0, 75.0)]
    camp_hours = rng.uniform(4, 7) * 24 / len(camp_sites)
    camps = [dispatcher.draw_zone(site, 0.1, camp_hours) for site in camp_sites]
    circuit = [dispatcher.draw_hub_zone(STATION, 30), dispatcher.draw_hub_zone(BASE, 36), *camps]
    dispatcher.add_vehicles(60, [circuit])
    world.add_losses(replacement_days=(1, 4))


def build_shuttle(world: World) -> None:
    """Most vehicles alternate between both ends, and the others work at one end only."""
    dispatcher = Dispatcher(world)
    station, base = dispatcher.draw_hub_zone(STATION, 24), dispatcher.draw_hub_zone(BASE, 30)
    dispatcher.add_vehicles(world.rng.randint(10, 24), [[station, base]])
    dispatcher.add_vehicles(world.rng.randint(4, 16), [[station], [base]])
    world.add_losses()


def build_funnel(world: World) -> None:
    """Many vehicles bring the data to a meeting point, and few take it on to the base."""
    dispatcher = Dispatcher(world)
    middle = dispatcher.draw_hub_zone((45.0, 0.0), 12)
    dispatcher.add_vehicles(world.rng.randint(16, 30), [[dispatcher.draw_hub_zone(STATION, 18), middle]])
    dispatcher.add_vehicles(world.rng.randint(6, 12), [[middle, dispatcher.draw_hub_zone(BASE, 18)]])
    world.add_losses()


def build_handoffs(world: World) -> None:
    """Every byte changes vehicles at two meeting points."""
    dispatcher = Dispatcher(world)
    zones = [dispatcher.draw_hub_zone(hub, 12) for hub in (STATION, (65.0, 35.0), (25.0, 35.0), BASE)]
    for leg in zip(zones, zones[1:]):
        dispatcher.add_vehicles(world.rng.randint(9, 16), [leg])
    world.add_losses()


def build_reassigned(world: World) -> None:
    """Vehicles keep changing between the whole route, either half of it, and work at a distant camp."""
    dispatcher = Dispatcher(world)
    station, middle, base, camp = (dispatcher.draw_hub_zone(hub, 18) for hub in (STATION, (45.0, 0.0), BASE, (45.0, 70.0)))
    circuits = [[station, base], [station, middle], [middle, base], [camp], [station, camp]]
    dispatcher.add_vehicles(world.rng.randint(30, 50), circuits, world.rng.uniform(0.05, 0.25))
    world.add_losses()


FAMILIES = {
    "late-acks": Family(build_late_acks, None, 14),
    "dispatched-shuttle": Family(build_shuttle, None),
    "dispatched-funnel": Family(build_funnel, None),
    "dispatched-handoffs": Family(build_handoffs, None),
    "dispatched-reassigned": Family(build_reassigned, None),
}

if __name__ == "__main__":
    run_command(FAMILIES, __doc__)
