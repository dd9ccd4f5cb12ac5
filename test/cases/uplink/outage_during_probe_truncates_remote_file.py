#!/usr/bin/env python3
"""The uplink to an ordinary SFTP server is down when the packaged rclone hook first runs, and returns a moment later.
The upload of 8 MB is slow, and the base is stopped during it.

Expected: an upload stays in partial/ until it is complete, because the remote allows renames and deletions.
Got: the hook takes the failed probe for an append-only remote and uploads in place. files/station/trace.mseed is truncated.

CONTROL=1 has no outage. It uses the harness of test/cases/uplink, and needs rclone 1.57 to 1.62, such as Debian 12's.
"""

import os

from uplink_harness import (
    IS_CONTROL, MB, REMOTE_DIRECTORY, Uplink, format_hook, list_sizes, report_verdict, require_condition, send_file, start_fleet, visit_nodes,
    write_file,
)

uplink = Uplink("sftp")
uplink.bytes_per_second = MB // 2
# This wrapper changes no result. It only marks the first failure, so that the outage ends at a repeatable time.
write_file("bin/rclone", f'#!/bin/sh\nPATH=${{PATH#*:}} rclone "$@" || {{ code=$?; touch {os.getcwd()}/has-failed; sleep 1; exit $code; }}\n'.encode())
os.chmod("bin/rclone", 0o755)
station, relay, base = start_fleet(format_hook("copy", "archive:bucket", variables=(f"PATH={os.getcwd()}/bin:{os.environ['PATH']}",)))
send_file(station, "trace.mseed", os.urandom(8 * MB))
if not IS_CONTROL:
    uplink.start_outage(3600)
visit_nodes(relay, station, base)
if not IS_CONTROL:
    require_condition(lambda: os.path.exists("has-failed"), "failure of rclone", 90)
    uplink.outage_end = 0
require_condition(lambda: uplink.uploaded_bytes > MB, "start of the upload", 90)
base.stop()

sizes = list_sizes(REMOTE_DIRECTORY)
report_verdict(sizes.get("files/station/trace.mseed", 8 * MB) == 8 * MB, f"remote: {sizes}")
