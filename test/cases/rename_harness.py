"""A base that is killed between a rename and its entry in the history. It needs root."""

from node_harness import *

FILE_COUNT = 2000


def redelivers_unlogged_file(name: str, has_journal: bool, has_rebooted: bool) -> bool:
    """Removes such a file, as an uplink or a torn rename does, and reports whether it returns. All other files must arrive."""
    shutil.rmtree("fleet", ignore_errors=True)  # A fleet has one base.
    disk = mount_image(f"{name}-disk", 256 << 20, "mkfs.ext4", "-q", "-N", "40000", "-O", "has_journal" if has_journal else "^has_journal")
    base, station = Node(f"{name}-base", "base", directory=f"{disk.name}/base"), Node(f"{name}-station", "station").start_daemon()
    output_directory, sources = base.directory / "delivered" / station.name, {}
    unlogged_path = None
    while not unlogged_path:
        directory = Path(f"{name}-{len(sources)}")
        directory.mkdir()
        for _ in range(FILE_COUNT):
            path = directory / os.urandom(12).hex()
            sources[path] = os.urandom(100)
            path.write_bytes(sources[path])
        station.run_command("send", str(directory))
        station.stop_daemon()
        base.start_daemon()
        unlogged_path = kill_after_rename(base, station, output_directory / directory)
        if not unlogged_path and len(sources) == 10 * FILE_COUNT:
            raise RuntimeError("no stop fell between a rename and its entry in the history")
    unlogged_path.unlink()
    if has_rebooted:
        os.utime(base.directory / "staging/journal.log", (1e9, 1e9))
    subprocess.run(["umount", disk], check=True)
    subprocess.run(["mount", "-o", "loop", f"{disk}.image", disk], check=True)
    base.start_daemon()
    station.wait_for_acks()
    base.stop_daemon()
    station.stop_daemon()
    for path, content in sources.items():
        delivered = output_directory / path
        if (delivered != unlogged_path or delivered.exists()) and not (delivered.exists() and delivered.read_bytes() == content):
            report_verdict(False, f"{delivered} is absent or has the wrong content")
    return unlogged_path.exists()


def kill_after_rename(base: Node, station: Node, directory: Path) -> Path | None:
    """Kills base, and returns a file of directory that the history lacks. It returns None if all files were delivered first."""
    assert base.process
    base.process.send_signal(signal.SIGSTOP)
    station.start_daemon(base)
    deadline, names, unlogged_names = time.monotonic() + 180, [], []
    while not unlogged_names and len(names) < FILE_COUNT:
        if time.monotonic() > deadline:
            base.stop_daemon(signal.SIGKILL)
            raise RuntimeError(f"timeout: the deliveries of {directory}")
        base.process.send_signal(signal.SIGCONT)
        time.sleep(0.001)
        base.process.send_signal(signal.SIGSTOP)
        os.waitpid(base.process.pid, os.WUNTRACED)
        if directory.exists() and len(os.listdir(directory)) > len(names):
            names = os.listdir(directory)
            history = b"".join((base.directory / path).read_bytes() for path in ["store/base/index.log", "delivery-log/deliveries.log"])
            unlogged_names = [name for name in names if name.encode() not in history]
    base.stop_daemon(signal.SIGKILL)
    return directory / unlogged_names[0] if unlogged_names else None
