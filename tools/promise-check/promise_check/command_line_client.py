"""A user of the command line, whose commands are recorded."""

import asyncio
import json
import signal
import time
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from pathlib import Path

from .command_line import start_process
from .record import Json, Recorder

# A send is still pending, or `receive` may have missed a message.
INCOMPLETE_EXIT_CODE = 3


def send_signal(process: Process, signal_number: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        process.send_signal(signal_number)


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

    async def record_command(
        self, event: str, *arguments: str, wait_signal: signal.Signals | None = None, interrupt_s: float | None = None
    ) -> list[Json]:
        """Records the command's exit code and output as `event`, and returns the printed objects.

        The command gets `wait_signal` when it announces a wait, and SIGINT after `interrupt_s` seconds.
        """
        start = time.time()
        async with start_process([*self.argv, *arguments], PIPE) as process:
            assert process.stdout is not None
            if interrupt_s is not None:
                asyncio.get_running_loop().call_later(interrupt_s, send_signal, process, signal.SIGINT)
            stdout, stderr = await asyncio.gather(process.stdout.read(), read_stderr(process, wait_signal))
            exit_code = await process.wait()
        result = [json.loads(line) for line in stdout.splitlines()]
        self.recorder.write_event(
            event, start=start, arguments=arguments, exit_code=exit_code, result=result, stderr=stderr
        )
        return result
