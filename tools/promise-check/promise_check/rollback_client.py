"""Pairs of command-line users who write to each other, and whose data directories are restored from older copies."""

import asyncio
import random
import secrets
import shutil
import time
from pathlib import Path

from .client import create_client
from .command_line import run_command
from .command_line_client import CommandLineClient
from .record import Recorder
from .schedule import sleep_until

CONTACT_NAME = "peer"
# Messages of one and two envelopes.
TEXT_LENGTH_WEIGHTS = {24: 19, 1100: 1}
MAX_COMMANDS_PER_PERIOD = 8
MAX_COMMAND_INTERVAL_S = 1
RECOVERY_DELAY_S = 15
# A message reveals a gap, a reply reports it, the sender repeats the missing message, and a reply confirms it.
FINAL_ROUND_COUNT = 4


class RollbackClient(CommandLineClient):
    async def send_message(self, *options: str) -> None:
        [length] = random.choices(list(TEXT_LENGTH_WEIGHTS), list(TEXT_LENGTH_WEIGHTS.values()))
        await self.record_command("rollback_send", "send", *options, CONTACT_NAME, secrets.token_hex(length // 2))

    async def receive_messages(self, event: str, *options: str, interrupt_s: float | None = None) -> None:
        """Records `receive` as `event`, and then the history, so that no rollback hides a delivery from the record."""
        await self.record_command(event, "receive", *options, interrupt_s=interrupt_s)
        await self.record_command("rollback_history", "history")

    async def run_random_commands(self, end: float) -> None:
        for _ in range(random.randint(1, MAX_COMMANDS_PER_PERIOD)):
            await asyncio.sleep(random.uniform(0, MAX_COMMAND_INTERVAL_S))
            if time.time() > end:
                return
            if random.random() < 0.5:
                await self.send_message("--timeout=5", *random.choice([[], [], ["--confirm"]]))
            else:
                options = random.choice([["--timeout=5"], ["--timeout=5", "--no-wait"], ["--no-wait"]])
                interrupt_s = random.choice([None, None, random.random()])
                await self.receive_messages("rollback_receive", *options, interrupt_s=interrupt_s)

    async def run_load(self, end: float, has_rollbacks: bool) -> None:
        """Runs commands until Unix time `end`. With `has_rollbacks`, every second period of commands is undone."""
        copy_directory = self.data_directory.with_suffix(".copy")
        while time.time() < end:
            await self.run_random_commands(end)
            if has_rollbacks:
                shutil.copytree(self.data_directory, copy_directory)
                copy_time = time.time()
                await self.run_random_commands(end)
                shutil.rmtree(self.data_directory)
                copy_directory.rename(self.data_directory)
                self.recorder.write_event("rollback", copy_time=copy_time)
                await self.record_command("rollback_history", "history")


async def record_rollback_run(
    binary: Path,
    data_directory: Path,
    network_path: Path,
    voucher: str,
    end: float,
    pair_count: int,
    record_directory: Path,
) -> None:
    """In a third of the pairs each, no client, one client and both clients are rolled back until Unix time `end`."""

    async def record_pair(rolled_back_count: int) -> None:
        pair_id = secrets.token_hex(4)
        paths = [data_directory / f"{pair_id}-{index}" for index in range(2)]
        links = {path: await create_client(binary, path, network_path, voucher) for path in paths}
        clients = []
        for path, peer_path in (paths, paths[::-1]):
            await run_command(binary, "--data-dir", path, "contact", "add", CONTACT_NAME, links[peer_path])
            recorder = Recorder(record_directory / f"{path.name}.jsonl", client=path.name, peer=peer_path.name)
            clients.append(RollbackClient(binary, path, recorder))
        await asyncio.gather(*(client.run_load(end, index < rolled_back_count) for index, client in enumerate(clients)))
        await sleep_until(end + RECOVERY_DELAY_S)
        for client in clients * FINAL_ROUND_COUNT:
            await client.receive_messages("rollback_receive", "--no-wait")
            await client.send_message()
        for client in clients:
            await client.receive_messages("rollback_final_receive", "--no-wait")

    async with asyncio.TaskGroup() as tasks:
        for index in range(pair_count):
            tasks.create_task(record_pair(index % 3))
