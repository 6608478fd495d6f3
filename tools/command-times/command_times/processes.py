"""Starting the program, and calling its daemon."""

import contextlib
import json
import re
import socket
import subprocess
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias

Json: TypeAlias = Any
PASSPHRASE = "plover anvil copper orchid mango trellis"


def call_method(data_directory: str, method: str, parameters: Mapping[str, object] | None = None) -> Json:
    """Returns the result of a method of the daemon of `data_directory`."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(f"{data_directory}/daemon.sock")
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters or {}}
        connection.sendall(json.dumps(request).encode() + b"\n")
        with connection.makefile() as lines:
            response = next(record for record in map(json.loads, lines) if "method" not in record)
    if "error" in response:
        raise RuntimeError(f"method {method} of {data_directory} failed: {response['error']}")
    return response["result"]


@contextlib.contextmanager
def start_server(arguments: list[str]) -> Iterator[int]:
    """Yields the process id once the process has printed a line."""
    with subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as process:
        try:
            if not (process.stdout and process.stdout.readline()):
                raise RuntimeError(f"{arguments} exited before it was ready")
            yield process.pid
        finally:
            process.terminate()


@contextlib.contextmanager
def reserve_closed_port() -> Iterator[str]:
    """Yields a loopback address that refuses connections. As a proxy, it keeps a client offline."""
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


@dataclass(frozen=True)
class Program:
    """A `gullwing` executable. Data directories are relative to the working directory."""

    path: Path

    def build_arguments(self, data_directory: str, *arguments: str) -> list[str]:
        return [str(self.path), "--json", "--data-dir", data_directory, *arguments]

    def run_command(self, data_directory: str, *arguments: str) -> list[Json]:
        output = subprocess.check_output(self.build_arguments(data_directory, *arguments), stdin=subprocess.DEVNULL)
        return [json.loads(line) for line in output.splitlines()]

    def start_daemon(self, data_directory: str, *options: str) -> contextlib.AbstractContextManager[int]:
        return start_server(self.build_arguments(data_directory, *options, "daemon"))

    def start_network(self) -> contextlib.AbstractContextManager[int]:
        return start_server([str(self.path), "localnet", "start", "--dir", "network", "--relays", "24"])

    def list_commands(self, *prefix: str) -> dict[str, str]:
        """Returns the help text of each command below `prefix` that can run without a subcommand."""
        text = subprocess.check_output([self.path, *prefix, "--help"], text=True)
        commands = {} if "<COMMAND>" in text else {" ".join(prefix): text}
        section = re.search(r"^Commands:\n((?:  .*\n)+)", text, re.MULTILINE)
        for name in re.findall(r"^  (\S+)", section[1] if section else "", re.MULTILINE):
            if name != "help":
                commands |= self.list_commands(*prefix, name)
        return commands
