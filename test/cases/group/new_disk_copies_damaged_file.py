"""A member with a new disk must not copy a damaged file while another member has it intact.

Steps: flip a bit in one file on each of two members, in different files. Replace the disk of the third. CONTROL=1 damages nothing.
Expected: the third member has both files intact.
"""

import os

from fleet_harness import finish, wait_until
from group_harness import IS_CONTROL, start_fleet, wait_for_leader

contents = {"first": os.urandom(3000), "second": os.urandom(3000)}
members, _ = start_fleet(contents)
if not IS_CONTROL:
    members[0].flip_bit("first")
    members[1].flip_bit("second")
members[2].replace_disk()
wait_for_leader(members)
has_passed = wait_until(lambda: members[2].read_tree() == contents, 10)
finish(has_passed, f"damaged or missing: {[path for path in contents if members[2].read_tree().get(path) != contents[path]]}")
