#!/usr/bin/env python3
"""A station that is stopped while a FUSE share hangs releases its node directory, so that a new daemon can run.

Steps: as in send_from_hung_share_blocks_station. The kernel keeps the old process until the share answers the close of its files.
Expected: the daemon ends its shutdown within 15 s of SIGTERM, a new daemon accepts files, and the old process exits with 0 once
the share answers. The script needs root and rclone.
CONTROL=1 does not stop the server.
"""

import signal

from ingest_harness import *

write_file("server/00.raw", os.urandom(3 * MB).hex().encode())
for index in range(1, 100):
    os.link("server/00.raw", f"server/{index:02}.raw")
server = mount_share("server", "share", "--attr-timeout", "0s", "--buffer-size", "0")
Node("base", "base")
station = Node("station", "station").start_daemon()
client = subprocess.Popen([BINARY, "send", "-d", station.directory, "share"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
atexit.register(client.kill)
client.stdout.readline()
if not IS_CONTROL:
    server.send_signal(signal.SIGSTOP)
time.sleep(3)
old_process = station.process
old_process.terminate()
has_stopped = wait_until(lambda: old_process.poll() is not None or "zombie" in Path(f"/proc/{old_process.pid}/status").read_text(), 15)
station.start_daemon()
write_file("report", os.urandom(6 * MB))
is_accepted = run_client(station, "send", "report").returncode == 0
server.send_signal(signal.SIGCONT)
report_verdict(has_stopped and is_accepted and old_process.wait(20) == 0, f"{has_stopped=}, {is_accepted=}, exit code {old_process.poll()}")
