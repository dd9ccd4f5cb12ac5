"""`verify` on a follower must not call the follower's damaged file intact.

Steps: flip a bit in a delivered file of a follower, and run `verify` there. CONTROL=1 does both on the leader.
Expected: exit code 1, and the name of the file.
"""

import os

from fleet_harness import finish
from group_harness import IS_CONTROL, start_fleet

members, _ = start_fleet({"trace": os.urandom(3000)})
member = members[0 if IS_CONTROL else 1]
member.flip_bit("trace")
result = member.run_client("verify", check=False)
finish(result.returncode == 1 and b"trace" in result.stdout, f"verify exited with {result.returncode}: {result.stdout.decode().strip()}")
