"""Helpers of the client cases."""

import os
import urllib.request

IS_CONTROL = os.environ.get("CONTROL") == "1"


def read_station_metric(port: int, name: str) -> float | None:
    """Returns the first sample of courier_NAME for the node "station", or None."""
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=30) as response:
        lines = response.read().decode().splitlines()
    samples = [line for line in lines if line.startswith(f"courier_{name}{{") and 'node="station"' in line]
    return float(samples[0].split()[-1]) if samples else None
