#!/usr/bin/env python3
"""A disk that is unplugged and plugged in again makes the watcher put an old file over a correction (C7 again).

Steps: a disk is mounted at media/card in the watch media, and its file is delivered. A correction is sent under the same path.
The disk is unmounted, its mount point is removed, as udisks and autofs do, and it is mounted again. The script needs root.
Expected: the file has kept its times and inode, so it does not undo the `send` (docs/watch.md).
Got: the old file is delivered a second time and takes the path.
CONTROL=1 keeps the mount point.
"""

from ingest_harness import *

watch = format_watch("media")
write_file("media/notes", b"notes")
mount_image("media/card", 16 * MB, "mkfs.ext4", "-q")
os.rename("media/card.image", "card.image")
station, relay, base = start_fleet(watch)
original = write_file("media/card/trace", os.urandom(20_000))
require_condition(lambda: read_delivered("media/card/trace") == original, "delivery of the watched file")
corrected = write_file("corrected/media/card/trace", os.urandom(20_000))
station.run_command("send", "--root", "corrected", "corrected/media/card/trace")
require_condition(lambda: read_delivered("media/card/trace") == corrected, "delivery of the correction")
before = os.stat("media/card/trace")
subprocess.run(["umount", "--lazy", "media/card"], check=True)
if not IS_CONTROL:
    os.rmdir("media/card")
time.sleep(5)
os.makedirs("media/card", exist_ok=True)
subprocess.run(["mount", "-o", "loop", "card.image", "media/card"], check=True)
after = os.stat("media/card/trace")
assert (before.st_ino, before.st_mtime_ns, before.st_ctime_ns) == (after.st_ino, after.st_mtime_ns, after.st_ctime_ns)
is_reverted = wait_until(lambda: read_delivered("media/card/trace") == original, 15)
report_verdict(not is_reverted, f"{is_reverted=}")
