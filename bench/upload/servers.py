"""The S3 and SFTP servers at the far end of ./link, for the scripts in this directory."""

import atexit
import getpass
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[1] / "count"))
from scale_harness import WORK_DIRECTORY, allocate_port, wait_until  # noqa: E402

FAR_ADDRESS, FAR_PREFIX = os.environ["FAR_ADDRESS"], os.environ["FAR_PREFIX"].split()
for name in [name for name in os.environ if name.startswith(("AWS_", "RCLONE_", "SSH_")) or name.lower().endswith("_proxy")]:
    del os.environ[name]
KEY = "bench-key"
os.environ.update(AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=KEY, RCLONE_CONFIG=str(WORK_DIRECTORY / "rclone.conf"))


def start_far_process(*command: Any) -> subprocess.Popen[bytes]:
    with open(WORK_DIRECTORY / "server.log", "a") as log:
        process = subprocess.Popen([*FAR_PREFIX, *map(str, command)], stdout=log, stderr=log)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


def run_far_rclone(*arguments: Any) -> subprocess.CompletedProcess[bytes]:
    """Runs rclone beside the server, so that a check does not use the link."""
    return subprocess.run([*FAR_PREFIX, "rclone", *map(str, arguments)], capture_output=True, check=False)


def start_seaweedfs() -> tuple[str, str, subprocess.Popen[bytes]]:
    """Returns the [upload] table, the same destination for rclone, and the server."""
    (WORK_DIRECTORY / "s3").mkdir()
    ports = {service: allocate_port() for service in ("s3", "master", "volume", "filer")}
    atexit.register(lambda: [path.unlink() for port in ports.values() for number in (port, port + 10000) for path in Path("/tmp").glob(f"seaweedfs-*-{number}.sock")])
    server = start_far_process("weed", "server", "-s3", f"-dir={WORK_DIRECTORY}/s3", f"-ip={FAR_ADDRESS}", "-master.telemetry=false", "-master.peers=none",
                               "-master.volumeSizeLimitMB=1000", "-volume.max=64", "-volume.minFreeSpace=0",
                               *(f"-{service}.port={port}" for service, port in ports.items()))
    endpoint = f"http://{FAR_ADDRESS}:{ports['s3']}"
    Path(os.environ["RCLONE_CONFIG"]).write_text(
        f"[far]\ntype = s3\nprovider = SeaweedFS\naccess_key_id = {KEY}\nsecret_access_key = {KEY}\nendpoint = {endpoint}\n")
    if not wait_until(lambda: run_far_rclone("copyto", "--retries=1", __file__, "far:archive/ready").returncode == 0, 120, 0.5):
        sys.exit("SeaweedFS has not started")
    return f'[upload]\nurl = "s3://archive/courier"\nendpoint = "{endpoint}"\n', "far:archive/courier", server


def start_openssh() -> tuple[str, str, subprocess.Popen[bytes]]:
    """Is start_seaweedfs for OpenSSH with its default limits."""
    directory = WORK_DIRECTORY / "sftp"
    (directory / "courier").mkdir(parents=True)
    for key in ("host", "identity"):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / key], check=True)
    (directory / "known_hosts").write_text(f"{FAR_ADDRESS} {(directory / 'host.pub').read_text()}")
    (directory / "config").write_text(f"ListenAddress {FAR_ADDRESS}\nHostKey {directory}/host\nAuthorizedKeysFile {directory}/identity.pub\nStrictModes no\n"
                                      f"PidFile none\nPasswordAuthentication no\nSetEnv HOME={directory}\nSubsystem sftp internal-sftp\n")
    server = start_far_process("/usr/sbin/sshd", "-D", "-e", "-f", directory / "config")
    Path(os.environ["RCLONE_CONFIG"]).write_text(f"[far]\ntype = sftp\nhost = {FAR_ADDRESS}\nuser = {getpass.getuser()}\nkey_file = {directory}/identity\n")
    if not wait_until(lambda: run_far_rclone("lsd", f"far:{directory}").returncode == 0, 60, 0.5):
        sys.exit("OpenSSH has not started")
    return (f'[upload]\nurl = "sftp://{getpass.getuser()}@{FAR_ADDRESS}{directory}/courier"\nidentity_file = "{directory}/identity"\n'
            f'known_hosts_file = "{directory}/known_hosts"\n', f"far:{directory}/courier", server)
