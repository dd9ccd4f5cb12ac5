#!/usr/bin/env python3
"""A push of settings reaches a station of which one watched share hangs (O25, O29, C10). The script needs root and rclone.

Steps: the share's server is stopped with SIGSTOP. The base pushes a quota. The operator then sees `watch_unreadable`, and
pushes `unwatch` for the share.
Expected: the first push is applied or refused, the second ends the watch, and a file from a local disk is delivered.
Got: the check of the settings blocks in stat(2) with the push mutex held. The contact never ends at the station, so all
later contacts with that relay carry nothing. No push is answered, and no file is delivered.
Control: only `unwatch` is pushed.
"""

import os
import signal
import subprocess

from upgrade_harness import IS_CONTROL, WORK_DIRECTORY, Node, read_file, report_verdict, require_condition, wait_until, write_file

share = WORK_DIRECTORY / "share"
share.mkdir()
server_directory = write_file("server/first.raw", "content").parent
server = subprocess.Popen(["rclone", "mount", "--config", os.devnull, "--cache-dir", WORK_DIRECTORY / "cache", server_directory, share],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    require_condition(lambda: os.path.ismount(share), "the share is mounted")
    base, truck = Node("base", "base").start_daemon(), Node("truck", "relay").start_daemon()
    station = Node("ridge", "station", config=f'[[watch]]\ndirectory = "{share}"\nsettle_time = "1s"').start_daemon()
    require_condition(lambda: [file for file in station.list_files() if file["state"] == "accepted"], "the watched file is accepted")
    truck.visit_nodes(base, station, base)
    server.send_signal(signal.SIGSTOP)
    require_condition(lambda: "watch_unreadable" in station.list_warnings(), "the station reports the share", 120)
    if not IS_CONTROL:
        base.push_settings("ridge", 'quota = "1TB"')
        truck.visit_nodes(base, station, timeout_seconds=15)

    push = base.push_settings("ridge", f'unwatch = ["{share}"]')
    expected = os.urandom(100_000)
    station.run_command("send", write_file("trace", expected))

    def get_outcome() -> tuple[bool, str]:
        return read_file(base.directory / "delivered/ridge/trace") == expected, base.get_push_result(push, station).get("state", "")

    def has_recovered() -> bool:
        truck.visit_nodes(base, station, base, timeout_seconds=15)
        return get_outcome() == (True, "applied")

    is_correct = wait_until(has_recovered, 100)
    description = f"a local file is delivered, and the result of unwatch: {get_outcome()}; warnings {station.list_warnings()}"
finally:
    server.kill()
    server.wait()
    subprocess.run(["umount", "--lazy", share], check=False, capture_output=True)
report_verdict(is_correct, description)
