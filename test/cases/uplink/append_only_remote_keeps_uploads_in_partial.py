#!/usr/bin/env python3
"""The packaged rclone hook uploads two new files to a WebDAV remote that answers MOVE and DELETE with 403.

Expected: both are archived in files/, as with the hook of release 0.3.0.
Got: they stayed in partial/, and the hook failed for ever.

CONTROL=1 allows every request. It needs rclone.
"""

import socket

from uplink_harness import (
    IS_CONTROL, REMOTE_DIRECTORY, Uplink, close_sockets, format_hook, is_archived, read_tree, report_verdict, send_file, start_fleet,
    visit_nodes, wait_until,
)


class AppendOnlyUplink(Uplink):
    def receive_upload(self, client: socket.socket) -> bytes:
        data = super().receive_upload(client)
        if IS_CONTROL or not data.startswith((b"MOVE ", b"DELETE ")):
            return data
        client.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        close_sockets(client)
        return b""


AppendOnlyUplink("webdav")
station, relay, base = start_fleet(format_hook("copy", "archive:bucket"))
contents = {"2027/first": b"first trace", "2027/second": b"second trace"}
file_ids = [send_file(station, path, content) for path, content in contents.items()]
visit_nodes(relay, station, base)

are_archived = wait_until(lambda: all(is_archived(base, file_id) for file_id in file_ids), 40)
uploads = {path: content for path, content in read_tree(REMOTE_DIRECTORY).items() if content}
report_verdict(
    are_archived and uploads == {f"files/station/{path}": content for path, content in contents.items()},
    f"archived: {are_archived}; remote: {list(read_tree(REMOTE_DIRECTORY))}",
)
