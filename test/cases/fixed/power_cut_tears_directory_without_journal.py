"""A power cut tears a directory of the output tree, which ext4 without a journal allows while the directory grows.

Steps: 1,000 files are acked, and an uplink takes one. A block of their directory is erased, and e2fsck moves its files to lost+found.
Expected: the base has named the risk, and its next start returns exactly those files to their paths.
"""

from node_harness import *

disk = mount_image("disk", 128 << 20, "mkfs.ext4", "-q", "-b", "4096", "-O", "^has_journal")
base = Node("base", "base", directory="disk/base").start_daemon()
station = Node("station", "station").start_daemon(base)
sources = {f"file-{index}": os.urandom(1 + index) for index in range(1000)}  # e2fsck deletes an empty file without a name.
os.mkdir("day")
for name, content in sources.items():
    Path("day", name).write_bytes(content)
station.run_command("send", "day")
station.wait_for_acks()
has_named_risk = "tune2fs -j" in base.get_status().get("missing_journal", "")
station.stop_daemon()
base.stop_daemon(signal.SIGKILL)
directory = base.directory / "delivered/station/day"
(directory / "file-7").unlink()
del sources["file-7"]

subprocess.run(["umount", disk], check=True)
subprocess.run(["debugfs", "-w", "-R", "zap_block -f /base/delivered/station/day 2", "disk.image"], check=True, capture_output=True)
subprocess.run(["e2fsck", "-fy", "disk.image"], check=False, capture_output=True)
subprocess.run(["mount", "-o", "loop", "disk.image", disk], check=True)
lost_count = len(sources) - len(os.listdir(directory))
base.start_daemon()
is_complete = {path.name: path.read_bytes() for path in directory.iterdir()} == sources
report_verdict(lost_count > 0 and is_complete and has_named_risk, f"{lost_count} files lost their names, {is_complete=}, {has_named_risk=}")
