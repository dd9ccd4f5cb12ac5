#!/usr/bin/env python3
"""The directory of a running station is copied, and no node is started in the copy.

Expected (K45): `status` and `expire` for the copy exit 1, because its node is not running.
Got: both exit 0. They reach the original station through the copied api.json, and `expire` gives up the original's file.
CONTROL=1: the station is stopped during the copy.
"""

from links_harness import *

station = Node("volcano", "station")
station.send(write_file("trace.bin", 1000))
if IS_CONTROL:
    station.stop()
subprocess.run(["cp", "-a", "volcano", "copy"], check=True)
if IS_CONTROL:
    station.start()
exit_codes = [cli(*arguments, "-d", "copy", check=False).returncode for arguments in (["status"], ["expire", "trace.bin", "--yes"])]
verdict(exit_codes == [1, 1], f"exit codes {exit_codes}; at the original, trace.bin is {station.files()[0]['state']}")
