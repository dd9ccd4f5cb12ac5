#!/usr/bin/env python3
"""`config check` and `recover` exit 0 at a base that cannot start, because its output is on another mount. Needs root.

Steps: a new disk is mounted at the default output directory, NODE/delivered, while the work directory stays in NODE.

Expected: `recover` exits 0 only if the stopped node can start (O7).
Got: it prints "the store opens", and `run` exits 1 with "are on different mounts".
CONTROL=1: no disk is mounted.
"""
import subprocess

from operator_harness import BINARY, IS_CONTROL, Node, mount_image, report_verdict, wait_until

base = Node("base", "base", is_started=False)
if not IS_CONTROL:
    mount_image(base.directory / "delivered", 64 << 20, "mkfs.ext4", "-q")
check_code = base.run_command("config", "check", check=False).returncode
recover_code = base.run_recover().returncode
process = base.process = subprocess.Popen([BINARY, "run", "-d", base.directory, "--no-discovery", "--listen", "127.0.0.1:0"])
wait_until(lambda: process.poll() is not None or base.get_status())
report_verdict((recover_code == 0) == (process.poll() is None), f"config check exits {check_code}, recover {recover_code} and run {process.poll()}")
