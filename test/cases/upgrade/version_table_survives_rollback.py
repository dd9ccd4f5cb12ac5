"""A base must find every earlier delivery after each change between this release and 0.4.0, whose caches of the history differ.

Steps: the base alternates between the releases. Each delivers 8,300 new files, which exceeds what a cache keeps in memory, and a new
version of one path from each earlier round.
Expected: each new version takes its path and moves its predecessor to versions/, and `verify` succeeds.
"""

from node_harness import *

FILE_COUNT, RELEASE = 8300, os.environ["COURIER_0_4_0"]
base, station = Node("base", "base"), Node("station", "station")
for round_index, binary in enumerate([RELEASE, BINARY, RELEASE, BINARY]):
    base.start_daemon(command=(binary,))
    station.start_daemon(base, command=(RELEASE,))
    Path(f"round{round_index}").mkdir()
    for index in range(FILE_COUNT if round_index < 3 else 1):
        Path(f"round{round_index}/{index}").write_text(f"{round_index} {index}")
    station.run_command("send", f"round{round_index}")
    for earlier_index in range(round_index):
        station.send_file(f"round{earlier_index}/0", f"version of round {round_index}".encode())
    station.wait_for_acks()
    cache_pattern = "index.log.table" if binary == BINARY else "index.log.table[0-5]"
    if round_index < 3:
        require_condition(lambda: any(Path("base/store/base").glob(cache_pattern)), f"the cache of round {round_index}")
    else:
        base.run_command("verify")
    station.stop_daemon()
    base.stop_daemon(signal.SIGKILL if round_index == 1 else signal.SIGTERM)
contents = [Path(f"base/delivered/station/round{index}/0").read_text() for index in range(3)]
version_count = len(os.listdir("base/versions/station"))
report_verdict(contents == ["version of round 3"] * 3 and version_count == 6, f"contents={contents} version_count={version_count}")
