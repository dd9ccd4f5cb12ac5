#!/usr/bin/env python3
"""`emulate` never offers a refused file again if its uncompressed size exceeds the station's quota.

Promise (docs/formats/scenario.md): a refused file is offered again every 600 s. The quota counts compressed bytes (C2).
Steps: a station has a quota of 3 MB. Two files of 4 MB with a compression ratio of 2 are offered 1,000 s apart. Five contacts with the base follow.
Got: the second file is refused once and never offered again, so 1 of 2 files is delivered.
Cause: retryRefusedFiles compares the uncompressed SizeBytes with the free quota.
CONTROL=1 has files of 2 MB with a ratio of 1.
"""

import json
import os
from pathlib import Path

from node_harness import report_verdict, run_courier

size_and_ratio = "2000000,1" if os.environ.get("CONTROL") == "1" else "4000000,2"
os.mkdir("scenario")
Path("scenario/nodes.csv").write_text("name,role,disk_bytes\nstation,station,3000000\nbase,base,100000000\n")
Path("scenario/files.csv").write_text(
    f"time_s,station,path,size_bytes,compression_ratio\n0,station,first,{size_and_ratio}\n1000,station,second,{size_and_ratio}\n"
)
contacts = "".join(f"{start},{start + 60},station,base,100\n" for start in range(2000, 12000, 2000))
Path("scenario/contacts.csv").write_text("start_s,end_s,node_a,node_b,mbit_s\n" + contacts)
result = json.loads(run_courier("emulate", "scenario", "--output-directory", "run", "--json"))
report_verdict(result["delivered_files"] == 2, f"{result['delivered_files']} of 2 files delivered")
