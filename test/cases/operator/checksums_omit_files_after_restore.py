#!/usr/bin/env python3
"""`checksums` exits 0 with an incomplete and outdated list at a base that knows that its history lacks deliveries.

Steps: the output and work directories are in NODE. After a backup, one new file and one new version are delivered and copied
to an archive. The base is restored by the runbook, and a relay brings it the acks of both deliveries.

Expected: the hash of each path's newest version (O19), or a failure or a warning, as `verify` gives.
Got: exit code 0 and no message. The list omits the new file, and has the hash of the other path's old version, so
`sha256sum -c` accepts a copy of the tree that lacks both deliveries, and rejects the correct one.
CONTROL=1: the backup is taken after the deliveries.
"""
import hashlib

from operator_harness import IS_CONTROL, Node, generate_content, report_verdict

base, station, truck = Node("base", "base"), Node("station", "station"), Node("truck", "relay")
station.send_file("calibration", generate_content())
truck.visit_nodes(station, base)
base.run_command("backup", "early-backup")
contents = {"calibration": generate_content(), "trace": generate_content()}
for path, content in contents.items():
    station.send_file(path, content)
truck.visit_nodes(station, base, station)
base.run_command("backup", "late-backup")
base.restore_backup("late-backup" if IS_CONTROL else "early-backup")
truck.visit_nodes(base, station, base)
verification = base.run_command("verify", "--ignore-missing", check=False)
print("warnings:", base.list_warnings(), "verify:", verification.stdout, verification.stderr)
result = base.run_command("checksums", check=False)
expected_lines = {f"{hashlib.sha256(content).hexdigest()}  station/{path}" for path, content in contents.items()}
lines = set(result.stdout.splitlines())
report_verdict(lines == expected_lines or result.returncode != 0 or result.stderr,
               f"checksums exits {result.returncode}, stderr {result.stderr!r}: {len(expected_lines - lines)} lines missing, {len(lines - expected_lines)} outdated")
