"""One user, who runs a daemon, sends messages and records everything that comes back."""

import asyncio
import random
import secrets
import time
from asyncio.subprocess import Process
from pathlib import Path

from .command_line import run_command, start_server
from .daemon import DaemonConnection
from .record import Recorder
from .schedule import Schedule, sleep_until

MAX_LINE_BYTES = 1 << 30
# Messages of one, two and three envelopes.
TEXT_LENGTH_WEIGHTS = {40: 60, 600: 30, 1500: 7, 2300: 3}


async def create_client(binary: Path, data_directory: Path, network_path: Path, voucher: str) -> str:
    """Creates an identity and returns its contact link."""
    await run_command(binary, "--data-dir", data_directory, "init", "--network", network_path, "--voucher", voucher)
    [invitation] = await run_command(binary, "--data-dir", data_directory, "invite")
    return str(invitation["link"])


class Client:
    """The client whose name in the schedule is the last component of `data_directory`."""

    def __init__(self, binary: Path, data_directory: Path, schedule: Schedule, record_directory: Path) -> None:
        self.name = data_directory.name
        self.argv: list[str | Path] = [binary, "--data-dir", data_directory, "daemon"]
        self.socket_path = data_directory / "daemon.sock"
        self.log_path = record_directory / f"{self.name}.log"
        self.recorder = Recorder(record_directory / f"{self.name}.jsonl", client=self.name)
        self.schedule = schedule
        self.daemon: Process | None = None

    async def run_schedule(self) -> None:
        """Runs the remaining online periods, and restarts the daemon whenever it dies."""
        periods = [period for period in self.schedule.list_online_periods(self.name) if time.time() < period[1]]
        while periods:
            start, end = periods[0]
            await sleep_until(start)
            async with start_server(self.argv, self.log_path) as self.daemon:
                try:
                    await self._run_period(end, is_last=len(periods) == 1)
                    periods.pop(0)
                except* ConnectionError:
                    self.recorder.write_event("daemon_exit", exit_code=await self.daemon.wait())

    async def _run_period(self, end: float, is_last: bool) -> None:
        streams = await asyncio.open_unix_connection(self.socket_path, limit=MAX_LINE_BYTES)
        connection = DaemonConnection(*streams, self.recorder)
        async with asyncio.TaskGroup() as tasks:
            reader = tasks.create_task(connection.read_messages())
            # The daemon does not replay the notifications that preceded this connection.
            await connection.call_method("history", {}, "initial_history_result")
            await self._add_contacts(connection)
            await self._send_messages(connection, min(end, self.schedule.load_end))
            for poll_time in sorted({min(end, self.schedule.erasure_deadline - self.schedule.epoch_s), end}):
                await sleep_until(poll_time)
                await connection.call_method("receive", {}, "receive_result")
            if is_last:
                await connection.call_method("history", {}, "history_result")
            reader.cancel()

    async def _add_contacts(self, connection: DaemonConnection) -> None:
        marker_path = self.log_path.with_suffix(".has-contacts")
        if not marker_path.exists():
            for name in self.schedule.links.keys() - {self.name}:
                parameters = {"name": name, "link": self.schedule.links[name]}
                await connection.call_method("contact.add", parameters, "contact_result")
            marker_path.touch()

    async def _send_messages(self, connection: DaemonConnection, end: float) -> None:
        """Sends at random times until `end`, without waiting for earlier results."""
        send_times = [send_time for send_time in self.schedule.draw_send_times() if time.time() < send_time < end]
        async with asyncio.TaskGroup() as tasks:
            for send_time in send_times:
                await sleep_until(send_time)
                recipient = self.schedule.draw_recipient(self.name, time.time())
                [length] = random.choices(list(TEXT_LENGTH_WEIGHTS), list(TEXT_LENGTH_WEIGHTS.values()))
                text = secrets.token_hex(length // 2)
                self.recorder.write_event("send", to=recipient, text=text)
                parameters = {"name": recipient, "text": text, "timeout": self.schedule.epoch_s}
                tasks.create_task(connection.call_method("send", parameters, "send_result", text=text))
