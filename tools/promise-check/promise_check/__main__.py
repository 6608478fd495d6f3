"""The command line. See docs/promises.md."""

import asyncio
import json
import sys
from argparse import ArgumentParser, Namespace
from pathlib import Path

from .client import Client, create_client
from .gap_checks import build_gap_report
from .gap_client import record_gap_run
from .local import record_local_rollback_run, record_local_run, record_local_team_run
from .monitors import monitor_ledger, monitor_relay
from .network import read_network
from .record import Json, read_json_lines
from .report import build_report
from .rollback_checks import build_rollback_report
from .rollback_client import record_rollback_run
from .run import Record, Run
from .schedule import Schedule, choose_load_start, read_schedule, write_schedule
from .team_report import build_team_report

OPTIONS: dict[str, Json] = {
    "binary": {"type": Path, "help": "the gullwing executable"},
    "output-dir": {"type": Path, "help": "a new directory for the network, the clients and the record"},
    "data-dir": {"type": Path, "help": "the data directory; its last component is a client's name"},
    "record-dir": {"type": Path, "help": "the directory of the record"},
    "network": {"type": Path, "help": "network.toml"},
    "schedule": {"type": Path, "help": "the schedule file"},
    "links": {"type": Path, "help": "the concatenated output of every create-client"},
    "voucher": {"help": "a voucher code"},
    "epoch-seconds": {"type": int, "default": 6, "help": "the length of an epoch"},
    "rate": {"type": float, "default": 16, "help": "messages per second, of all clients together"},
    "load-epochs": {"type": int, "default": 15, "help": "the duration of the load"},
    "delay-seconds": {"type": float, "default": 15, "help": "the minimum time until the load starts"},
    "end-time": {"type": float, "help": "the Unix time at which the sends end; for record-gap, a rollover"},
    "load-seconds": {"type": float, "default": 130, "help": "the duration of the load"},
    "pairs": {"type": int, "default": 6, "help": "the number of conversations; at least 3"},
    "seed": {"type": int, "default": 0, "help": "the seed of the commands and faults"},
}


def print_report(report: Json) -> None:
    print(json.dumps(report, indent=2))
    sys.exit(1 if report["violations"] else 0)


def run_local(options: Namespace) -> None:
    """Record and check a run with faults on a local network."""
    run = asyncio.run(record_local_run(options.binary, options.output_dir, options.epoch_seconds, options.rate))
    print_report(build_report(run))


def run_create_client(options: Namespace) -> None:
    """Create an identity, and print its name and link."""
    link = asyncio.run(create_client(options.binary, options.data_dir, options.network, options.voucher))
    print(json.dumps({"name": options.data_dir.name, "link": link}))


def run_create_schedule(options: Namespace) -> None:
    """Write the schedule of a run."""
    links = {client["name"]: client["link"] for client in read_json_lines([options.links])}
    network = read_network(options.network)
    load_start = choose_load_start(network, options.delay_seconds)
    write_schedule(options.schedule, Schedule(load_start, options.load_epochs, network.epoch_s, options.rate, links))


def run_record_client(options: Namespace) -> None:
    """Run and record one client. After a crash, the same command resumes the schedule."""
    client = Client(options.binary, options.data_dir, read_schedule(options.schedule), options.record_dir)
    asyncio.run(client.run_schedule())


def run_record_relay(options: Namespace) -> None:
    """Record the status of a relay on this host until terminated."""
    epoch_s = read_network(options.data_dir / "network.toml").epoch_s
    asyncio.run(monitor_relay(options.binary, options.data_dir, epoch_s, options.record_dir))


def run_record_ledger(options: Namespace) -> None:
    """Record the ledger until the load has settled."""
    asyncio.run(monitor_ledger(options.binary, options.network, read_schedule(options.schedule), options.record_dir))


def run_check(options: Namespace) -> None:
    """Check all .jsonl files under the record directory. Exit with 1 on a violation."""
    events = read_json_lines(options.record_dir.rglob("*.jsonl"))
    print_report(build_report(Run(read_network(options.network), read_schedule(options.schedule), events)))


def run_record_gap(options: Namespace) -> None:
    """Create clients under the data directory, send to offline recipients, and record their `receive` commands."""
    binary, network, voucher = options.binary, options.network, options.voucher
    asyncio.run(record_gap_run(binary, options.data_dir, network, voucher, options.end_time, options.record_dir))


def run_check_gap(options: Namespace) -> None:
    """Check the .jsonl files of record-gap and record-relay. Exit with 1 on a violation."""
    events = read_json_lines(options.record_dir.rglob("*.jsonl"))
    print_report(build_gap_report(Record(read_network(options.network), events)))


def run_local_rollback(options: Namespace) -> None:
    """Record and check conversations with rollbacks and storage outages on a local network."""
    recording = record_local_rollback_run(options.binary, options.output_dir, options.load_seconds, options.pairs)
    print_report(build_rollback_report(asyncio.run(recording)))


def run_record_rollback(options: Namespace) -> None:
    """Create pairs of clients under the data directory, and record their conversations and rollbacks."""
    binary, network, voucher, end = options.binary, options.network, options.voucher, options.end_time
    asyncio.run(record_rollback_run(binary, options.data_dir, network, voucher, end, options.pairs, options.record_dir))


def run_check_rollback(options: Namespace) -> None:
    """Check the .jsonl files of record-rollback. Exit with 1 on a violation."""
    events = read_json_lines(options.record_dir.rglob("*.jsonl"))
    print_report(build_rollback_report(Record(read_network(options.network), events)))


def run_local_teams(options: Namespace) -> None:
    """Record and check groups, files, timers, recoveries and absences under random faults on a local network."""
    print_report(
        build_team_report(asyncio.run(record_local_team_run(options.binary, options.output_dir, options.seed)))
    )


def run_check_teams(options: Namespace) -> None:
    """Check the .jsonl files of local-teams. Exit with 1 on a violation."""
    events = read_json_lines(options.record_dir.rglob("*.jsonl"))
    print_report(build_team_report(Record(read_network(options.network), events)))


def build_parser() -> ArgumentParser:
    parser = ArgumentParser(prog="promise-check")
    subparsers = parser.add_subparsers(dest="command", required=True)
    for name, handler, option_names in [
        ("local", run_local, ["binary", "output-dir", "epoch-seconds", "rate"]),
        ("create-client", run_create_client, ["binary", "data-dir", "network", "voucher"]),
        (
            "create-schedule",
            run_create_schedule,
            ["schedule", "network", "links", "rate", "load-epochs", "delay-seconds"],
        ),
        ("record-client", run_record_client, ["binary", "data-dir", "schedule", "record-dir"]),
        ("record-relay", run_record_relay, ["binary", "data-dir", "record-dir"]),
        ("record-ledger", run_record_ledger, ["binary", "network", "schedule", "record-dir"]),
        ("check", run_check, ["network", "schedule", "record-dir"]),
        ("record-gap", run_record_gap, ["binary", "data-dir", "network", "voucher", "end-time", "record-dir"]),
        ("check-gap", run_check_gap, ["network", "record-dir"]),
        ("local-rollback", run_local_rollback, ["binary", "output-dir", "load-seconds", "pairs"]),
        (
            "record-rollback",
            run_record_rollback,
            ["binary", "data-dir", "network", "voucher", "end-time", "pairs", "record-dir"],
        ),
        ("check-rollback", run_check_rollback, ["network", "record-dir"]),
        ("local-teams", run_local_teams, ["binary", "output-dir", "seed"]),
        ("check-teams", run_check_teams, ["network", "record-dir"]),
    ]:
        subparser = subparsers.add_parser(name, help=handler.__doc__)
        subparser.set_defaults(handler=handler)
        for option in option_names:
            subparser.add_argument(f"--{option}", required="default" not in OPTIONS[option], **OPTIONS[option])
    return parser


if __name__ == "__main__":
    arguments = build_parser().parse_args()
    arguments.handler(arguments)
