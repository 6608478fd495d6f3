"""A network namespace behind a link with a bit rate, a delay and a bounded queue."""

import asyncio
import fcntl
import os
import random
import struct
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MAX_PACKET_LENGTH = 65536


@dataclass(frozen=True)
class LinkOptions:
    """The rate, the queue and the loss apply to each direction."""

    kbit_s: float
    round_trip_ms: float
    queue_bytes: int
    loss_percent: float


@dataclass
class Direction:
    """Forwards IPv4 packets between two TUN descriptors. The counts include dropped packets."""

    options: LinkOptions
    source: int
    destination: int
    byte_count: int = 0
    packet_count: int = 0
    busy_until: float = 0
    is_closed: bool = False

    def forward_packet(self) -> None:
        packet, loop = os.read(self.source, MAX_PACKET_LENGTH), asyncio.get_running_loop()
        if packet[0] >> 4 != 4:
            return
        self.byte_count += len(packet)
        self.packet_count += 1
        bytes_per_s = self.options.kbit_s * 1000 / 8
        if (self.busy_until - loop.time()) * bytes_per_s > self.options.queue_bytes:
            return
        self.busy_until = max(loop.time(), self.busy_until) + len(packet) / bytes_per_s
        if random.uniform(0, 100) >= self.options.loss_percent:
            loop.call_at(self.busy_until + self.options.round_trip_ms / 2000, self.deliver_packet, packet)

    def deliver_packet(self, packet: bytes) -> None:
        if not self.is_closed:
            os.write(self.destination, packet)

    def close(self) -> None:
        self.is_closed = True
        asyncio.get_running_loop().remove_reader(self.source)


@dataclass
class Link:
    """A command that starts with `command_prefix` reaches the caller's loopback addresses through the link."""

    command_prefix: list[str]
    client_address: str
    uplink: Direction
    downlink: Direction


def open_tun_device(name: str, cleanup: ExitStack) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    cleanup.callback(os.close, descriptor)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    return descriptor


def configure_device(command_prefix: list[str], name: str, address: str, *further_commands: str) -> None:
    commands = [
        f"ip address add {address}/24 dev {name}",
        f"ip link set {name} up",
        f"echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet",
        *further_commands,
    ]
    subprocess.run([*command_prefix, "sh", "-c", " && ".join(commands)], check=True)


@contextmanager
def open_link(index: int, options: LinkOptions) -> Iterator[Link]:
    """Creates the link with the subnet 10.9.`index`.0/24."""
    client_device, server_device, client_address = f"client{index}", f"server{index}", f"10.9.{index}.2"
    # The process owns the namespace. It prints a line once that exists, and exits when its stdin is closed.
    argv = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner, ExitStack() as cleanup:
        assert owner.stdout is not None
        owner.stdout.readline()
        prefix = ["nsenter", f"--target={owner.pid}", "--net"]
        client, server = open_tun_device(client_device, cleanup), open_tun_device(server_device, cleanup)
        configure_device([], server_device, f"10.9.{index}.1", f"ip link set {client_device} netns {owner.pid}")
        routes = ["ip link set lo up", "ip address flush dev lo", f"ip route add 127.0.0.0/8 dev {client_device}"]
        configure_device(prefix, client_device, client_address, *routes)
        link = Link(prefix, client_address, Direction(options, client, server), Direction(options, server, client))
        for direction in link.uplink, link.downlink:
            asyncio.get_running_loop().add_reader(direction.source, direction.forward_packet)
            cleanup.callback(direction.close)
        yield link
