"""A watch of "store" with remove_when deletes the spool, and so an accepted file. CONTROL=1 watches another directory."""

import os

from clients_harness import IS_CONTROL
from node_harness import Node, report_verdict, wait_until

station, base, relay = Node("station", "station"), Node("base", "base"), Node("relay", "relay")
content = os.urandom(300_000)
station.start_daemon().send_file("trace.bin", content)
os.remove("trace.bin")
station.stop_daemon()
spool_files = list(station.directory.glob("store/station/spool/*.spool"))
(station.directory / "data").mkdir()
config_path = station.directory / "courier.toml"
original_config = config_path.read_text()
directory = "data" if IS_CONTROL else "store"
config_path.write_text(f'{original_config}[[watch]]\ndirectory = "{directory}"\nsettle_time = "1s"\nremove_when = "accepted"\n')
if b"is valid" not in station.run_command("config", "check", check=False):
    report_verdict(not IS_CONTROL, f"config check refuses a watch of {directory!r}")
station.start_daemon()
wait_until(lambda: not all(path.exists() for path in spool_files), 12)
station.stop_daemon()
config_path.write_text(original_config)
relay.start_daemon(station.start_daemon(), base.start_daemon())
destination = base.directory / "delivered/station/trace.bin"
is_delivered = wait_until(destination.exists, 20) and destination.read_bytes() == content
states = [file["state"] for file in station.list_files() if file["path"] == "trace.bin"]
report_verdict(is_delivered, f"trace.bin: delivered={is_delivered}, states at the station {states}")
