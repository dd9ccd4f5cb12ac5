#!/usr/bin/env python3
"""The packaged rclone hook uploads a new file to a WebDAV remote that answers MOVE and DELETE with 403. The base is
restarted when the remote has the whole file and rclone is about to check it.

Expected (K20, K26): the hook can be interrupted and repeated at any point, so the file becomes archived.
Got: each repeat tries to move the identical remote file to versions/, and fails for ever.

CONTROL=1 has no restart. It uses the harness of test/cases/uplink, and needs rclone.
"""

import socket
import threading

from uplink_harness import (
    IS_CONTROL, REMOTE_DIRECTORY, Uplink, close_sockets, format_hook, is_archived, read_tree, report_verdict, require_condition, send_file,
    start_fleet, visit_nodes,
)

CONTENT = b"first trace"
may_finish = threading.Event()


def is_uploaded() -> bool:
    return read_tree(REMOTE_DIRECTORY).get("files/station/trace") == CONTENT


class AppendOnlyUplink(Uplink):
    def receive_upload(self, client: socket.socket) -> bytes:
        data = super().receive_upload(client)
        if data.startswith(b"PROPFIND ") and is_uploaded():
            may_finish.wait()
        if not data.startswith((b"MOVE ", b"DELETE ")):
            return data
        client.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        close_sockets(client)
        return b""


def count_failures() -> int:
    return base.log().count("delivery hook failed")


AppendOnlyUplink("webdav")
station, relay, base = start_fleet(format_hook("copy", "archive:bucket"))
file_id = send_file(station, "trace", CONTENT)
visit_nodes(relay, station, base)
require_condition(is_uploaded, "upload", 180)
if not IS_CONTROL:
    base.stop()
    base.start()
may_finish.set()
require_condition(lambda: is_archived(base, file_id) or count_failures() >= 3, "result of the hook", 300)
report_verdict(is_archived(base, file_id), f"the remote has the file: {is_uploaded()}; failed runs: {count_failures()}; warnings: {base.warnings()}")
