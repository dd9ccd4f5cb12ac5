"""A member that returns with a new store and its old output disk must drop the files that the hook has removed meanwhile.

Steps: deliver two files during an outage of a hook that deletes files, and kill a follower. The hook then takes both, and a second version
of one. Start the follower with a new store. Deliver a third and a fourth version. CONTROL=1 keeps the store.
Expected: no member keeps a file in its tree or in versions/.
"""

import shutil

from fleet_harness import check_setup, finish, wait_until
from group_harness import IS_CONTROL, UPLINK, create_hook_config, read_tree, send_files, start_fleet, wait_for_acks, wait_for_leader


def deliver_version(content: bytes) -> None:
    send_files(station, {"table": content})
    check_setup(wait_for_acks(station), "no ack")


def list_remaining_files() -> list[str]:
    return [f"{member.name}: {path}" for member in members for path in member.read_tree() | read_tree(member.directory / "versions")]


(UPLINK / "outage").touch()
members, station = start_fleet({"trace": b"samples", "table": b"1"}, create_hook_config("move"))
follower = members[2]
follower.kill()
(UPLINK / "outage").unlink()
deliver_version(b"22")
check_setup(wait_until(lambda: not any(member.read_tree() for member in members[:2]), 90), "the hook has not removed the files")
if not IS_CONTROL:
    shutil.rmtree(follower.directory / "store")
    follower.run_client("init", "store")
follower.start()
wait_for_leader(members)
deliver_version(b"333")
deliver_version(b"4444")
finish(wait_until(lambda: not list_remaining_files(), 15), f"remaining files: {list_remaining_files()}")
