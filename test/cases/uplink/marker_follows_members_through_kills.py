"""A marker is delivered, given to the hook and announced only after every member of its data set (docs/station.md).

Steps: an instrument writes two runs at once into a watched directory, so that their IDs alternate, and `send --set` adds a third.
The watched markers are urgent. Each node is killed at random times, and the hook runs 16 times at once. CONTROL=1 kills nothing.
Expected: in the event feed and in the hook's log, each marker follows its members, and each set has one event.
"""

from node_harness import *

MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", "400"))
random.seed(int(os.environ.get("SEED", "1")))
hook_log = WORK_DIRECTORY / "hook.log"
for run in ("data/a", "data/b", "sent"):
    Path(run).mkdir(parents=True)
station = Node("station", "station", config=f"""[[watch]]
directory = "{WORK_DIRECTORY}/data"
prefix = "."
settle_time = "200ms"
set_marker = "COMPLETE"
[[watch.rule]]
pattern = "COMPLETE"
priority = "urgent"
""")
base = Node("base", "base", config=f"""delivery_hook = ["sh", "-c", 'echo "$COURIER_SOURCE_PATH" >>{hook_log}']\ndelivery_hook_concurrency = 16""")
relay = Node("relay", "relay")
peers = {station: (), base: (), relay: (station, base)}
station.start_daemon()
members: dict[str, set[str]] = {"a": set(), "b": set(), "sent": set()}
for index in range(MEMBER_COUNT):
    for name, paths in members.items():
        paths.add(f"{name}/{index}.dat")
        Path("." if name == "sent" else "data", name, f"{index}.dat").write_bytes(os.urandom(6_000_000 if index % 100 == 50 else 100))
Path("data/a/COMPLETE").touch()
Path("data/b/COMPLETE").write_text("done")
station.run_command("send", "--set", "sent")
base.start_daemon()
relay.start_daemon(*peers[relay])
for _ in range(0 if os.environ.get("CONTROL") == "1" else 10):
    time.sleep(random.uniform(0, 0.4))
    node = random.choice(NODES)
    node.stop_daemon(signal.SIGKILL)
    node.start_daemon(*peers[node])


def list_events(event_type: str) -> list[str]:
    events = map(json.loads, base.run_command("events", "--json").splitlines())
    return [event["path"] for event in events if event["type"] == event_type]


markers = [f"{name}/COMPLETE" for name in members]
if not wait_until(lambda: set(markers) <= set(list_events("archived"))):
    report_verdict(False, f"not every marker is archived: {base.run_command('files', '--sets').decode()}")
early = [f"{name} in {label}" for label, paths in {"the feed": list_events("delivered"), "the hook's log": hook_log.read_text().split()}.items()
         for name in members if not members[name] <= set(paths[:paths.index(f"{name}/COMPLETE")])]
completed = sorted(list_events("set_completed"))
report_verdict(not early and completed == markers, f"early markers: {early}; completed sets: {completed}")
