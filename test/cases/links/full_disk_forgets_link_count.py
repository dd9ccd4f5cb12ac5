"""A station whose disk is full must keep the count of its link across restarts.

Steps: after a first contact another program fills the disk, and again after each of 12 crashes. Each start dials the link, whose budget is 60 kB.
Expected: the link carries at most 2% more than the budget.
"""

from share_harness import *

BUDGET_BYTES = 60_000
enter_network_namespace()
if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
    raise RuntimeError("unshare(CLONE_NEWNS) failed")
os.mkdir("disk")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", "disk"], check=True)
MOUNT_POINTS.append(WORK_DIRECTORY / "disk")
link, base = PacketLink(1_000_000, 0.02), start_node(Node("base", "base"))
config = f'[[link]]\naddress = "{link.get_address(base)}"\nmax_bytes_per_day = {BUDGET_BYTES}'
station = start_node(Node("station", "station", directory="disk/station", config=config))
station.run_command("wait", "--until", "contact-done", "--timeout", "120s")
for _ in range(12):
    station.stop_daemon(signal.SIGKILL)
    subprocess.run("cat /dev/zero >> disk/filler", shell=True, stderr=subprocess.DEVNULL, check=False)
    start_node(station).run_command("connect", link.get_address(base), check=False)
link_bytes = sum(link.carried_bytes)
report_verdict(link_bytes <= 1.02 * BUDGET_BYTES, f"{link_bytes=} warnings={station.list_warnings()}")
