"""Measures one default `gullwing send` or `gullwing receive` behind a slow link to a local network.

Every combination of the options' values runs at once, each with its own link and identities. Prints one JSON object
per run, with the IP bytes in each direction. The exit status is 1 if a command fails or a message does not arrive.
"""

import argparse
import asyncio
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from link import Link, LinkOptions, open_link

ENVIRONMENT = {**os.environ, "GULLWING_PASSPHRASE": "passphrase of the slow link"}
STARTUP_TIMEOUT_S = 120
PROXY_PORT = 1080


@dataclass(frozen=True)
class Case:
    operation: str
    message_count: int
    message_length: int
    transport: str
    link: LinkOptions


@dataclass
class Output:
    """The lines of one command, each with its time in seconds since the start."""

    exit_code: int
    duration_s: float
    records: list[tuple[float, dict[str, Any]]]
    diagnostics: list[tuple[float, str]]

    def list_delivered_texts(self) -> list[str]:
        return [record["text"] for _, record in self.records if record.get("status") == "delivered"]


@asynccontextmanager
async def start_process(argv: Sequence[str | Path], stderr: int) -> AsyncIterator[Process]:
    process = await asyncio.create_subprocess_exec(*argv, stdin=PIPE, stdout=PIPE, stderr=stderr, env=ENVIRONMENT)
    try:
        yield process
    finally:
        if process.returncode is None:
            process.terminate()
        await process.wait()


async def run_command(argv: Sequence[str | Path], stdin: str = "") -> Output:
    start_time = time.monotonic()

    def get_elapsed_s() -> float:
        return round(time.monotonic() - start_time, 1)

    async def read_lines(stream: asyncio.StreamReader) -> list[tuple[float, str]]:
        return [(get_elapsed_s(), line.decode()) async for line in stream]

    async with start_process(argv, PIPE) as process:
        assert process.stdin and process.stdout and process.stderr
        process.stdin.write(stdin.encode())
        process.stdin.close()
        lines, diagnostics = await asyncio.gather(read_lines(process.stdout), read_lines(process.stderr))
        records = [(time_s, json.loads(line)) for time_s, line in lines]
        return Output(await process.wait(), get_elapsed_s(), records, diagnostics)


async def run_setup_command(argv: Sequence[str | Path], stdin: str = "") -> Output:
    output = await run_command(argv, stdin)
    if output.exit_code != 0:
        raise RuntimeError(f"{argv} exited with {output.exit_code}: {output.diagnostics}")
    return output


async def prepare_transport(transport: str, link: Link, cleanup: AsyncExitStack) -> list[str]:
    """Returns the client's options for `transport`. Like Tor, the proxy runs at the client's end of the link."""
    if transport != "socks5":
        return ["--tcp-only"] if transport == "tcp" else []
    argv = [*link.command_prefix, "microsocks", "-i", link.client_address, "-p", str(PROXY_PORT)]
    await cleanup.enter_async_context(start_process(argv, DEVNULL))
    async with asyncio.timeout(STARTUP_TIMEOUT_S):
        while not subprocess.check_output([*link.command_prefix, "ss", "--no-header", "--listening", "--tcp"]):
            await asyncio.sleep(0.1)
    return [f"--socks5={link.client_address}:{PROXY_PORT}"]


async def measure_case(binary: Path, root: Path, index: int, case: Case, barrier: asyncio.Barrier) -> dict[str, Any]:
    """Runs `case`. `barrier` keeps the setup and the verification of all cases apart from their measurements."""
    sender, recipient = ([str(binary), "--json", f"--data-dir={root}/{name}-{index}"] for name in ("alice", "bob"))
    voucher = (root / "network/voucher").read_text().strip()
    for client in sender, recipient:
        await run_setup_command([*client, "init", f"--network={root}/network/network.toml", f"--voucher={voucher}"])
    (_, invitation), *_ = (await run_setup_command([*recipient, "invite"])).records
    await run_setup_command([*sender, "contact", "add", "bob", invitation["link"]])
    texts = [str(number).ljust(case.message_length, "x") for number in range(case.message_count)]
    if case.operation == "receive":
        for text in texts:
            await run_setup_command([*sender, "send", "bob"], text)
    async with AsyncExitStack() as cleanup:
        link = cleanup.enter_context(open_link(index, case.link))
        options = await prepare_transport(case.transport, link, cleanup)
        await barrier.wait()
        if case.operation == "send":
            output = await run_command([*link.command_prefix, *sender, *options, "send", "bob"], texts[0])
        else:
            output = await run_command([*link.command_prefix, *recipient, *options, "receive"])
        # The responses to abandoned requests count too.
        await asyncio.sleep(2 * case.link.round_trip_ms / 1000)
        await barrier.wait()
    reception = output if case.operation == "receive" else await run_command([*recipient, "receive"])
    return {
        **asdict(case),
        "is_delivered": output.exit_code == 0 and sorted(reception.list_delivered_texts()) == sorted(texts),
        "exit_code": output.exit_code,
        "duration_s": output.duration_s,
        "first_record_s": next((time_s for time_s, _ in output.records), None),
        "diagnostic_count": len(output.diagnostics),
        "total_bytes": link.uplink.byte_count + link.downlink.byte_count,
        "uplink_bytes": link.uplink.byte_count,
        "downlink_bytes": link.downlink.byte_count,
        "uplink_packets": link.uplink.packet_count,
        "downlink_packets": link.downlink.packet_count,
    }


async def measure_cases(binary: Path, cases: list[Case]) -> list[dict[str, Any]]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as root:
        async with start_process([binary, "localnet", "start", f"--dir={root}/network"], DEVNULL) as network:
            assert network.stdout is not None
            if not await asyncio.wait_for(network.stdout.readline(), STARTUP_TIMEOUT_S):
                raise RuntimeError(f"the local network exited with {await network.wait()}")
            barrier = asyncio.Barrier(len(cases))
            runs = [measure_case(binary, Path(root), index, case, barrier) for index, case in enumerate(cases)]
            return await asyncio.gather(*runs)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tools/slow-links/run", description=__doc__)
    operations = parser.add_subparsers(dest="operation", required=True)
    for name, message_length, kbit_s, round_trip_ms in [("send", 60_000, 64, 300), ("receive", 10, 32, 800)]:
        operation = operations.add_parser(name, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        add_option = operation.add_argument
        add_option("--binary", type=Path, default="target/release/gullwing", help="the executable")
        add_option("--run-count", type=int, default=3, help="the runs of each combination")
        add_option("--message-length", type=int, nargs="+", default=[message_length], help="in bytes")
        add_option(
            "--transport", choices=["udp", "tcp", "socks5"], nargs="+", default=["udp", "socks5"], help="to guards"
        )
        add_option("--kbit-s", type=float, nargs="+", default=[kbit_s], help="the rate of each direction")
        add_option("--round-trip-ms", type=float, nargs="+", default=[round_trip_ms], help="without queueing")
        add_option("--queue-bytes", type=int, nargs="+", default=[64_000], help="the buffer of each direction")
        add_option("--loss-percent", type=float, nargs="+", default=[0], help="of each direction's packets")
        if name == "receive":
            add_option("--message-count", type=int, nargs="+", default=[60], help="the waiting messages")
        else:
            operation.set_defaults(message_count=[1])
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    link_values = arguments.kbit_s, arguments.round_trip_ms, arguments.queue_bytes, arguments.loss_percent
    links = list(itertools.starmap(LinkOptions, itertools.product(*link_values)))
    case_values = [arguments.operation], arguments.message_count, arguments.message_length, arguments.transport, links
    cases = [Case(*values) for values in itertools.product(*case_values) for _ in range(arguments.run_count)]
    results = asyncio.run(measure_cases(arguments.binary.resolve(), cases))
    for result in results:
        print(json.dumps(result))
    return 0 if all(result["is_delivered"] for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
