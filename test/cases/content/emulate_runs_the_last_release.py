#!/usr/bin/env python3
"""`emulate --speed --executable` runs release 0.4.0 as the nodes, so that the old and the new version can be compared.

Promise (docs/evaluation.md): --executable runs another release as the nodes.
Steps: a station offers a finished and a growing file, and a relay that is always connected carries them to the base.
It fails if the emulator writes a setting, or makes a request, that 0.4.0 refuses.
CONTROL=1 runs the new binary as the nodes.
"""

import json
import os
from pathlib import Path

from node_harness import report_verdict, run_courier

os.mkdir("scenario")
Path("scenario/nodes.csv").write_text("name,role,disk_bytes\nstation,station,1e8\nrelay,relay,1e8\nbase,base,1e8\n")
Path("scenario/files.csv").write_text("time_s,station,path,size_bytes,growth_s\n0,station,finished,500000,0\n1000,station,growing,500000,1000\n")
Path("scenario/contacts.csv").write_text("start_s,end_s,node_a,node_b,mbit_s\n0,60000,relay,station,1\n0,60000,relay,base,1\n")
flags = [] if os.environ.get("CONTROL") == "1" else ["--executable", os.environ["COURIER_0_4_0"]]
result = json.loads(run_courier("emulate", "scenario", "--output-directory", "run", "--speed", "500", "--json", *flags))
report_verdict(result["delivered_files"] == 2, f"{result['delivered_files']} of 2 files delivered")
