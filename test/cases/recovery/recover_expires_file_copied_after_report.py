#!/usr/bin/env python3
"""A replaced station has reports of "no pieces" from every relay, and one of the relays has the whole file.

Steps: only `holder` has the pieces of a file when its station loses the disk. `second` reports to the new store that it has none,
and then copies them from `holder`. `holder` loses its disk too, and reports that it has none. The operator runs
`recover --approve expire` after each contact with the station.

Expected: the file is delivered (O6, C19).
Got: `recover` expires it, and `second` deletes the last pieces.
CONTROL=1: `holder` keeps its disk.
"""
import os
import shutil
import sys

sys.argv[1:] = [os.environ["COURIER"]]
from link_harness import MB, Node, advance, make, meet, trips, verdict  # noqa: E402


def replace_store(node: Node) -> None:
    node.stop()
    shutil.rmtree(f"{node.dir}/store")
    node.cli("recover", "--approve", "new-store")
    advance(60)
    node.start()


def visit_and_recover(relay: Node) -> None:
    for peer in (station, base, station):
        advance(60)
        meet(relay, peer)
    print(station.cli("recover", "--approve", "expire", check=False).stdout)


base, station = Node("base", "base", clock=True), Node("station", "station", clock=True)
holder, second = Node("holder", "relay", clock=True), Node("second", "relay", clock=True)
messenger = Node("messenger", "relay", quota=MB, clock=True)
trips(1, [holder, second, messenger], [station, base, station])
station.send(make("trace", 8 * MB))
meet(messenger, station)
meet(holder, station)
replace_store(station)

visit_and_recover(messenger)
visit_and_recover(second)
meet(second, holder)
if os.environ.get("CONTROL") != "1":
    replace_store(holder)
for _ in range(3):
    visit_and_recover(holder)
    visit_and_recover(messenger)
trips(2, [second], [station, base])
verdict(base.out() == ["station/trace"], f"delivered: {base.out()}")
