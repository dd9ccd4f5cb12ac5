#!/usr/bin/env python3
"""A station has `listen` set to the address of its radio. The radio has failed, so no interface has that address, which the
node supports. An operator brings a USB disk, as in the runbook's "Long blackout".

Expected (O35): `disk sync` makes a contact with any running node, and loads the disk.
Got: exit code 1, "network is unreachable". It dials the listen address, which the machine does not have.
CONTROL=1: the address exists.
"""

from links_harness import *
from radio_harness import enter_network_namespace

enter_network_namespace()
subprocess.run(["ip", "address", "add", "192.168.4.1/32", "dev", "lo"], check=True)
station = Node("volcano", "station", start=False).start("--listen", "192.168.4.1:7420")
station.send(write_file("trace.bin", 100_000))
if not IS_CONTROL:
    subprocess.run(["ip", "address", "delete", "192.168.4.1/32", "dev", "lo"], check=True)
result = station.cli("disk", "sync", enroll_disk("usb"), check=False, timeout=40)
verdict(result.returncode == 0 and "of 1 file" in result.stdout, f"exit code {result.returncode}: {result.stdout + result.stderr!r}")
