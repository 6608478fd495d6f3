"""Periodic samples of what an operator sees: each relay's status, and the ledger."""

import asyncio
import time
from pathlib import Path

from .command_line import CommandError, run_command
from .network import read_network
from .record import Recorder
from .schedule import Schedule

SAMPLES_PER_EPOCH = 3


async def monitor_relay(binary: Path, data_directory: Path, epoch_s: float, record_directory: Path) -> None:
    """Records the relay's status until it is cancelled."""
    recorder = Recorder(record_directory / f"status-{data_directory.name}.jsonl")
    while True:
        try:
            [status] = await run_command(binary, "--data-dir", data_directory, "relay", "status")
            receipts = status["claims"]["receipts"]
            recorder.write_event(
                "relay_status", relay=status["id"], state=status["state"], receipts=receipts, **status["storage"]
            )
        except CommandError as error:
            recorder.write_event("command_error", error=str(error))
        await asyncio.sleep(epoch_s / SAMPLES_PER_EPOCH)


async def monitor_ledger(binary: Path, network_path: Path, schedule: Schedule, record_directory: Path) -> None:
    """Records the ledger until the tokens of the load have settled, or until `settlement_deadline`."""
    recorder = Recorder(record_directory / "ledger.jsonl")
    last_epoch = read_network(network_path).get_epoch(schedule.last_token_time)
    while time.time() < schedule.settlement_deadline:
        try:
            [status], claims, balances = [
                await run_command(binary, "ledger", query, "--network", network_path)
                for query in ("status", "claims", "balances")
            ]
        except CommandError as error:
            recorder.write_event("command_error", error=str(error))
        else:
            is_settled = all(item["epoch"] > last_epoch for item in [status, *status["settlements"]])
            recorder.write_event(
                "ledger", height=status["height"], is_settled=is_settled, claims=claims, balances=balances
            )
            if is_settled:
                return
        await asyncio.sleep(schedule.epoch_s / SAMPLES_PER_EPOCH)
