#!/usr/bin/env python3
"""After a watch has moved, the station reads its whole history for each changed file.

Steps: 500 small watched files are delivered. The station stops, the directory moves under the same prefix, and every file changes.
Expected: the station reads about as much as without the move.
Got: it reads the history 500 times.
CONTROL=1 does not move the directory.
"""

from ingest_harness import *

FILE_COUNT = 500


def write_files(directory: str) -> None:
    for index in range(FILE_COUNT):
        write_file(f"{directory}/{index}", os.urandom(50))


def count_files(*states: str) -> int:
    return sum(file["state"] in states for file in station.list_files())


write_files("first")
station, relay, base = start_fleet(format_watch("first", 'prefix = "sds"'))
if not wait_until(lambda: count_files("delivered") == FILE_COUNT, 300):
    raise RuntimeError("the first versions were not delivered")
relay.stop_daemon()
station.stop_daemon()
directory = "first" if IS_CONTROL else "second"
os.rename("first", directory)
config_path = station.directory / "courier.toml"
config_path.write_text(config_path.read_text().replace('/first"', f'/{directory}"'))
write_files(directory)
history_bytes = (station.directory / "store/station/history.log").stat().st_size
station.start_daemon()
if not wait_until(lambda: json.loads(station.run_command("status", "--json"))["pending_files"] == FILE_COUNT, 300):
    raise RuntimeError("the second versions were not accepted")
read_bytes = int(Path(f"/proc/{station.process.pid}/io").read_text().split()[1])
report_verdict(read_bytes < history_bytes * FILE_COUNT // 2, f"the station read {read_bytes} bytes with a history of {history_bytes}")
