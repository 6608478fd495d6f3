"""One data directory of a team's user, which runs random commands, and may have a daemon beside them."""

import asyncio
import hashlib
import itertools
import random
import shutil
import signal
from pathlib import Path

from .client import MAX_LINE_BYTES
from .command_line import start_server
from .command_line_client import CommandLineClient, send_signal
from .daemon import DaemonConnection
from .record import Json, Recorder

GROUP_NAME = "team"
TIMER_S = 45
TIMEOUT_OPTION = "--timeout=8"
# A command that runs this long gets SIGTERM, which the checks report.
MAX_COMMAND_S = 120
MAX_COMMAND_INTERVAL_S = 4
KILL_PROBABILITIES = {"text": 0.1, "file": 0.5, "receive": 0.2}
MAX_KILL_DELAY_S = 2
TEXT_LENGTH_WEIGHTS = {32: 8, 1100: 1, 5000: 1}
# Files of one chunk, of exactly two, and of many.
FILE_LENGTH_WEIGHTS = {100: 3, 32_768: 4, 100_000: 4, 400_000: 1}
DAEMON_UPTIME_RANGE_S = (5, 50)
MAX_DAEMON_PAUSE_S = 5


def compute_file_hash(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


class Device(CommandLineClient):
    """Its name is the last component of `data_directory`. Commands run one at a time, each followed by `history`."""

    def __init__(self, binary: Path, data_directory: Path, user: str, record_directory: Path, seed: int) -> None:
        self.name, self.user = data_directory.name, user
        path = record_directory / f"{self.name}.jsonl"
        super().__init__(binary, data_directory, Recorder(path, device=self.name, user=user))
        self.generator = random.Random(f"{seed}/{self.name}")
        self.has_daemon = self.generator.random() < 1 / 3
        self.contacts: list[str] = []
        self.lock = asyncio.Lock()
        self.message_numbers = itertools.count()
        self.exported_ids: set[str] = set()
        self.tasks: list[asyncio.Task[None]] = []
        self.stop_event = asyncio.Event()

    async def record_command_once(self, event: str, *arguments: str, kill_probability: float = 0) -> Json:
        if self.generator.random() < kill_probability:
            delay_s, signal_number = self.generator.uniform(0.1, MAX_KILL_DELAY_S), signal.SIGKILL
        else:
            delay_s, signal_number = MAX_COMMAND_S, signal.SIGTERM
        return await self.record_command(event, *arguments, interrupt_s=delay_s, interrupt_signal=signal_number)

    async def run_command(self, event: str, *arguments: str, kill_probability: float = 0) -> Json:
        """Records a command that can change the history, and then the history."""
        async with self.lock:
            outcome = await self.record_command_once(event, *arguments, kill_probability=kill_probability)
            await self._record_history()
            return outcome

    async def _record_history(self) -> None:
        """Also records the hash of each newly delivered file."""
        path = self.data_directory.with_name(f"{self.name}-export")
        for item in (await self.record_command_once("history", "history"))["result"]:
            if item["status"] == "delivered" and "file" in item and item["id"] not in self.exported_ids:
                self.exported_ids.add(item["id"])
                outcome = await self.record_command_once("export", "history", "export", item["id"], str(path))
                if outcome["exit_code"] == 0:
                    self.recorder.write_event("exported_file", key=item["file"]["name"], hash=compute_file_hash(path))
                    path.unlink()

    async def show_group(self) -> Json | None:
        async with self.lock:
            groups = (await self.record_command_once("group_show", "group", "show"))["result"]
        return next((group for group in groups if group["name"] == GROUP_NAME), None)

    async def receive_messages(self, event: str = "receive", kill_probability: float = 0) -> None:
        await self.run_command(event, "receive", "--no-wait", TIMEOUT_OPTION, kill_probability=kill_probability)

    async def send_message(
        self, recipient: str, is_file: bool = False, may_be_killed: bool = False, is_probe: bool = False
    ) -> None:
        """A message's unique `key` is the name of its file, or the first word of its text."""
        key = f"{self.name}-{next(self.message_numbers)}"
        weights = FILE_LENGTH_WEIGHTS if is_file else TEXT_LENGTH_WEIGHTS
        [length] = self.generator.choices(list(weights), list(weights.values()))
        path = self.data_directory.with_name(key)
        if is_file:
            path.write_bytes(self.generator.randbytes(length))
        else:
            path.write_text(f"{key} {self.generator.randbytes(length // 2).hex()}")
        self.recorder.write_event("message", key=key, to=recipient, hash=compute_file_hash(path), is_probe=is_probe)
        options = [TIMEOUT_OPTION, *self.generator.choice([[], ["--confirm"]])]
        content = ["--file", str(path)] if is_file else [path.read_text()]
        kill_probability = KILL_PROBABILITIES["file" if is_file else "text"] if may_be_killed else 0
        await self.run_command("send", "send", recipient, *options, *content, kill_probability=kill_probability)
        path.unlink()

    async def create_backup(self) -> Path:
        """Returns a new backup, after recording the history that a restored copy of it has."""
        path = self.data_directory.with_name(f"{self.name}-{next(self.message_numbers)}.backup")
        copy = CommandLineClient(Path(self.argv[0]), path.with_suffix(".copy"), self.recorder)
        async with self.lock:
            await self.record_command_once("backup", "backup", str(path))
            await copy.record_command("backup_restore", "restore", str(path))
            await copy.record_command("backup_history", "history")
        shutil.rmtree(copy.data_directory, ignore_errors=True)
        return path

    async def copy_data_directory(self) -> Path:
        await self.stop_load()
        path = self.data_directory.with_suffix(".copy")
        shutil.copytree(self.data_directory, path, ignore=shutil.ignore_patterns("daemon.sock"))
        self.start_load()
        return path

    async def _wait_for_stop(self, timeout_s: float) -> bool:
        try:
            return await asyncio.wait_for(self.stop_event.wait(), timeout_s)
        except TimeoutError:
            return False

    async def _run_random_commands(self) -> None:
        while not await self._wait_for_stop(self.generator.uniform(0, MAX_COMMAND_INTERVAL_S)):
            [kind] = self.generator.choices(["receive", "text", "file", "show", "backup"], [45, 38, 7, 8, 2])
            if kind == "receive":
                await self.receive_messages(kill_probability=KILL_PROBABILITIES["receive"])
            elif kind == "show":
                await self.show_group()
                async with self.lock:
                    await self.record_command_once("status", "status")
            elif kind == "backup":
                (await self.create_backup()).unlink(missing_ok=True)
            else:
                recipient = self.generator.choice([GROUP_NAME, self.generator.choice(self.contacts)])
                await self.send_message(recipient, is_file=kind == "file", may_be_killed=True)

    async def _run_daemons(self) -> None:
        """Records the notifications of a daemon that is repeatedly paused and then killed."""
        generator = random.Random(self.generator.random())
        while not self.stop_event.is_set():
            async with start_server([*self.argv, "daemon"], self.recorder.path.with_suffix(".log")) as daemon:
                streams = await asyncio.open_unix_connection(self.data_directory / "daemon.sock", limit=MAX_LINE_BYTES)
                reader = asyncio.create_task(DaemonConnection(*streams, self.recorder).read_messages())
                try:
                    if not await self._wait_for_stop(generator.uniform(*DAEMON_UPTIME_RANGE_S) / 2):
                        pause_s = generator.uniform(0, MAX_DAEMON_PAUSE_S)
                        send_signal(daemon, signal.SIGSTOP)
                        self.recorder.write_event("fault", kind="pause", role="daemon", node=self.name)
                        await asyncio.sleep(pause_s)
                        send_signal(daemon, signal.SIGCONT)
                    await self._wait_for_stop(generator.uniform(*DAEMON_UPTIME_RANGE_S) / 2)
                finally:
                    send_signal(daemon, signal.SIGKILL)
                self.recorder.write_event("fault", kind="kill", role="daemon", node=self.name)
                self.recorder.write_event("daemon_exit", exit_code=await daemon.wait())
                await asyncio.gather(reader, return_exceptions=True)

    def start_load(self) -> None:
        self.stop_event.clear()
        self.tasks = [asyncio.create_task(self._run_random_commands())]
        if self.has_daemon:
            self.tasks.append(asyncio.create_task(self._run_daemons()))

    async def stop_load(self) -> None:
        """Waits for the running command, and records the history that the daemon has left."""
        self.stop_event.set()
        await asyncio.gather(*self.tasks)
        async with self.lock:
            await self._record_history()

    async def stay_offline(self, duration_s: float) -> None:
        await self.stop_load()
        self.recorder.write_event("fault", kind="absence", role="client", node=self.name)
        await asyncio.sleep(duration_s)
        self.start_load()
