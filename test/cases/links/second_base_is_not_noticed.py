#!/usr/bin/env python3
"""The fleet directory is backed up before the base is enrolled. A second base is enrolled from that backup under another name.
Every node then hears of both bases.

Expected (B5, O9): of two bases that run at once, one stops delivering, or a node at least warns of the second base.
Got: both keep delivering, and both deliver the same file. No warning names the second base.
CONTROL=1: both relays go to the first base.
"""

from links_harness import *

station, relays = Node("volcano", "station"), [Node("truck-1", "relay"), Node("truck-2", "relay")]
shutil.copytree("fleet", "fleet-backup")
bases = [Node("base", "base")]
if not IS_CONTROL:
    if cli("init", "node", "spare", "--fleet", "fleet-backup", "--name", "spare", "--role", "base", check=False).returncode != 0:
        verdict(True, "the second base is refused")
    bases.append(Node("spare", "base", enroll=False))
trips(2, relays, [*bases, station])
station.send(write_file("trace.bin", 1000))
trips(1, relays, [station])
meet(relays[0], bases[0])
meet(relays[1], bases[-1])
trips(2, relays, [station, *bases])
delivery_count = sum(len(base.out()) for base in bases)
warnings = [code for node in NODES for code in node.warnings()]
verdict(delivery_count == 1 or bool(warnings), f"trace.bin was delivered {delivery_count} times; warnings: {warnings}")
