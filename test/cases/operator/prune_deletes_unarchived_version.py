#!/usr/bin/env python3
"""At a replaced base whose hook is not configured yet, `prune` deletes a version that awaits the hook.

Steps: a base with a delivery hook is destroyed, and `recover --fleet --name` sets up a new computer with the default settings.
The fleet tells it that it must archive, so it warns `not_archived`. Two versions of one path arrive, and `prune --yes` runs.
The hook is then configured again.

Expected: `prune` keeps a file that awaits its hook (O20), and the next hook runs for every file that was missed (K29).
Got: the first version is listed with `awaits_archive` and deleted. The hook never gets it.
CONTROL=1: `prune` runs after the hook is configured and has uploaded both versions.
"""
import shutil

from operator_harness import (HOOK_CONFIG, IS_CONTROL, UPLINK_FLAG, UPLOAD_DIRECTORY, Node, generate_content, list_tree, report_verdict,
                              require_condition, wait_until)

UPLINK_FLAG.touch()
base, station, truck = Node("base", "base", HOOK_CONFIG), Node("station", "station"), Node("truck", "relay")
truck.visit_nodes(base, station)
base.stop_daemon()
shutil.rmtree(base.directory)
base.directory.mkdir()
base.run_recover("--fleet", "fleet", "--name", "base", "--approve", "new-key,new-store").check_returncode()
base.start_daemon()
truck.visit_nodes(base, station)
contents = [generate_content(), generate_content()]
for content in contents:
    station.send_file("calibration", content)
    truck.visit_nodes(station, base)
    require_condition(lambda: any(path.read_bytes() == content for path in base.directory.glob("delivered/station/*")), "the delivery", 20)
print("warnings:", base.list_warnings(), "awaits_archive:", [file.get("awaits_archive") for file in base.list_files()])
if not IS_CONTROL:
    print("prune:", base.run_command("prune", "--yes").stderr)
base.stop_daemon()
(base.directory / "courier.toml").write_text(HOOK_CONFIG)
base.start_daemon()
require_condition((UPLOAD_DIRECTORY / "calibration").exists, "the hook uploads the second version", 20)
is_uploaded = wait_until(lambda: contents[0] in [path.read_bytes() for path in UPLOAD_DIRECTORY.iterdir()], 5)
print("prune:", base.run_command("prune", "--yes").stderr)
truck.visit_nodes(base, station, base)
print("warnings:", base.list_warnings(), "unarchived:", base.get_status().get("unarchived_files"), station.get_status().get("unarchived_files"))
base.run_recover()
report_verdict(is_uploaded, f"the hook has uploaded {list_tree(UPLOAD_DIRECTORY)}; versions/ has {list_tree(base.directory / 'versions')}")
