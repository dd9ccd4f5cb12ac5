#!/usr/bin/env python3
"""A USB disk that was marked lost is found again, and synced at a station with a pending file.

Expected (K34, K38, O35): the command says that the disk is blocked and why, as a relay's status does.
Got: exit code 0 and "done", without a reason. The disk leaves empty.
CONTROL=1: the disk is not marked.
"""

from links_harness import *

station, disk = Node("volcano", "station"), enroll_disk("usb")
station.cli("disk", "sync", disk)
if not IS_CONTROL:
    station.cli("relay", "mark", "usb-1", "lost")
station.send(write_file("trace.bin", 100_000))
result = station.cli("disk", "sync", disk, check=False)
output = result.stdout + result.stderr
verdict("of 1 file" in output or "lost" in output or result.returncode != 0, f"exit code {result.returncode}: {output!r}")
