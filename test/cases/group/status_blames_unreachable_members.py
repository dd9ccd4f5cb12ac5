"""After a lost quorum, a member that is behind must not report that the unreachable ones lack files.

An operator chooses the best member for `recover --approve leave-group` by that report.
Steps: kill a follower, deliver another file, kill the others and start the follower. CONTROL=1 starts it before the others are killed.
Expected: no member that has every file is listed as lacking one.
"""

from fleet_harness import check_setup, finish, wait_until
from group_harness import IS_CONTROL, send_files, start_fleet, wait_for_acks, wait_for_leader

members, station = start_fleet({"first": b"1"})
members[2].kill()
send_files(station, {"second": b"2"})
check_setup(wait_for_acks(station), "no ack")
if IS_CONTROL:
    members[2].start()
    wait_for_leader(members)
for member in members[:2]:
    member.kill()
if not IS_CONTROL:
    members[2].start()


def count_lacking_files() -> dict[str, int]:
    return {row["name"]: row["lacking_files"] for row in members[2].get_group().get("members") or [] if row["name"] != members[2].name}


check_setup(wait_until(count_lacking_files), "the member lists no others")
finish(not any(count_lacking_files().values()), f"lacking files: {count_lacking_files()}")
