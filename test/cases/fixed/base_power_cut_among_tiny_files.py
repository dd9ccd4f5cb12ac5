"""The base's ext4 loses its unsynced writes while tiny files share calls of syncfs.

Steps: in each round a station sends 3,000 files. Once a quarter is delivered, another program commits the journal, and the file system shuts
down without a flush. After the next mount, an uplink takes the delivered files.
Expected: no file is partial, and each appears exactly once.
"""

import fcntl
import struct

from node_harness import *

ROUND_COUNT, FILE_COUNT = 3, 3000
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2

disk = mount_image("disk", 256 << 20, "mkfs.ext4", "-q", "-N", "20000")
base, station = Node("base", "base", directory="disk/base"), Node("station", "station").start_daemon()
output_directory = base.directory / "delivered/station"
sources: dict[str, bytes] = {}
taken: list[tuple[str, bytes]] = []
subprocess.run(["sync", "--file-system", disk], check=True)


def cut_power() -> None:
    with open(disk / "other", "wb") as other:  # It is on the image, which is therefore what shuts down.
        if os.fstat(other.fileno()).st_dev == WORK_DIRECTORY.stat().st_dev:
            raise RuntimeError(f"{disk} is not mounted")
        other.write(b"x")
        other.flush()
        os.fsync(other.fileno())
        fcntl.ioctl(other, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    base.stop_daemon(signal.SIGKILL)
    subprocess.run(["umount", disk], check=True)
    subprocess.run(["mount", "-o", "loop", "disk.image", disk], check=True)


def take_delivered() -> None:
    for path in output_directory.glob("*/*"):
        taken.append((str(path.relative_to(output_directory)), path.read_bytes()))
        path.unlink()
    subprocess.run(["sync", "--file-system", disk], check=True)


for round_index in range(ROUND_COUNT):
    directory = Path(f"round{round_index}")
    directory.mkdir()
    for index in range(FILE_COUNT):
        sources[f"{directory}/{index}"] = os.urandom(1 + index % 2000)
        (directory / str(index)).write_bytes(sources[f"{directory}/{index}"])
    base.start_daemon(station)
    station.run_command("wait", "--until", "delivered", "--timeout", "180s")
    station.run_command("send", str(directory))
    deadline = time.monotonic() + 180
    while not (output_directory / directory).exists() or len(os.listdir(output_directory / directory)) < FILE_COUNT // 4:
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout: the deliveries of {directory}")
        time.sleep(0.002)
    cut_power()
    take_delivered()
base.start_daemon(station)
station.wait_for_acks()
take_delivered()
wrong_count = sum(content != sources[name] for name, content in taken)
report_verdict(sorted(taken) == sorted(sources.items()), f"{len(taken)} appearances of {len(sources)} files, {wrong_count} with the wrong content")
