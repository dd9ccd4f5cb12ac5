#!/usr/bin/env python3
"""A restored base takes itself for the original if the output disk that its backup names is no longer the current one.

Steps: the base is backed up, and then moved to a second output disk by docs/base.md#choose-the-output-disk. The first disk stays
mounted. Two relays take a file, and one delivers it. The base is restored by the runbook, and the other relay calls.

Expected: the base notices the restore and holds the file back (O8), so that it is delivered once (B5).
Got: the first disk's `lineage` is still an original. `recover` prints `done`, and the file is delivered on both disks.
CONTROL=1: the base keeps the first disk, and the file is delivered once.
"""
from operator_harness import IS_CONTROL, WORK_DIRECTORY, Node, generate_content, report_verdict, require_condition, wait_until

DELIVERY_LOG = WORK_DIRECTORY / "hook.log"


def format_config(disk_name: str) -> str:
    return (f'output_directory = "{WORK_DIRECTORY}/{disk_name}/incoming"\nwork_directory = "{WORK_DIRECTORY}/{disk_name}/courier"\n'
            f"delivery_hook = ['/bin/sh', '-c', 'echo $COURIER_FILE_ID >>{DELIVERY_LOG}']\n")


base, station = Node("base", "base", format_config("disk-1")), Node("station", "station")
truck, drone = Node("truck", "relay"), Node("drone", "relay")
for relay in (truck, drone):
    relay.visit_nodes(base)
base.run_command("backup", "backup")
if not IS_CONTROL:
    base.stop_daemon()
    (base.directory / "courier.toml").write_text(format_config("disk-2"))
    base.run_command("init", "store")
    base.start_daemon()
station.send_file("trace", generate_content())
for relay in (truck, drone):
    relay.visit_nodes(station)
require_condition(drone.list_files, "the second relay has the file", 5)
truck.visit_nodes(base)
require_condition(lambda: not base.get_status().get("unarchived_files") and DELIVERY_LOG.exists(), "the hook has run", 10)
base.restore_backup("backup")
base.run_recover()
drone.visit_nodes(base)
wait_until(lambda: len(DELIVERY_LOG.read_text().split()) > 1, 3)
paths = sorted(str(path.relative_to(WORK_DIRECTORY)) for path in WORK_DIRECTORY.glob("disk-*/incoming/station/*"))
report_verdict(len(paths) == 1, f"delivered files: {paths}; hook runs: {DELIVERY_LOG.read_text().split()}")
