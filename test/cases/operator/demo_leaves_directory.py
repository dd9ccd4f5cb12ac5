#!/usr/bin/env python3
"""`demo` leaves its nodes on disk when its terminal closes or the reader of its output exits.

Steps: `demo DIRECTORY` gets SIGHUP after its first event. A second run writes to a pipe that is closed, as by `| head -3`.

Expected: nothing is left on disk (O40).
Got: TMPDIR keeps courier-demo-*, with the fleet key and whatever the nodes have stored of DIRECTORY.
CONTROL=1: the run gets SIGINT.
"""
import os
import signal
import subprocess

from operator_harness import BINARY, IS_CONTROL, SOURCE_DIRECTORY, WORK_DIRECTORY, generate_content, list_tree, report_verdict, write_source

write_source("photo", generate_content())
file_counts = {}
for ending in ["SIGINT"] if IS_CONTROL else ["SIGHUP", "closed pipe"]:
    temporary_directory = WORK_DIRECTORY / ending
    temporary_directory.mkdir()
    with subprocess.Popen([BINARY, "demo", SOURCE_DIRECTORY], env=os.environ | {"TMPDIR": str(temporary_directory)}, stdout=subprocess.PIPE) as process:
        assert process.stdout
        next(line for line in process.stdout if line.startswith(b"day"))
        if ending == "closed pipe":
            process.stdout.close()
        else:
            process.send_signal(signal.Signals[ending])
        process.wait()
    file_counts[ending] = len(list_tree(temporary_directory))
report_verdict(not any(file_counts.values()), f"files left in TMPDIR: {file_counts}")
