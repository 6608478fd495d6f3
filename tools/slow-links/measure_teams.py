"""Measures whole `gullwing` commands that send and receive a file, and that write to a group, behind a link.

Each command is a new process, so its time includes the passphrase, the connection and the tokens. Prints one JSON
object per command, and fails unless every message arrives intact.
"""

import argparse
import asyncio
import json
import os
import subprocess
import tempfile
import time
from asyncio.subprocess import DEVNULL
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from link import Link, LinkOptions, open_link
from measure import STARTUP_TIMEOUT_S, run_setup_command, start_process

MAX_CONCURRENT_SETUP_COUNT = 6
TEXT_DELAY_S = 1.5
# Runs its arguments, and prints their peak resident memory in KiB as the last line of stderr.
MEMORY_PROBE = (
    "import resource, subprocess, sys; code = subprocess.call(sys.argv[1:]); "
    "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=sys.stderr); sys.exit(code)"
)


@dataclass
class Setup:
    binary: Path
    root: Path
    link: Link

    def build_argv(self, name: str, *arguments: str | Path) -> list[str | Path]:
        return [self.binary, "--json", f"--data-dir={self.root / name}", *arguments]

    async def run_directly(self, name: str, *arguments: str | Path) -> list[dict[str, Any]]:
        return [record for _, record in (await run_setup_command(self.build_argv(name, *arguments))).records]

    async def measure_command(self, label: str, name: str, *arguments: str | Path) -> list[dict[str, Any]]:
        initial_counts = self.link.uplink.byte_count, self.link.downlink.byte_count
        argv = [*self.link.command_prefix, "python3", "-c", MEMORY_PROBE, *self.build_argv(name, *arguments)]
        output = await run_setup_command(argv)
        result = {
            "command": label,
            "last_record_s": max((time_s for time_s, _ in output.records), default=None),
            "duration_s": output.duration_s,
            "peak_memory_mb": int(output.diagnostics[-1][1]) // 1024,
            "uplink_bytes": self.link.uplink.byte_count - initial_counts[0],
            "downlink_bytes": self.link.downlink.byte_count - initial_counts[1],
        }
        print(json.dumps(result), flush=True)
        return [record for _, record in output.records]

    async def create_user(self, name: str) -> str:
        """Returns the link of a new identity."""
        voucher = (self.root / "network/voucher").read_text().strip()
        await self.run_directly(name, "init", f"--network={self.root}/network/network.toml", f"--voucher={voucher}")
        await self.run_directly(name, "recovery", "create")
        return str((await self.run_directly(name, "invite"))[0]["link"])


async def measure_file(setup: Setup, length: int, run_index: int) -> None:
    sender, recipient = (f"{role}-{length}-{run_index}" for role in ("sender", "recipient"))
    await setup.create_user(sender)
    await setup.run_directly(sender, "contact", "add", "bob", await setup.create_user(recipient))
    path, copy_path = setup.root / f"{sender}.bin", setup.root / f"{recipient}.bin"
    path.write_bytes(os.urandom(length))
    await setup.measure_command(f"send {length} bytes", sender, "send", "bob", "--file", path)
    [record] = await setup.measure_command(f"receive {length} bytes", recipient, "receive")
    await setup.run_directly(recipient, "history", "export", record["id"], copy_path)
    if copy_path.read_bytes() != path.read_bytes():
        raise RuntimeError(f"the file of {length} bytes has changed")


async def measure_follower(setup: Setup, length: int, run_index: int) -> None:
    """Measures a recipient that gets pushes, while a sender without a delay sends a file and, amid it, a text."""
    sender, recipient = (f"{role}-{length}-{run_index}" for role in ("pusher", "follower"))
    await setup.create_user(sender)
    await setup.run_directly(sender, "contact", "add", "bob", await setup.create_user(recipient))
    path = setup.root / f"{sender}.bin"
    path.write_bytes(os.urandom(length))
    argv = [*setup.link.command_prefix, *setup.build_argv(recipient, "receive", "--follow")]
    async with start_process(argv, DEVNULL) as follower, asyncio.timeout(STARTUP_TIMEOUT_S * 3):

        async def read_delivery_times(count: int) -> dict[str, float]:
            assert follower.stdout is not None
            times: dict[str, float] = {}
            while len(times) < count:
                if (record := json.loads(await follower.stdout.readline()))["status"] == "delivered":
                    times[record.get("text", "file")] = time.monotonic()
            return times

        async def save_message(delay_s: float, *arguments: str | Path) -> float:
            await asyncio.sleep(delay_s)
            start_time = time.monotonic()
            output = await run_setup_command(setup.build_argv(sender, "send", "bob", *arguments))
            return start_time + output.records[0][0]

        await asyncio.gather(read_delivery_times(1), save_message(2, "first"))
        sends = save_message(0, "--file", path), save_message(TEXT_DELAY_S, "text")
        times, file_time, text_time = await asyncio.gather(read_delivery_times(2), *sends)
    result = {"command": f"follow {length} bytes"} | {
        f"{name}_after_save_s": round(times[name] - save_time, 1)
        for name, save_time in [("file", file_time), ("text", text_time)]
    }
    print(json.dumps(result), flush=True)


async def measure_group(setup: Setup, member_count: int, run_count: int) -> None:
    names, permits = [f"member-{index}" for index in range(member_count)], asyncio.Semaphore(MAX_CONCURRENT_SETUP_COUNT)

    async def add_member(name: str) -> None:
        async with permits:
            await setup.run_directly("gusta", "contact", "add", name, await setup.create_user(name))

    async def accept_group(name: str) -> None:
        async with permits:
            await setup.run_directly(name, "receive")
            await setup.run_directly(name, "group", "accept", "team")

    async def count_texts(name: str) -> int:
        async with permits:
            return sum("text" in record for record in await setup.run_directly(name, "receive"))

    await setup.create_user("gusta")
    await asyncio.gather(*map(add_member, names))
    await setup.measure_command("create the group", "gusta", "group", "create", "team", *names)
    await asyncio.gather(*map(accept_group, names))
    await setup.measure_command("receive the acceptances, and send the lists", "gusta", "receive", "--timeout=120")
    await setup.measure_command("receive the list", names[0], "receive")
    for _ in range(run_count):
        for label, name in ("the administrator", "gusta"), ("a member", names[0]):
            await setup.measure_command(f"send to the group as {label}", name, "send", "team", os.urandom(40).hex())
    if set(await asyncio.gather(*map(count_texts, names[1:]))) - {2 * run_count}:
        raise RuntimeError(f"a member did not get {2 * run_count} messages")


async def measure_teams(arguments: argparse.Namespace) -> None:
    binary, options = arguments.binary.resolve(), LinkOptions(arguments.kbit_s, arguments.round_trip_ms, 1 << 20, 0)
    with tempfile.TemporaryDirectory() as root, open_link(0, options) as link:
        async with start_process([binary, "localnet", "start", f"--dir={root}/network"], DEVNULL) as network:
            assert network.stdout is not None
            if not await asyncio.wait_for(network.stdout.readline(), STARTUP_TIMEOUT_S):
                raise RuntimeError(f"the local network exited with {await network.wait()}")
            setup = Setup(binary, Path(root), link)
            for length in arguments.file_length:
                for run_index in range(arguments.run_count):
                    await measure_file(setup, length, run_index)
                    await measure_follower(setup, length, run_index)
            if arguments.member_count > 0:
                await measure_group(setup, arguments.member_count, arguments.run_count)


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="tools/slow-links/run-teams", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default="target/release/gullwing", help="the executable")
    parser.add_argument("--run-count", type=int, default=3, help="the runs of each measurement")
    parser.add_argument("--file-length", type=int, nargs="*", default=[2 << 20, 10 << 20], help="in bytes")
    parser.add_argument("--member-count", type=int, default=100, help="0 omits the group")
    parser.add_argument("--kbit-s", type=float, default=50_000, help="the rate of each direction")
    parser.add_argument("--round-trip-ms", type=float, default=150, help="without queueing")
    arguments = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    asyncio.run(measure_teams(arguments))


if __name__ == "__main__":
    main()
