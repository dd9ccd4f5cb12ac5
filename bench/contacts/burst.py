"""Offers a burst of real files to a station while a relay is connected, and samples the link and the driver's state.

The last line is the percentage of the link's capacity that carried payload until the end of the contact or of the work.
"""

import argparse
import shutil
import subprocess
import time

from harness import PhaseMeter, count_bytes, limit_link_rate, list_files, open_fleet, run_contact, split_cores, wait_until


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(total_mb=4500, large_file_mb=1000)
    parser.add_argument("--contact-s", type=float, default=120)
    parser.add_argument("--arrival-delay-s", type=float, default=0, help="time from the start of send to the start of the contact")
    parser.add_argument("--watch", action="store_true", help="offer the files through a watched directory instead of send")
    parser.set_defaults(rate_mbit=400)


def run_benchmark(args: argparse.Namespace) -> None:
    with open_fleet(args) as (fleet, input_directory):
        station_cores, relay_cores = split_cores(args.cores)
        station, base = fleet.add_node("station", "station"), fleet.add_node("base", "base").start(station_cores)
        watched_directory, file_count = fleet.directory / "watched", len(list_files(input_directory))
        watched_directory.mkdir()
        if args.watch:
            with open(station.directory / "courier.toml", "a") as config_file:
                config_file.write(f'[[watch]]\ndirectory = "{watched_directory}"\nsettle_time = "2s"\n')
        station.start(station_cores)
        relay = fleet.add_node("relay", "relay").start(relay_cores)
        run_contact(relay, base)
        run_contact(relay, station)
        base.stop()
        limit_link_rate(args.rate_mbit)
        if args.watch:
            shutil.copytree(input_directory, watched_directory / "burst", copy_function=shutil.copy)
            wait_until(lambda: station.get_status()["pending_files"] > 0)
        else:
            sender = subprocess.Popen(
                [args.binary, "send", "-d", station.directory, input_directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
        time.sleep(args.arrival_delay_s)
        samples = []
        with PhaseMeter("burst", [station, relay]) as meter:
            relay.connect_to(station)
            while meter.get_elapsed_s() < args.contact_s:
                is_sending, status = station.get_status()["pending_files"] < file_count, relay.get_status()
                samples.append(
                    (meter.get_elapsed_s(), status["totals"]["received_payload_bytes"], status["departure"]["state"], is_sending)
                )
                if not is_sending and samples[-1][2] == "done":
                    break
                time.sleep(0.1)
        station_status = station.get_status()
        accepted_bytes = station_status["pending_bytes"] + station_status["saved_bytes"]
        if not args.watch:
            sender.terminate()
            sender.wait()
        received_bytes = samples[-1][1]
        meter.print_report(
            received_bytes,
            f"of payload; accepted {accepted_bytes / 1e6:.0f} of {count_bytes(input_directory) / 1e6:.0f} MB "
            f"at ratio {accepted_bytes / max(station_status['pending_bytes'], 1):.3f}",
        )
        busy_samples = [sample for sample in samples if sample[3]]
        done_samples = [sample for sample in busy_samples if sample[2] == "done"]
        first_data = next((sample for sample in samples if sample[1]), None)
        first_done = next((sample for sample in done_samples if sample[1]), None)
        change_times = [0] + [b[0] for a, b in zip(samples, samples[1:]) if b[1] > a[1]] + [samples[-1][0]]
        print(f"    first payload at {first_data[0]:.1f} s" if first_data else "    no payload")
        print(f"    longest idle link {max(b - a for a, b in zip(change_times, change_times[1:])):.1f} s")
        print(
            f"    the relay showed 'done' in {len(done_samples) / max(len(busy_samples), 1):.0%} of the samples while files were being accepted"
        )
        if done_samples:
            print(f"    first 'done' at {done_samples[0][0]:.1f} s with {done_samples[0][1] / 1e6:.0f} MB on board")
        if first_done:
            print(f"    first 'done' after any payload at {first_done[0]:.1f} s with {first_done[1] / 1e6:.0f} MB on board")
        print(f"{100 * received_bytes * 8 / (args.rate_mbit * 1e6 * meter.wall_s):.1f}")
