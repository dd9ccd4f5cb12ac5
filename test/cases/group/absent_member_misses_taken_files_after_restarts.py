"""A member that returns must get the files that other programs have taken from the other trees, although those members have restarted.

Steps: kill the leader. Deliver files, and take them from the two other members. Restart both, and start the former leader.
CONTROL=1 restarts only one of them.
Expected: its tree has every file.
"""

import os

from fleet_harness import check_setup, finish, wait_until
from group_harness import IS_CONTROL, send_files, start_fleet, wait_for_acks, wait_for_leader

first_contents = {"first": b"first"}
(absent, *others), station = start_fleet(first_contents)
absent.kill()
contents = {f"file-{number}": os.urandom(1000) for number in range(20)}
send_files(station, contents)
expected = first_contents | contents
check_setup(wait_for_acks(station) and wait_until(lambda: all(member.read_tree() == expected for member in others)), "no delivery")
wait_for_leader(others)
for member in others:
    for path in contents:
        (member.output_directory / path).unlink()
for member in others[:1] if IS_CONTROL else others:
    member.stop()
    member.spawn_process()
absent.spawn_process()
wait_for_leader([absent, *others])
finish(wait_until(lambda: absent.read_tree() == expected, 10), f"the tree has {len(absent.read_tree())} of {len(expected)} files")
