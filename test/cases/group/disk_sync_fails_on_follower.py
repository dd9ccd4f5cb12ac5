"""`disk sync` must work on the machine of a follower, because an operator cannot choose the leader.

Steps: give a file to a USB disk at the station, and sync that disk on a follower. CONTROL=1 syncs it on the leader.
Expected: the command succeeds, and every member has the file.
"""

from fleet_harness import FLEET, WORK, finish, run_courier, wait_until
from group_harness import IS_CONTROL, Member, Node, grow_group, send_files, wait_for_leader

base = Member(0)
base.start()
members, station, disk = grow_group(base), Node("station", "station"), WORK / "usb"
run_courier("init", "node", disk, "--fleet", FLEET, "--name", "usb", "--role", "relay", "--kind", "disk")
send_files(station, {"trace": b"samples"})
station.run_client("disk", "sync", disk)
leader = wait_for_leader(members)
result = next(member for member in members if (member is leader) == IS_CONTROL).run_client("disk", "sync", disk, check=False)
has_passed = result.returncode == 0 and wait_until(lambda: all(member.read_tree() == {"trace": b"samples"} for member in members))
finish(has_passed, f"disk sync exited with {result.returncode}: {result.stderr.decode().strip()}")
