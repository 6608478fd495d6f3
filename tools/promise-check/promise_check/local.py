"""Records a complete run on `gullwing localnet`."""

import asyncio
import json
import random
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from .client import Client, create_client
from .command_line import start_server
from .faults import (
    LOAD_EPOCH_COUNT,
    Node,
    inject_fault,
    inject_last_faults,
    interrupt_storage,
    kill_daemons,
    plan_faults,
)
from .monitors import monitor_ledger, monitor_relay
from .network import read_network
from .random_faults import draw_faults
from .record import Recorder, read_json_lines
from .rollback_client import record_rollback_run
from .run import Record, Run
from .schedule import Schedule, choose_load_start, write_schedule
from .team import Team
from .team_scenarios import SCENARIOS

CLIENT_COUNT = 8
DAEMON_STARTUP_S = 5
ROLLBACK_EPOCH_S = 60
TEAM_EPOCH_S = 10
# A revocation needs 2 minutes to bind, and a message 8 epochs to expire.
TEAM_LOAD_EPOCH_COUNT = 24


@asynccontextmanager
async def start_local_network(
    binary: Path, output_directory: Path, epoch_s: int
) -> AsyncIterator[tuple[Path, list[Node], str]]:
    """Creates `output_directory`, and yields the path of network.toml, the nodes and the voucher."""
    output_directory.mkdir(parents=True)
    network_directory = output_directory / "network"
    argv = [str(binary), "localnet", "start", f"--dir={network_directory}", f"--epoch-seconds={epoch_s}"]
    async with start_server(argv, output_directory / "localnet.log"), AsyncExitStack() as cleanup:
        nodes = [Node(entry) for entry in json.loads((network_directory / "nodes.json").read_text())]
        for node in nodes:
            cleanup.callback(node.stop_restarted_process)
        yield network_directory / "network.toml", nodes, (network_directory / "voucher").read_text().strip()


async def record_local_rollback_run(binary: Path, output_directory: Path, load_s: float, pair_count: int) -> Record:
    record_directory = output_directory / "record"
    async with start_local_network(binary, output_directory, ROLLBACK_EPOCH_S) as (network_path, nodes, voucher):
        network, end = read_network(network_path), time.time() + load_s
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(interrupt_storage(nodes, network, end, Recorder(record_directory / "faults.jsonl")))
            data_directory = output_directory / "clients"
            await record_rollback_run(binary, data_directory, network_path, voucher, end, pair_count, record_directory)
    return Record(network, read_json_lines(record_directory.glob("*.jsonl")))


async def record_local_run(binary: Path, output_directory: Path, epoch_s: int, messages_per_second: float) -> Run:
    record_directory = output_directory / "record"
    async with start_local_network(binary, output_directory, epoch_s) as (network_path, nodes, voucher):
        network = read_network(network_path)
        paths = [output_directory / f"client-{index}" for index in range(CLIENT_COUNT)]
        links = {path.name: await create_client(binary, path, network_path, voucher) for path in paths}
        load_start = choose_load_start(network, DAEMON_STARTUP_S)
        schedule = Schedule(load_start, LOAD_EPOCH_COUNT, epoch_s, messages_per_second, links)
        write_schedule(output_directory / "schedule.json", schedule)
        clients = [Client(binary, path, schedule, record_directory) for path in paths]
        recorder = Recorder(record_directory / "faults.jsonl")
        async with asyncio.TaskGroup() as tasks:
            for client in clients:
                tasks.create_task(client.run_schedule())
            for fault in plan_faults(nodes, network):
                tasks.create_task(inject_fault(fault, schedule, recorder))
            tasks.create_task(inject_last_faults(nodes, network, schedule, recorder))
            tasks.create_task(kill_daemons(clients, schedule, recorder))
            monitors = [
                tasks.create_task(monitor_relay(binary, node.data_directory, epoch_s, record_directory))
                for node in nodes
                if node.role == "relay"
            ]
            await monitor_ledger(binary, network_path, schedule, record_directory)
            for monitor in monitors:
                monitor.cancel()
    return Run(network, schedule, read_json_lines(record_directory.glob("*.jsonl")))


async def record_local_team_run(binary: Path, output_directory: Path, seed: int) -> Record:
    record_directory = output_directory / "record"
    async with start_local_network(binary, output_directory, TEAM_EPOCH_S) as (network_path, nodes, voucher):
        network = read_network(network_path)
        teams = {
            scenario: Team(name, seed, binary, output_directory, network_path, voucher)
            for name, scenario in SCENARIOS.items()
        }
        await asyncio.gather(*(team.create_group() for team in teams.values()))
        schedule = Schedule(time.time(), TEAM_LOAD_EPOCH_COUNT, TEAM_EPOCH_S, 0, {})
        recorder = Recorder(record_directory / "faults.jsonl")
        async with asyncio.TaskGroup() as tasks:
            for fault in draw_faults(nodes, network, TEAM_LOAD_EPOCH_COUNT, random.Random(seed)):
                tasks.create_task(inject_fault(fault, schedule, recorder))
            monitor = tasks.create_task(monitor_ledger(binary, network_path, schedule, record_directory))
            await asyncio.gather(*(team.run_scenario(scenario, schedule) for scenario, team in teams.items()))
            monitor.cancel()
    return Record(network, read_json_lines(record_directory.glob("*.jsonl")))
