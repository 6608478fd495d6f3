"""Runs the `gullwing` binary."""

import asyncio
import json
import os
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import IO

from .record import Json

ENVIRONMENT = {**os.environ, "GULLWING_PASSPHRASE": "passphrase of the promise check"}
COMMAND_TIMEOUT_S = 120


class CommandError(Exception):
    """A command failed or timed out."""


@asynccontextmanager
async def start_process(
    argv: Sequence[str | Path], stderr: int | IO[bytes], environment: dict[str, str] = ENVIRONMENT
) -> AsyncIterator[Process]:
    """Starts `argv`, and terminates it when the context exits."""
    process = await asyncio.create_subprocess_exec(*argv, stdin=DEVNULL, stdout=PIPE, stderr=stderr, env=environment)
    try:
        yield process
    finally:
        if process.returncode is None:
            with suppress(ProcessLookupError):
                process.terminate()
        await process.wait()


@asynccontextmanager
async def start_server(argv: Sequence[str | Path], log_path: Path) -> AsyncIterator[Process]:
    """Starts `argv`, and waits for the line on stdout with which it reports that it is ready."""
    with log_path.open("ab") as log:
        async with start_process(argv, log) as process:
            assert process.stdout is not None
            if not await asyncio.wait_for(process.stdout.readline(), COMMAND_TIMEOUT_S):
                raise CommandError(f"{argv} exited with {await process.wait()}; see {log_path}")
            yield process


async def run_command(binary: Path, *arguments: str | Path) -> list[Json]:
    """Returns the objects that `binary --json ARGUMENTS` prints."""
    async with start_process([binary, "--json", *arguments], PIPE) as process:
        try:
            async with asyncio.timeout(COMMAND_TIMEOUT_S):
                stdout, stderr = await process.communicate()
        except TimeoutError as error:
            raise CommandError(f"{arguments} exceeded {COMMAND_TIMEOUT_S} s") from error
    if process.returncode != 0:
        raise CommandError(f"{arguments} exited with {process.returncode}: {stderr.decode().strip()}")
    return [json.loads(line) for line in stdout.splitlines()]
