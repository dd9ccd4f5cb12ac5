"""A station that changes between this release and 0.4.0 with bundles in its store and on a relay must deliver each file once.

Steps: two stations accept files under 0.4.0 and then under this release, give them to a relay, accept more, and are killed.
Both run 0.4.0 again and accept more. One delivers under 0.4.0, and the other after its second upgrade. Then the relay unloads.
Expected: each release lists every file, the base has each once with its content, and the stations and the relay end empty.
"""

from node_harness import *

FILE_COUNT, RELEASE = 300, os.environ["COURIER_0_4_0"]
base, relay = Node("base", "base").start_daemon(), Node("relay", "relay").start_daemon()
stations = [Node("early", "station"), Node("late", "station")]


def send_round(station: Node, round_index: int) -> None:
    directory = Path(f"sources/{station.name}/round{round_index}")
    directory.mkdir(parents=True)
    for index in range(FILE_COUNT):
        (directory / str(index)).write_bytes(os.urandom(index) + b"text " * index)
    station.run_command("send", str(directory))


def restart_station(station: Node, binary: str, *peers: Node, signal_number: int = signal.SIGTERM) -> None:
    station.stop_daemon(signal_number)
    station.start_daemon(*peers, command=(binary,))


problems = []
for station in stations:
    station.start_daemon(command=(RELEASE,))
    send_round(station, 0)
    restart_station(station, BINARY, relay)
    send_round(station, 1)
    require_condition(lambda: sum(bool(file.get("bundle_id") and file.get("holders")) for file in station.list_files()) == FILE_COUNT, "bundles on the relay")
    restart_station(station, BINARY)
    send_round(station, 2)
    restart_station(station, RELEASE, signal_number=signal.SIGKILL)
    send_round(station, 3)
    if (count := sum(file["state"] in ("accepted", "protected") for file in station.list_files())) != 4 * FILE_COUNT:
        problems.append(f"0.4.0 lists {count} pending files at {station.name}")
    if station is stations[0]:
        restart_station(station, RELEASE, base)
        station.wait_for_acks()
    restart_station(station, BINARY, base)
    station.wait_for_acks()
relay.stop_daemon()
relay.start_daemon(base, *stations)
for node in (relay, *stations):
    if not wait_until(lambda: not node.list_files() if node is relay else not os.listdir(f"{node.name}/store/station/spool"), 60):
        problems.append(f"{node.name} is not empty")
for station in stations:
    if subprocess.run(["diff", "-qr", f"sources/{station.name}", f"base/delivered/{station.name}"]).returncode:
        problems.append(f"the files of {station.name} differ")
    if (states := [file["state"] for file in station.list_files()]) != ["delivered"] * 4 * FILE_COUNT:
        problems.append(f"{station.name} lists {len(states)} files as {set(states)}")
if (count := len(base.list_files())) != 8 * FILE_COUNT:
    problems.append(f"the base lists {count} files")
report_verdict(not problems, f"problems={problems}")
