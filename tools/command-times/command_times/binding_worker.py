"""Makes the binding calls that it reads from stdin, in a process of its own so that its counters are theirs."""

import asyncio
import functools
import importlib
import inspect
import pickle
import sys
from pathlib import Path
from typing import Any

from .operations import Reference


async def serve_calls() -> None:
    module = importlib.import_module("gullwing")
    file = module.OutgoingFile(name="file.bin", media_type=None, content=Path("file.bin").read_bytes())
    results: dict[str, Any] = {"file": file}

    def resolve_name(name: str) -> Any:  # noqa: ANN401
        return results[name] if name in results else functools.reduce(getattr, name.split("."), module)

    print("ready", flush=True)
    while sys.stdin.buffer.peek(1):  # type: ignore[union-attr]
        name, *arguments = pickle.load(sys.stdin.buffer)
        # An instance also gives access to the constructors.
        owner = results.get("Client.open", module.Client) if name.startswith("Client.") else module
        values = [resolve_name(value.name) if isinstance(value, Reference) else value for value in arguments]
        result = getattr(owner, name.removeprefix("Client."))(*values)
        results[name] = await result if inspect.isawaitable(result) else result
        print("pending" if is_pending(results[name]) else "done", flush=True)


def is_pending(result: object) -> bool:
    """Returns whether `result` has a send or recovery that did not complete."""
    if isinstance(result, list):
        return any(getattr(item, "error_message", None) or is_pending(getattr(item, "report", None)) for item in result)
    return getattr(result, "pending_reason", None) is not None


asyncio.run(serve_calls())
