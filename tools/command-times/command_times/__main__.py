"""The command line of the tool."""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from .coverage import list_coverage_errors
from .fixture import Fixture, FixtureBuilder, Sizes, generate_text, run_concurrently, wait_until
from .interfaces import open_bindings, open_command_line, open_daemon
from .operations import FillOutbox, list_operations
from .processes import PASSPHRASE, Program, call_method, reserve_closed_port
from .report import print_report


def check_coverage(options: argparse.Namespace) -> None:
    if errors := list_coverage_errors(Program(options.gullwing)):
        sys.exit("\n".join(errors))


def populate_directory(options: argparse.Namespace) -> None:
    options.directory.mkdir(parents=True)
    with contextlib.chdir(options.directory):
        FixtureBuilder(Program(options.gullwing), Sizes().multiply(options.scale), options.seed).build_fixture()


def fill_outbox(program: Program, message_count: int, has_daemon: bool) -> None:
    generator = random.Random(0)
    texts = [generate_text(generator) for _ in range(message_count)]
    with contextlib.nullcontext() if has_daemon else program.start_daemon("bob"):
        run_concurrently(lambda text: call_method("bob", "send", {"name": "carol", "text": text, "timeout": 1}), texts)
        if len(call_method("bob", "outbox")) < message_count:
            raise RuntimeError(f"expected {message_count} pending messages behind a proxy that refuses connections")


def wait_for_directory(program: Program) -> None:
    """A resumed network has an overdue directory until the next one is certified, which makes polls incomplete."""
    program.run_command("probe", "init", "--network", "network/network.toml")
    arguments = program.build_arguments("probe", "receive", "--no-wait")
    wait_until("a complete poll", lambda: subprocess.run(arguments, capture_output=True).returncode == 0)


def measure_operations(options: argparse.Namespace) -> None:
    program = Program(options.gullwing)
    with contextlib.ExitStack() as stack:
        copy = stack.enter_context(tempfile.TemporaryDirectory())
        subprocess.run(["cp", "--archive", "--sparse=always", f"{options.directory}/.", copy], check=True)
        stack.enter_context(contextlib.chdir(copy))
        # Otherwise the first synchronization of each file would write the whole copy.
        subprocess.run(["sync", *Path("bob").iterdir()], check=True)
        fixture, proxy = Fixture.load(), stack.enter_context(reserve_closed_port())
        stack.enter_context(program.start_network())
        if re.search(options.only, "receive, backlog"):
            wait_for_directory(program)
        interface = {"command": open_command_line, "daemon": open_daemon}.get(options.interface)
        measure = stack.enter_context(interface(program) if interface else open_bindings(options.bindings))
        for operation in list_operations(fixture, proxy, str(Path("file.bin").resolve())):
            if not re.search(options.only, operation.label):
                continue
            if isinstance(operation, FillOutbox):
                fill_outbox(program, operation.message_count, has_daemon=options.interface == "daemon")
            elif (fixture.has_teams or not operation.needs_teams) and (cost := measure(operation)):
                record = {"operation": operation.label, "interface": options.interface}
                print(json.dumps(record | dataclasses.asdict(cost)), flush=True)


def main() -> None:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="tools/command-times/run")
    commands = parser.add_subparsers(required=True)
    check = commands.add_parser("check", help="fail if a command, method or binding is neither measured nor skipped")
    check.set_defaults(function=check_coverage)
    populate = commands.add_parser("populate", help="write a stopped local network with a well-used client")
    populate.set_defaults(function=populate_directory)
    measure = commands.add_parser("measure", help="print one JSON line per operation, on a copy of such a network")
    measure.set_defaults(function=measure_operations)
    for command in (check, populate, measure):
        command.add_argument("gullwing", type=resolve_path, help="the executable")
    for command in (populate, measure):
        command.add_argument("directory", type=resolve_path)
    populate.add_argument("--scale", type=int, default=1, help=f"multiplies {Sizes()}")
    populate.add_argument("--seed", type=int, default=1)
    measure.add_argument("interface", choices=["command", "daemon", "binding"])
    measure.add_argument("--bindings", type=resolve_path, default="target/bindings/python", help="has gullwing.py")
    measure.add_argument("--only", default="", help="a pattern for the operations, which must match those they need")
    report = commands.add_parser("report", help="print a table of the medians of each column's files")
    report.add_argument("columns", nargs="+", metavar="TITLE=FILE[,FILE...]")
    report.set_defaults(function=lambda options: print_report(options.columns))

    os.environ["GULLWING_PASSPHRASE"] = os.environ["GULLWING_NEW_PASSPHRASE"] = PASSPHRASE
    options = parser.parse_args()
    options.function(options)


main()
