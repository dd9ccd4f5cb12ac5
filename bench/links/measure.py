#!/usr/bin/env python3
"""Measure a station and the base over a slow packet link. It needs root, and COURIER must name the binary.

goodput  the time of a bare BBR stream for one file, divided by the time from the first dial to its delivery
urgent   the delivery times of urgent files of 1 kB behind a large file
idle     the IP bytes of a connected [[link]] without files, scaled to a day
day      the IP bytes of 24 contacts of a [[link]], while 60 relays carry 10,000 files between them
budget   the IP bytes of a [[link]] with more files than fit, with crashes and with both nodes dialing
"""

import argparse
import math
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


def time_bare_stream(link: PacketLink, listener: socket.socket, size_bytes: int) -> float:
    start_time = time.monotonic()
    with socket.socket() as sender:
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
    listener = socket.create_server(("127.0.0.1", find_free_port()))
    bare_link, link = create_link(args), create_link(args)
    stream = threading.Thread(target=lambda: bare_seconds.append(time_bare_stream(bare_link, listener, size_bytes)), daemon=True)
    stream.start()
    start_node(station, link.get_address(base))
    seconds = measure_seconds(lambda: is_delivered("file.bin"), 4 * args.duration_s)
    stream.join(4 * args.duration_s)
    bare_seconds.append(math.inf)  # The stream has not finished.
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


def configure_link(station: Node, address: str, args: argparse.Namespace, *lines: str) -> None:
    budget = [f"max_bytes_per_day = {args.budget_bytes}"] if args.budget_bytes else []
    with open(station.directory / "courier.toml", "a") as file:
        file.write("\n".join(["[[link]]", f'address = "{address}"', f'min_priority = "{args.min_priority}"', *budget, *lines, ""]))


def measure_idle(args: argparse.Namespace, station: Node, base: Node) -> None:
    link = create_link(args)
    configure_link(station, link.get_address(base), args)
    start_node(station).run_command("wait", "--until", "contact-done", "--timeout", "180s")
    time.sleep(15)
    start_bytes = sum(link.carried_bytes)
    time.sleep(args.duration_s)
    print(f"bytes_per_day={(sum(link.carried_bytes) - start_bytes) * 86400 / args.duration_s:.0f} contact_count={count_contacts(base)}")


def visit_node(relay: Node, peer: Node) -> None:
    start_node(relay).run_command("connect", get_local_address(peer))
    relay.run_command("wait", "--until", "contact-done", "--timeout", "180s")
    relay.stop_daemon()


def measure_day(args: argparse.Namespace, station: Node, base: Node) -> None:
    link, relays = create_link(args), [Node(f"truck-{index}", "relay") for index in range(60)]
    start_node(station)
    for relay in relays:
        for peer in (base, station):
            visit_node(relay, peer)
    station.stop_daemon()
    configure_link(station, link.get_address(base), args, 'dial_interval = "1h"')
    start_node(station)
    require_condition(lambda: "hung up" in station.read_log(), "the first contact")
    first_bytes = sum(link.carried_bytes)
    hourly_bytes = []
    for hour in range(24):
        directory = f"data/2027/010/{hour:02}"
        os.makedirs(directory)
        for index in range(417):
            Path(f"{directory}/camera{index % 7}-20270110T{hour:02}{index // 7:02}{random.randrange(60):02}.jpg").write_bytes(os.urandom(random.randint(1000, 3000)))
        station.run_command("send", "--root", "data", directory)
        for index in range(3 * hour, 3 * hour + 3):  # A trip takes two hours.
            visit_node(relays[index % 60], station)
            visit_node(relays[(index - 6) % 60], base)
        start_bytes, hang_up_count = sum(link.carried_bytes), station.read_log().count("hung up")
        station.run_command("connect", link.get_address(base), check=False)
        wait_until(lambda: station.read_log().count("hung up") > hang_up_count, 120)
        time.sleep(2 * args.round_trip_s)
        hourly_bytes.append(sum(link.carried_bytes) - start_bytes)
    status = station.get_status()
    print(f"first_bytes={first_bytes} day_bytes={sum(hourly_bytes)} bytes={sum(link.carried_bytes)} counted_bytes={status['links'][0]['used_bytes']} hourly_bytes={hourly_bytes} "
          f"acked_count={status['delivered_files']} delivered_count={count_delivered()} listed_count={len(base.list_files())}")


def measure_budget(args: argparse.Namespace, station: Node, base: Node) -> None:
    link = create_link(args)
    link.reversed_ports.add(station.port)
    configure_link(station, link.get_address(base), args)
    base.stop_daemon()
    start_node(base, link.get_address(station))
    start_node(station).run_command("send", write_files("data", 40, args.budget_bytes // 20))
    for step in range(6):
        time.sleep(args.duration_s / 8)
        node, peers = (station, []) if step % 2 == 0 else (base, [link.get_address(station)])
        node.stop_daemon(signal.SIGKILL)
        start_node(node, *peers)
    time.sleep(args.duration_s / 4)
    file_bytes = sum(link.carried_bytes)
    for _ in range(1000):  # Explicit contacts use up the reserve.
        results = [subprocess.run([BINARY, "connect", "-d", node.directory, link.get_address(peer)], capture_output=True) for node, peer in ((station, base), (base, station))]
        if all(b"used up" in result.stderr for result in results):
            break
    time.sleep(10)
    print(f"budget_bytes={args.budget_bytes} bytes_after_files={file_bytes} bytes={sum(link.carried_bytes)} share={sum(link.carried_bytes) / args.budget_bytes:.3f} "
          f"counted_bytes={station.get_status()['links'][0]['used_bytes']} delivered_count={count_delivered()} connection_count={len(link.connection_ports)}")


def main() -> None:
    measures = {"goodput": measure_goodput, "urgent": measure_urgent, "idle": measure_idle, "day": measure_day, "budget": measure_budget}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--bit-s", type=float, default=64_000)
    parser.add_argument("--round-trip-s", type=float, default=0.6)
    parser.add_argument("--queue-s", type=float, default=2, help="the capacity of the link's queue")
    parser.add_argument("--outage-s", type=float, default=0)
    parser.add_argument("--period-s", type=float, default=26, help="the time from one outage to the next")
    parser.add_argument("--duration-s", type=float, default=120, help="for goodput, the size of the file in seconds of the link")
    parser.add_argument("--min-priority", default="bulk")
    parser.add_argument("--budget-bytes", type=int, default=0)
    args = parser.parse_args()
    enter_network_namespace()
    measures[args.measure](args, Node("station", "station"), start_node(Node("base", "base")))


main()
