#!/usr/bin/env python3
"""After one earlier blackout, a dead station raises none of the example alerts for 14 days.

Promise: the example alerts fire on 26 hours of silence, 5 days of ack lag and 7 days without an ack (K44), and
CourierNodeOverdue says "silent for over 7 days".
Steps: a truck calls daily at a station that watches a camera, except during a storm of 7 days. Then the station dies with a file
that has no ack. The truck keeps calling at the base, and promtool evaluates the rules on the base's metrics 13 days later.
Cause: in packaging/prometheus/alerts.yml, CourierNodeOverdue also requires state="overdue", which takes twice the longest
recent gap, up to 14 days. The other rules subtract report_age_seconds, so they stand still while no report arrives.
CONTROL=1: there is no storm. The case needs promtool, from Debian's package prometheus.
"""
import json
import os
import re
import subprocess
import urllib.request
from pathlib import Path

from custody_harness import DAY, IS_CONTROL, Node, advance_clocks, check_setup, report_verdict, run_contact, wait_until, write_random_file


def list_firing_alerts(node: Node) -> list[str]:
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(node.get_status()["status_url"] + "metrics").read().decode()
    samples = [line.rsplit(" ", 1) for line in metrics.splitlines() if line.startswith("courier_")]
    series = [{"series": name.replace("{", '{job="courier",instance="base",'), "values": f"{float(value):f}x60"} for name, value in samples]
    query = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "1h", "exp_samples": []}
    Path("test.yml").write_text(json.dumps({"rule_files": [os.environ["COURIER_PACKAGING"] + "/prometheus/alerts.yml"],
                                            "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}]}))
    result = subprocess.run(["promtool", "test", "rules", "test.yml"], capture_output=True, text=True, check=False)
    names = re.findall(r'alertname="(\w+)"', result.stdout + result.stderr)
    check_setup(names or result.returncode == 0, result.stdout + result.stderr)
    return names


os.mkdir("camera")
base = Node("base", "base", has_emulated_clock=True, starts=False)
base.start_daemon("--status-listen", "127.0.0.1:0")
truck = Node("truck", "relay", has_emulated_clock=True)
station = Node("station", "station", config=f'[[watch]]\ndirectory = "{Path("camera").resolve()}"\nsettle_time = "1s"', has_emulated_clock=True)
for index, gap_days in enumerate([0, 1 if IS_CONTROL else 7, 1, 1]):
    advance_clocks(gap_days * DAY)
    path = write_random_file(f"camera/frame-{index}", 50_000)
    check_setup(wait_until(lambda: advance_clocks(2) or any(file["id"] for file in station.list_files(path))), f"the acceptance of {path}")
    run_contact(truck, station)
    run_contact(truck, base)
station.stop_daemon()
for _ in range(13):
    advance_clocks(DAY)
    run_contact(truck, base)
alerts = list_firing_alerts(base)
report_verdict(alerts, f"13 days after the station's last contact, the alerts are {alerts} and the base warns {base.list_warnings()}")
