#!/usr/bin/env python3
"""usage: trickle.py BINARY FILE_COUNT

Sends files of 128 bytes one at a time to a station without contacts. The last line is its number of spool files.
"""

import sys

from scale_harness import WORK_DIRECTORY, Node, measure_disk_mib, print_figures, write_files

REPORT_COUNT = 4
file_count, source = int(sys.argv[2]), WORK_DIRECTORY / "source"
write_files(source, file_count, 128)
base, station = Node("base", "base"), Node("station", "station")
station.start_daemon()
spool_count = 0
for sent_count, path in enumerate(sorted(source.glob("*/*")), 1):
    station.call_api("send", {"sources": [{"source_path": str(path), "path": str(path.relative_to(source))}]})
    if sent_count % (file_count // REPORT_COUNT) == 0:
        spool_count = len(list(station.directory.glob("store/station/spool/*.spool")))
        print_figures("sent", files=sent_count, spool_files=spool_count, store_mib=measure_disk_mib(station.directory), rss_mib=station.read_memory_mib())
print(spool_count)
