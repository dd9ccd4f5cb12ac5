#!/usr/bin/env python3
"""A restart turns abandoned inquiries into expired files, so watched files that exist are never sent.

Steps: the station gets an empty store, and asks the base about its watched files. The watched directory is absent, as
under an unmounted disk, when the base's request for their content arrives. The station is restarted with the directory present.

Expected: every watched file is delivered (K7, K13), and none is `expired`, because nobody has expired one (K31).
Got: each inquiry whose spool file still has another source is listed as `expired`, and is never offered again.
CONTROL=1: the directory returns without a restart.
"""
import shutil

from operator_harness import (HOOK_CONFIG, IS_CONTROL, SOURCE_DIRECTORY, Node, generate_content, list_tree, report_verdict, require_condition,
                              wait_until, write_source)

PAIR_COUNT = 30
watched_directory, absent_directory = SOURCE_DIRECTORY / "camera", SOURCE_DIRECTORY / "absent"


def list_paths(*states: str) -> list[str]:
    return sorted(file["path"] for file in station.list_files() if file["state"] in states)


def list_undelivered_paths() -> list[str]:
    return sorted(set(list_tree(SOURCE_DIRECTORY)) - set(list_tree(base.directory / "delivered/station")))


def make_round_trip() -> None:
    truck.visit_nodes(station, base, station)


base, truck = Node("base", "base", HOOK_CONFIG), Node("truck", "relay")
station = Node("station", "station", f'[[watch]]\ndirectory = "{watched_directory}"\nsettle_time = "1s"\n', is_started=False)
for index in range(PAIR_COUNT):  # The second copy of a small file retains the spool file that it shares with an inquiry.
    write_source(f"camera/{index:02}.raw", generate_content(40_000))
    write_source(f"camera/{index:02}.xml", generate_content(500))
shutil.rmtree(station.directory / "store")
station.run_recover("--approve", "new-store", is_printed=False).check_returncode()
station.start_daemon()
require_condition(lambda: sum(bool(file["id"]) for file in station.list_files()) == 2 * PAIR_COUNT, "every watched file has an ID")
truck.visit_nodes(station, base)

watched_directory.rename(absent_directory)
require_condition(lambda: make_round_trip() or not station.get_status()["pending_files"] and not list_paths("reconciling", "source-lost"),
                  "the station abandons the inquiries")
if not IS_CONTROL:
    station.stop_daemon()
absent_directory.rename(watched_directory)
if not IS_CONTROL:
    station.start_daemon()

wait_until(lambda: make_round_trip() or set(list_undelivered_paths()) <= set(list_paths("expired")), 120)
for _ in range(4):
    if list_undelivered_paths():
        make_round_trip()
report_verdict(not list_undelivered_paths(), f"{len(list_undelivered_paths())} of {PAIR_COUNT} large watched files are undelivered, "
               f"{len(list_paths('expired'))} are expired, and recover exits {station.run_recover().returncode}")
