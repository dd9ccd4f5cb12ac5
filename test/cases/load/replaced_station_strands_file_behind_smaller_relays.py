"""A `protected` file never crosses relays smaller than itself if its lost station is replaced and keeps sending (C11, C13, O6).

Steps: a truck of 1 GB meets the station and two drones of 12 MB. Only the drones meet the base. A 16 MB file with loss tolerance 0 becomes
`protected` on the truck. The station loses its store, and `recover` gives it a new one. It then accepts a small file in every round.
No relay is lost. The nodes use emulated clocks, and 8 rounds take 80 days.
Expected: the file is delivered. Two drones can hold its 16 pieces.
Got: the small files arrive, but no drone ever takes a piece of the protected file.
CONTROL=1: the station is lost and not replaced.
"""

import shutil
import signal

import load_harness  # noqa: F401
from custody_harness import DAY, IS_CONTROL, MB, Node, advance_clocks, check_setup, report_verdict, run_contact, write_random_file

station, base = (Node(role, role, has_emulated_clock=True) for role in ("station", "base"))
trucks = [Node(f"truck-{index}", "relay", "--quota", "1GB", has_emulated_clock=True) for index in range(1)]
drones = [Node(f"drone-{index}", "relay", "--quota", "12MB", has_emulated_clock=True) for index in range(2)]


def run_round() -> None:
    for drone in drones:
        for peer in (*trucks, base):
            run_contact(drone, peer)
            advance_clocks(600)
    for truck in trucks if station.is_running() else ():
        run_contact(truck, station)
        advance_clocks(600)


for _ in range(2):
    run_round()
station.run_command("send", "--loss-tolerance", "0", write_random_file("survey.bin", 16 * MB))
run_round()
check_setup(station.list_files()[0]["state"] == "protected", f"the file is not protected: {station.list_files()}")
station.stop_daemon(signal.SIGKILL)
if not IS_CONTROL:
    shutil.rmtree("station/store")
    station.run_command("recover", "--approve", "new-store")
    station.start_daemon()

for round_count in range(1, 9):
    advance_clocks(10 * DAY)
    if station.is_running():
        station.run_command("send", write_random_file(f"daily-{round_count}.bin", 1000))
    run_round()
    if is_delivered := "station/survey.bin" in base.list_delivered_paths():
        break
if station.is_running():
    result = station.run_command("recover", check=False)
    print(result.stdout + result.stderr)
piece_counts = {relay.name: sum(file.get("piece_count", 0) for file in relay.list_files() if file["size_bytes"] > MB) for relay in trucks + drones}
report_verdict(is_delivered, f"after {round_count} rounds, delivered: {base.list_delivered_paths()}; pieces of survey.bin: {piece_counts}")
