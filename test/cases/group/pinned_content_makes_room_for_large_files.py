"""A group keeps delivering while one member is absent, although more content has been pinned for it than half of a disk.

Steps: kill the leader. Deliver files that fill the other disks, and take them from those trees. Send two files, each above a tenth of a disk.
CONTROL=1 starts the former leader again before the large files.
Expected: they are acked, and no write fails with ENOSPC. At the log of the group, that would cost the quorum for 30 s.
"""

import os
import shutil

from fleet_harness import WORK, Node, check_setup, finish, wait_until
from group_harness import IS_CONTROL, Member, create_peers_config, grow_group, send_files, wait_for_acks, wait_for_leader

base = Member(0, disk_size="200m")
base.start()
members, station = grow_group(base, disk_size="200m"), Node("station", "station", create_peers_config())
absent = wait_for_leader(members)
others = [member for member in members if member is not absent]
absent.kill()


def deliver_and_take_files(contents: dict[str, bytes]) -> bool:
    send_files(station, contents)
    if not wait_for_acks(station) or not wait_until(lambda: all(member.read_tree() == contents for member in others)):
        return False
    for member in others:
        for path in contents:
            (member.output_directory / path).unlink()
    return True


for batch in range(17):
    check_setup(deliver_and_take_files({f"small-{batch}-{number}": os.urandom(1_000_000) for number in range(10)}), "no delivery")
if IS_CONTROL:
    absent.start()
    wait_for_leader(members)
wait_until(lambda: all(shutil.disk_usage(member.disk).free > 90_000_000 for member in others), 20)  # The release is periodic.
is_delivered = deliver_and_take_files({f"large-{number}": os.urandom(30_000_000) for number in range(2)})
errors = [line for member in others for line in (WORK / f"{member.name}.log").read_text().splitlines() if "no space left" in line]
finish(is_delivered and not errors, f"delivered: {is_delivered}, {len(errors)} writes found no space: {errors[:1]}")
