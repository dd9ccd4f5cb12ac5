#!/usr/bin/env python3
"""Measure a station and the base over a slow packet link. It needs root, and COURIER must name the binary.

goodput  the time of a bare BBR stream for one file, divided by the time from the first dial to its delivery
urgent   the delivery times of urgent files of 1 kB behind a large file
"""

import argparse
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "test/cases"))

from scale_harness import *


def create_link(args: argparse.Namespace) -> PacketLink:
    """Returns a link that is down for the last outage_s of each period_s from now."""
    link, start_time = PacketLink(args.bit_s, args.round_trip_s, queue_seconds=args.queue_s), time.monotonic()

    def schedule_outages() -> None:
        while True:
            link.is_down = (time.monotonic() - start_time) % args.period_s >= args.period_s - args.outage_s
            time.sleep(0.02)

    threading.Thread(target=schedule_outages, daemon=True).start()
    return link


def time_bare_stream(link: PacketLink, size_bytes: int) -> float:
    start_time = time.monotonic()
    with socket.create_server(("127.0.0.1", find_free_port())) as listener, socket.socket() as sender:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        sender.connect((link.host, listener.getsockname()[1]))
        threading.Thread(target=sender.sendall, args=(bytes(size_bytes),), daemon=True).start()
        receiver, _ = listener.accept()
        while size_bytes > 0:
            size_bytes -= len(receiver.recv(1 << 20))
    return time.monotonic() - start_time


def measure_goodput(args: argparse.Namespace, station: Node, base: Node) -> None:
    size_bytes, bare_seconds = int(args.duration_s * args.bit_s / 8), []
    start_node(station).send_file("file.bin", os.urandom(size_bytes))
    station.stop_daemon()
    bare_link, link = create_link(args), create_link(args)
    stream = threading.Thread(target=lambda: bare_seconds.append(time_bare_stream(bare_link, size_bytes)), daemon=True)
    stream.start()
    start_node(station, link.get_address(base))
    seconds = measure_seconds(lambda: is_delivered("file.bin"), 4 * args.duration_s)
    stream.join(4 * args.duration_s)
    print(f"bit_s={args.bit_s:g} round_trip_s={args.round_trip_s} outage_s={args.outage_s} bare_s={bare_seconds[0]:.1f} courier_s={seconds} "
          f"ratio={bare_seconds[0] / seconds if seconds else 0:.2f} contact_count={count_contacts(base)} "
          f"link_bytes_per_byte={sum(link.carried_bytes) / size_bytes:.2f} bare_link_bytes_per_byte={sum(bare_link.carried_bytes) / size_bytes:.2f}")


def measure_urgent(args: argparse.Namespace, station: Node, base: Node) -> None:
    link = create_link(args)
    start_node(station, link.get_address(base)).send_file("large.bin", os.urandom(20_000_000))
    delays = []
    for index in range(8):
        time.sleep(random.uniform(10, 14))
        Path(f"{index}.bin").write_bytes(os.urandom(1000))
        station.run_command("send", "--priority", "urgent", f"{index}.bin")
        delays.append(measure_seconds(lambda: is_delivered(f"{index}.bin"), 300))
    print(f"bit_s={args.bit_s:g} round_trip_s={args.round_trip_s} queue_s={args.queue_s} urgent_s={delays} dropped_count={link.dropped_count}")


def main() -> None:
    measures = {"goodput": measure_goodput, "urgent": measure_urgent}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--bit-s", type=float, default=64_000)
    parser.add_argument("--round-trip-s", type=float, default=0.6)
    parser.add_argument("--queue-s", type=float, default=2, help="the capacity of the link's queue")
    parser.add_argument("--outage-s", type=float, default=0)
    parser.add_argument("--period-s", type=float, default=26, help="the time from one outage to the next")
    parser.add_argument("--duration-s", type=float, default=120, help="the size of the file, in seconds at the link's rate")
    args = parser.parse_args()
    enter_network_namespace()
    measures[args.measure](args, Node("station", "station"), start_node(Node("base", "base")))


main()
