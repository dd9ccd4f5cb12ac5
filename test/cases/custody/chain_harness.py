"""A fleet whose station reaches the base only through its feeder, and through a carrier that serves another station."""
from custody_harness import Node, advance_clocks, run_contact, run_courier

LARGE_FLEET_STATION_COUNT = 70


def enroll_idle_stations(count: int) -> None:
    """Enrolls stations that never run. A node that is enrolled afterwards knows them."""
    for index in range(count):
        run_courier("init", "node", f"idle{index}", "--fleet", "fleet", "--name", f"idle{index}", "--role", "station")


class Chain:
    def __init__(self, station_count: int, base_config: str = "") -> None:
        self.station, self.other_station = (Node(name, "station", has_emulated_clock=True) for name in ("station", "other"))
        self.feeder, self.carrier = (Node(name, "relay", has_emulated_clock=True) for name in ("feeder", "carrier"))
        enroll_idle_stations(station_count - 2)
        self.base = Node("base", "base", config=base_config, has_emulated_clock=True)
        self.visit_nodes(self.carrier, self.other_station, self.base)

    def visit_nodes(self, relay: Node, *peers: Node, gap_seconds: float = 0) -> None:
        for peer in peers:
            run_contact(relay, peer)
            advance_clocks(gap_seconds)

    def run_rounds(self, count: int, gap_seconds: float = 0) -> None:
        """gap_seconds follows each of the carrier's three visits of a round."""
        for _ in range(count):
            self.visit_nodes(self.feeder, self.station, self.carrier)
            self.visit_nodes(self.carrier, self.other_station, self.base, self.other_station, gap_seconds=gap_seconds)
