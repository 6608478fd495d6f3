"""Runs operations through one interface, and measures the process that does their work."""

import contextlib
import json
import os
import pickle
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import TypeAlias

from .operations import CREATED_CODE, Operation
from .processes import Program, call_method, start_server

SYNC_LOG = Path("syncs.log")
# The tracer is detached, so the child keeps its process id. With the filter, only these two calls are interrupted.
TRACER = [
    "strace",
    "-Df",
    "--seccomp-bpf",
    "-qq",
    "-z",
    "--trace=fsync,fdatasync",
    "--signal=none",
    "-Ao",
    str(SYNC_LOG),
]


@dataclass(frozen=True)
class Cost:
    """`io_call_count` has the system calls that read or write a file or stream."""

    wall_ms: float
    cpu_ms: float
    io_call_count: float
    sync_count: float

    def __sub__(self, other: "Cost") -> "Cost":
        return Cost(*(end - start for end, start in zip(astuple(self), astuple(other), strict=True)))


def read_counters(process_id: int | None) -> Cost:
    """Returns the counters of a running or unreaped process, or those of one that is about to start."""
    wall_ms, sync_count = time.monotonic() * 1000, SYNC_LOG.read_bytes().count(b"\n") if SYNC_LOG.exists() else 0
    if process_id is None:
        return Cost(time.monotonic() * 1000, 0, 0, sync_count)
    # This is the id that `clock_getcpuclockid` returns on Linux.
    cpu_ms = time.clock_gettime(~process_id << 3 | 2) * 1000
    io = dict(line.split(": ") for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
    return Cost(wall_ms, cpu_ms, int(io["syscr"]) + int(io["syscw"]), sync_count)


# Returns `None` if the interface, or this release of it, has no form of the operation.
Measure: TypeAlias = Callable[[Operation], Cost | None]


def find_command(command_line: str, commands: dict[str, str]) -> str | None:
    """Returns the longest of `commands` with which `command_line` starts."""
    return max((name for name in commands if f"{command_line} ".startswith(f"{name} ")), key=len, default=None)


@contextlib.contextmanager
def open_command_line(program: Program) -> Iterator[Measure]:
    commands = program.list_commands()

    def measure_command(operation: Operation) -> Cost | None:
        name = find_command(operation.command or "", commands)
        if not operation.command or not name:
            return None
        # An earlier release has `mailbox`, but not every subcommand of it.
        if "[COMMAND]" in commands[name] and re.match(r" \w", operation.command.removeprefix(name)):
            return None
        arguments = program.build_arguments(operation.data_directory, *shlex.split(operation.command))
        with Path("output.txt").open("w") as output, Path("errors.txt").open("w") as errors:
            start = read_counters(None)
            process = subprocess.Popen([*TRACER, *arguments], stdin=subprocess.DEVNULL, stdout=output, stderr=errors)
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
            cost = read_counters(process.pid) - start
        if process.wait() != 0:
            raise RuntimeError(f"`{name}` exited with {process.returncode}: {Path('errors.txt').read_text()}")
        if name == "recovery create":
            os.environ["GULLWING_RECOVERY_CODE"] = json.loads(Path("output.txt").read_text())["recovery_code"]
        return cost

    yield measure_command


@contextlib.contextmanager
def open_daemon(program: Program) -> Iterator[Measure]:
    """The daemon works in the background, so each cost includes what it does during the call."""
    start = read_counters(None)
    with start_server([*TRACER, *program.build_arguments("bob", "daemon")]) as process_id:
        opened = read_counters(process_id)
        recovery_code = None

        def measure_method(operation: Operation) -> Cost | None:
            nonlocal recovery_code
            if operation.label == "first open":
                return opened - start
            if not operation.method:
                return None
            method, parameters = operation.method
            parameters = {name: recovery_code if value == CREATED_CODE else value for name, value in parameters.items()}
            # The daemon starts to fetch the backlog by itself.
            before = opened if operation.label == "receive, backlog" else read_counters(process_id)
            result = call_method("bob", method, parameters)
            cost = read_counters(process_id) - before
            records = [] if method in ("outbox", "history") else result if isinstance(result, list) else [result]
            if any(isinstance(record, dict) and record.get("status") in ("pending", "failed") for record in records):
                raise RuntimeError(f"method {method} did not complete: {result}")
            if method == "recovery.create":
                recovery_code = result["recovery_code"]
            return cost

        yield measure_method


@contextlib.contextmanager
def open_bindings(directory: Path) -> Iterator[Measure]:
    arguments = [*TRACER, sys.executable, "-B", "-m", "command_times.binding_worker"]
    environment = os.environ | {"PYTHONPATH": f"{directory}:{Path(__file__).parent.parent}"}
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as worker:
        assert worker.stdin and worker.stdout
        requests, responses = worker.stdin, worker.stdout
        responses.readline()

        def measure_binding(operation: Operation) -> Cost | None:
            if not operation.binding:
                return None
            start = read_counters(worker.pid)
            requests.write(pickle.dumps(operation.binding))
            requests.flush()
            if (response := responses.readline()) != b"done\n":
                raise RuntimeError(f"binding {operation.binding[0]} returned {response!r}, expected done")
            return read_counters(worker.pid) - start

        yield measure_binding
