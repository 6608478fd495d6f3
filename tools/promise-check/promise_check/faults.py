"""Faults for the processes of a local network."""

import asyncio
import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from .client import Client
from .network import Network
from .record import Json, Recorder, read_json_lines
from .schedule import Schedule, sleep_until

LOAD_EPOCH_COUNT = 11
LAST_FAULT_START = 8.4
STORAGE_OUTAGE_S = 15
STORAGE_UPTIME_S = 25
# An issuer's token keys are not rolled back: it would sign nothing in their epochs.
STATE_DIRECTORY_NAMES = {"relay": ["state"], "validator": ["state"], "issuer": ["state", "vouchers"]}
OLD_DISK_AGE_EPOCHS = 2

FaultKind = Literal["kill", "pause", "wipe", "old_disk"]


class Node:
    """The process of an entry of nodes.json."""

    def __init__(self, entry: Json) -> None:
        self.id: str = entry["id"]
        self.role: str = entry["role"]
        self.pid: int | None = entry["pid"]
        self.argv: list[str] = entry["argv"]
        self.data_directory = Path(entry["data_dir"])
        self.restarted_process: subprocess.Popen[bytes] | None = None

    def send_signal(self, signal_number: int) -> None:
        if self.pid is not None:
            os.kill(self.pid, signal_number)

    def kill_process(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.pid = None
        if self.restarted_process:
            self.restarted_process.wait()

    def restart_process(self) -> None:
        with (self.data_directory / "node.log").open("ab") as log:
            self.restarted_process = subprocess.Popen(self.argv, stdout=log, stderr=log)
        self.pid = self.restarted_process.pid

    def stop_restarted_process(self) -> None:
        """Kills the process unless `localnet` started it, and so will stop it."""
        if self.restarted_process:
            self.kill_process()


@dataclass(frozen=True)
class Fault:
    """`start` and `end` are in epochs since the start of the load."""

    kind: FaultKind
    node: Node
    start: float
    end: float


def plan_faults(nodes: list[Node], network: Network) -> Iterator[Fault]:
    """Yields faults of random nodes. Two relays of each phase lose data, which is the n - k that P1 allows."""
    nodes = random.sample(nodes, len(nodes))
    for phase in set(network.relay_phases.values()):
        relays = (node for node in nodes if network.relay_phases.get(node.id) == phase)
        yield Fault("kill", next(relays), 0.5, 2)
        yield Fault("kill", next(relays), 1, 1.3)
        yield Fault("pause", next(relays), 1.5, 3.5)
        yield Fault("kill", next(relays), 3, 6)
        yield Fault("wipe", next(relays), 6, 6.5)
        yield Fault("old_disk", next(relays), 6.5, 7)
    validators = [node for node in nodes if node.role == "validator"]
    yield Fault("wipe", validators[0], 0.5, 1)
    yield Fault("old_disk", validators[1], 4, 4.5)
    yield from (Fault("kill", node, 7, 8) for node in nodes if node.role != "relay")
    yield Fault("pause", validators[2], 9, LOAD_EPOCH_COUNT)


async def inject_fault(fault: Fault, schedule: Schedule, recorder: Recorder) -> None:
    node = fault.node
    start, end = (schedule.load_start + offset * schedule.epoch_s for offset in (fault.start, fault.end))
    state_directories = [node.data_directory / name for name in STATE_DIRECTORY_NAMES[node.role]]
    try:
        if fault.kind == "old_disk":
            await sleep_until(start - OLD_DISK_AGE_EPOCHS * schedule.epoch_s)
            node.send_signal(signal.SIGSTOP)
            for directory in state_directories:
                await asyncio.to_thread(shutil.copytree, directory, directory.with_suffix(".backup"))
            node.send_signal(signal.SIGCONT)
        await sleep_until(start)
        if fault.kind == "pause":
            node.send_signal(signal.SIGSTOP)
        else:
            node.kill_process()
        recorder.write_event("fault", kind=fault.kind, node=node.id, role=node.role, end=end)
        await sleep_until(end)
    finally:
        node.send_signal(signal.SIGCONT)
    for directory in state_directories:
        if fault.kind in ("wipe", "old_disk"):
            shutil.rmtree(directory)
        if fault.kind == "old_disk":
            directory.with_suffix(".backup").rename(directory)
    if fault.kind != "pause":
        node.restart_process()


async def inject_last_faults(nodes: list[Node], network: Network, schedule: Schedule, recorder: Recorder) -> None:
    """Until the end of the load, stops the two relays of each phase that store the most fragments."""
    await sleep_until(schedule.load_start + LAST_FAULT_START * schedule.epoch_s)
    statuses = read_json_lines(recorder.path.parent.glob("status-*.jsonl"))
    counts = {status["relay"]: status["fragment_count"] for status in statuses if status["event"] == "relay_status"}
    nodes = sorted(nodes, key=lambda node: counts.get(node.id, 0), reverse=True)
    async with asyncio.TaskGroup() as tasks:
        for phase in set(network.relay_phases.values()):
            relays = (node for node in nodes if network.relay_phases.get(node.id) == phase)
            for kind in ("pause", "kill"):
                fault = Fault(kind, next(relays), LAST_FAULT_START, LOAD_EPOCH_COUNT)
                tasks.create_task(inject_fault(fault, schedule, recorder))


async def kill_daemons(clients: list[Client], schedule: Schedule, recorder: Recorder) -> None:
    """Kills the daemon of each always-online client once, at a random time of the load."""
    for client in clients:
        if not schedule.is_intermittent(client.name):
            await asyncio.sleep(random.random() * (schedule.load_end - max(time.time(), schedule.load_start)) / 3)
            await sleep_until(schedule.load_start + schedule.epoch_s)
            assert client.daemon is not None
            with suppress(ProcessLookupError):
                client.daemon.kill()
                recorder.write_event("fault", kind="kill_client", node=client.name)


async def interrupt_storage(nodes: list[Node], network: Network, end: float, recorder: Recorder) -> None:
    """Until Unix time `end`, repeatedly pauses or kills all but k - 1 relays of the phase that stores the epoch."""
    for kind in itertools.cycle(("pause", "kill")):
        if time.time() + STORAGE_UPTIME_S + STORAGE_OUTAGE_S > end:
            return
        await asyncio.sleep(STORAGE_UPTIME_S)
        now = time.time()
        relays = [node for node in nodes if network.relay_phases.get(node.id) in network.get_storage_phases(now, now)]
        with ExitStack() as cleanup:
            for node in random.sample(relays, len(relays) - network.required_count + 1):
                if kind == "pause":
                    node.send_signal(signal.SIGSTOP)
                    cleanup.callback(node.send_signal, signal.SIGCONT)
                else:
                    node.kill_process()
                    cleanup.callback(node.restart_process)
                recorder.write_event("fault", kind=kind, node=node.id, end=now + STORAGE_OUTAGE_S)
            await asyncio.sleep(STORAGE_OUTAGE_S)
