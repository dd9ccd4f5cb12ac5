#!/usr/bin/env python3
"""The runbook's command for a full quota breaks a valid courier.toml, or silently changes nothing.

Steps: the `sed` line of docs/runbook.md#full-quota is applied to files that `config check` accepts. The station is then started.

Expected: the station runs with the quota of 16 TB (O40, O3).
Got: with a byte order mark, UTF-16, `Quota` or an indented key, the file becomes invalid, and the block's `systemctl restart` keeps
the full station down. With the empty file that `recover` suggests, every command exits 0 and the quota is unchanged.
CONTROL=1: only plain files with Unix and Windows line endings.
"""
import os
import re
import subprocess
from pathlib import Path

from operator_harness import BINARY, IS_CONTROL, Node, report_verdict

runbook = (Path(os.environ["COURIER_PACKAGING"]).parent / "docs/runbook.md").read_text()
block = next(block for block in re.findall(r"```sh\n(.*?)```", runbook, re.DOTALL) if "16TB" in block)
script = "".join(line for line in block.splitlines(keepends=True) if not line.startswith("systemctl"))
documents = {"plain": b'quota = "1TB"\n', "CRLF": b'quota = "1TB"\r\n'}
if not IS_CONTROL:
    documents |= {"BOM": '# station\r\nquota = "1TB"\r\n'.encode("utf-8-sig"), "UTF-16": 'quota = "1TB"\r\n'.encode("utf-16"),
                  "case": b'Quota = "1TB"\n', "indented": b'  quota = "1TB"\n', "empty": b""}
station = Node("station", "station", is_started=False)
config_path, failures = station.directory / "courier.toml", []
for name, document in documents.items():
    config_path.write_bytes(document)
    station.run_command("config", "check")
    subprocess.run(["sh", "-c", f'courier() {{ "$COURIER" "$@"; }}\n{script}'], env=os.environ | {"NODE": str(station.directory), "COURIER": BINARY})
    if station.run_command("config", "check", check=False).returncode != 0:
        failures.append(f"{name}: invalid")
    elif b"16TB" not in config_path.read_bytes().replace(b"\0", b""):
        failures.append(f"{name}: unchanged")
report_verdict(not failures, f"failures: {failures}")
