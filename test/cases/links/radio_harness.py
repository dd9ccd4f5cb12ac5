"""A packet link between nodes in a private network namespace, through a TUN device. It needs root."""

import ctypes
import fcntl
import os
import queue
import struct
import subprocess
import threading
import time
from collections.abc import Callable

LOCAL_ADDRESS, REMOTE_ADDRESS = "10.9.0.1", "10.9.0.2"
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001


def enter_network_namespace() -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError("unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Radio:
    """A full-duplex link with one FIFO for each direction. A connection to REMOTE_ADDRESS arrives at LOCAL_ADDRESS.

    is_lost(is_from_server, size_bytes) is called for each transmitted packet. server_port is the port of the dialed node.
    """

    def __init__(self, server_port: int, bits_per_second: float, queue_length: int, is_lost: Callable[[bool, int], bool]) -> None:
        self.server_port, self.bytes_per_second, self.is_lost = server_port, bits_per_second / 8, is_lost
        self.carried_bytes, self.lost_count = 0, 0
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH", b"radio0", IFF_TUN_NO_PI))
        subprocess.run(["ip", "address", "add", LOCAL_ADDRESS + "/24", "dev", "radio0"], check=True)
        subprocess.run(["ip", "link", "set", "radio0", "up"], check=True)
        self.queues: list[queue.Queue[bytes]] = [queue.Queue(queue_length), queue.Queue(queue_length)]
        threading.Thread(target=self.receive_packets, daemon=True).start()
        for is_from_server in (False, True):
            threading.Thread(target=self.transmit_packets, args=(is_from_server,), daemon=True).start()

    def receive_packets(self) -> None:
        while packet := os.read(self.descriptor, 2048):
            if packet[0] == 0x45 and packet[9] == 6:  # IPv4 and TCP
                output = self.queues[int.from_bytes(packet[20:22]) == self.server_port]
                if not output.full():
                    output.put(packet[:12] + packet[16:20] + packet[12:16] + packet[20:])  # The swap preserves the checksums.

    def transmit_packets(self, is_from_server: bool) -> None:
        while packet := self.queues[is_from_server].get():
            time.sleep(len(packet) / self.bytes_per_second)
            if self.is_lost(is_from_server, len(packet)):
                self.lost_count += 1
            else:
                self.carried_bytes += len(packet)
                os.write(self.descriptor, packet)
