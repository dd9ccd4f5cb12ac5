"""A member with a new disk must get the files that are still in another member's tree (docs/group.md).

Steps: another program takes one file from each of two members, a different one from each. Replace the disk of the third.
CONTROL=1 takes nothing.
Expected: the third member has both files.
"""

import os

from fleet_harness import finish, wait_until
from group_harness import IS_CONTROL, start_fleet, wait_for_leader

contents = {"first": os.urandom(3000), "second": os.urandom(3000)}
members, _ = start_fleet(contents)
if not IS_CONTROL:
    (members[0].output_directory / "first").unlink()
    (members[1].output_directory / "second").unlink()
members[2].replace_disk()
wait_for_leader(members)
finish(wait_until(lambda: members[2].read_tree() == contents, 10), f"the tree has {sorted(members[2].read_tree())}, expected {sorted(contents)}")
