"""A contact must work at 2.4 kbit/s and a round trip of 5 s, with the default timeouts.

Steps: a station has a [[link]] of that kind, an urgent file of 1 kB and a bulk file of 1 MB. CONTROL=1 uses 64 kbit/s and 0.6 s.
Expected: the urgent file is delivered within 3 minutes, over one connection, and the bulk file stays.
Got, in release 0.4.0: every handshake times out after 10 s.
"""

from scale_harness import *

enter_network_namespace()
link, base = PacketLink(64_000, 0.6) if IS_CONTROL else PacketLink(2400, 5, queue_seconds=10), start_node(Node("base", "base"))
station = start_node(Node("station", "station", config=f'[[link]]\naddress = "{link.get_address(base)}"\nmin_priority = "urgent"'))
station.run_command("send", "--priority", "bulk", write_files("raw", 1, 1_000_000))
station.run_command("send", "--priority", "urgent", write_files("events", 1, 1000))
delivery_seconds = measure_seconds(lambda: count_delivered("events") == 1, 180)
link_bytes, connection_count = sum(link.carried_bytes), len(link.connection_ports)
report_verdict(delivery_seconds is not None and connection_count == 1 and link_bytes < 30_000, f"{delivery_seconds=} {connection_count=} {link_bytes=}")
