"""Pairs of command-line users. Each recipient is offline for several epochs, and then runs `receive`."""

import asyncio
import random
import secrets
import signal
import time
from pathlib import Path

from .client import create_client
from .command_line import run_command
from .command_line_client import CommandLineClient
from .network import read_network
from .record import Recorder
from .schedule import sleep_until

RECEIVE_MODES = ("default", "no_wait", "SIGINT", "SIGKILL")
PAIRS_PER_MODE = 4
SENDS_PER_EPOCH = 16
MAX_OUTBOX_RETRY_COUNT = 5


class GapClient(CommandLineClient):
    async def send_messages(self, end: float, epoch_s: float) -> None:
        """Sends until Unix time `end`. A quarter of an epoch later, retries the outbox until it is empty."""
        while (send_time := time.time() + random.uniform(0, 2 * epoch_s / SENDS_PER_EPOCH)) < end:
            await sleep_until(send_time)
            await self.record_command("gap_send", "send", "--timeout=5", "recipient", secrets.token_hex(20))
        await sleep_until(end + epoch_s / 4)
        for _ in range(MAX_OUTBOX_RETRY_COUNT):
            await self.record_command("gap_retry", "receive")
            if not (await self.record_command("gap_outbox", "outbox"))["result"]:
                return

    async def receive_messages(self, mode: str) -> None:
        if mode.startswith("SIG"):
            await self.record_command("gap_interruption", "receive", wait_signal=signal.Signals[mode])
        await self.record_command("gap_receive", "receive", *(["--no-wait"] if mode == "no_wait" else []))
        # An incomplete seal is deleted at the first visit to its address after the delivery.
        await self.record_command("gap_extra_receive", "receive", "--no-wait")
        await self.record_command("gap_history", "history")


async def record_gap_run(
    binary: Path, data_directory: Path, network_path: Path, voucher: str, end: float, record_directory: Path
) -> None:
    async def record_pair(name: str, mode: str) -> None:
        recorder = Recorder(record_directory / f"{name}.jsonl", pair=name, mode=mode)
        paths = [data_directory / f"{name}-{role}" for role in ("sender", "recipient")]
        _, link = [await create_client(binary, path, network_path, voucher) for path in paths]
        await run_command(binary, "--data-dir", paths[0], "contact", "add", "recipient", link)
        sender, recipient = (GapClient(binary, path, recorder) for path in paths)
        await recipient.record_command("gap_initial_receive", "receive")
        await sender.send_messages(end, read_network(network_path).epoch_s)
        await recipient.receive_messages(mode)

    async with asyncio.TaskGroup() as tasks:
        for index, mode in enumerate(RECEIVE_MODES * PAIRS_PER_MODE):
            tasks.create_task(record_pair(f"pair-{index}", mode))
