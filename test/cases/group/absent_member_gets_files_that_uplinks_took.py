"""A member that returns must get the files that other programs have taken from the other trees, while those disks had room (docs/group.md).

Steps: kill the leader. Deliver files of a third of a disk, and take them from the two other members. Start the former leader.
CONTROL=1 takes nothing.
Expected: its tree has every file.
"""

import os

from fleet_harness import Node, check_setup, finish, wait_until
from group_harness import IS_CONTROL, Member, create_peers_config, grow_group, send_files, wait_for_acks, wait_for_leader

base = Member(0, disk_size="120m")
base.start()
members, station = grow_group(base, disk_size="120m"), Node("station", "station", create_peers_config())
absent = wait_for_leader(members)
others = [member for member in members if member is not absent]
absent.kill()
contents = {f"file-{number}": os.urandom(400_000) for number in range(100)}
send_files(station, contents)
check_setup(wait_for_acks(station) and wait_until(lambda: all(member.read_tree() == contents for member in others)), "no delivery")
if not IS_CONTROL:
    for member in others:
        for path in contents:
            (member.output_directory / path).unlink()
absent.start()
wait_for_leader(members)
finish(wait_until(lambda: absent.read_tree() == contents, 10), f"the tree has {len(absent.read_tree())} of {len(contents)} files")
