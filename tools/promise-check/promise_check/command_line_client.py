"""A user of the command line, whose commands are recorded."""

import asyncio
import json
import os
import signal
import time
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from pathlib import Path

from .command_line import ENVIRONMENT, start_process
from .record import Json, Recorder

# A send is still pending, or `receive` may have missed a message.
INCOMPLETE_EXIT_CODE = 3


def send_signal(process: Process, signal_number: signal.Signals) -> None:
    """`Process.send_signal` would reap a process that has just exited, and asyncio would then lose its exit code."""
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.kill(process.pid, signal_number)


async def read_stderr(process: Process, wait_signal: signal.Signals | None) -> str:
    """Returns the stderr of `process`, and sends it `wait_signal` when it announces a wait."""
    assert process.stderr is not None
    stderr = ""
    async for line in process.stderr:
        stderr += line.decode()
        if wait_signal and line.startswith(b"Waiting"):
            send_signal(process, wait_signal)
    return stderr


class CommandLineClient:
    def __init__(self, binary: Path, data_directory: Path, recorder: Recorder) -> None:
        self.argv: list[str | Path] = [binary, "--json", "--data-dir", data_directory]
        self.data_directory = data_directory
        self.recorder = recorder
        self.environment = ENVIRONMENT

    async def record_command(
        self,
        event: str,
        *arguments: str,
        wait_signal: signal.Signals | None = None,
        interrupt_s: float | None = None,
        interrupt_signal: signal.Signals = signal.SIGINT,
    ) -> Json:
        """Records the command's `exit_code` and the objects that it prints, as `result`, and returns those fields.

        The command gets `wait_signal` when it announces a wait, and `interrupt_signal` after `interrupt_s` seconds.
        """
        start = time.time()
        async with start_process([*self.argv, *arguments], PIPE, self.environment) as process:
            assert process.stdout is not None
            if interrupt_s is not None:
                asyncio.get_running_loop().call_later(interrupt_s, send_signal, process, interrupt_signal)
            stdout, stderr = await asyncio.gather(process.stdout.read(), read_stderr(process, wait_signal))
            exit_code = await process.wait()
        result = [json.loads(line) for line in stdout.splitlines()]
        fields = {"start": start, "arguments": arguments, "exit_code": exit_code, "result": result, "stderr": stderr}
        self.recorder.write_event(event, **fields)
        return fields
